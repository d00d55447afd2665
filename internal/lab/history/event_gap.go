package history

import "slices"

// eventGap is the positions [from, end) that a member's node declared pruned in its event stream.
type eventGap struct {
	member    int
	from, end uint64
}

// AddEventGap records that member's stream continues at the position end, after its recorded events.
// Only that stream's writer may call it.
func (r *Record) AddEventGap(member int, end uint64) {
	gap := eventGap{member: member, end: end}
	for _, event := range r.Events[member] {
		if event.Status != StatusExpired {
			gap.from = uint64(event.Position) + 1
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.eventGaps = append(r.eventGaps, gap)
}

// IsInEventGap reports whether member's stream may lack the entry at position.
func (r *Record) IsInEventGap(member uint16, position uint32) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.eventGaps, func(gap eventGap) bool {
		return gap.member == int(member) && gap.from <= uint64(position) && uint64(position) < gap.end
	})
}
