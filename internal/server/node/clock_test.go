package node

import (
	"testing"
	"time"
)

func TestSlotClockConvergesWithinItsBoundAndNeverRunsBackward(t *testing.T) {
	for offset, expected := range map[time.Duration]time.Duration{
		-70 * time.Millisecond: -70 * time.Millisecond, time.Hour: maxClockCorrection, -time.Hour: -maxClockCorrection,
	} {
		var clock slotClock
		localTime := time.Unix(1_800_000_000, 0)
		for range 100 {
			before := clock.getTime(localTime)
			clock.adjustCorrection(offset)
			if after := clock.getTime(localTime); after.Before(before) {
				t.Fatalf("offset %s: the clock went from %s back to %s", offset, before, after)
			}
			localTime = localTime.Add(statusInterval)
		}
		if actual := clock.getTime(localTime).Sub(localTime); actual != expected {
			t.Errorf("offset %s: the correction is %s, expected %s", offset, actual, expected)
		}
	}
}
