package history

import "testing"

func TestEventGapExcusesOnlyItsOwnMemberAndRange(t *testing.T) {
	record := &Record{Events: [][]Event{{{Response: Response{Position: 4}}, {Response: Response{Status: StatusExpired}}}, nil}}
	record.AddEventGap(0, 10)
	for position, expected := range map[uint32]bool{4: false, 5: true, 9: true, 10: false} {
		if actual := record.IsInEventGap(0, position); actual != expected || record.IsInEventGap(1, position) {
			t.Errorf("position %d is in the gap: %t, expected %t, and for member 0 only", position, actual, expected)
		}
	}
}
