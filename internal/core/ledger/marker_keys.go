package ledger

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// Expiry markers share the ID index with other operations. Protocol version 3 records which entries are markers, so that
// a marker neither replaces another entry nor consumes its own ID. An entry of an earlier version has no known kind,
// and keeps the rule of version 2 until it has left the duplicate window.

// GetFirstVersion3Slot returns a slot that separates the entries of protocol version 3 from earlier ones, for the chain
// block of that version that has slot and starts at firstPosition. It is 1 if there are no earlier entries.
func (r *Records) GetFirstVersion3Slot(slot protocol.Slot, firstPosition uint64) protocol.Slot {
	if stored := r.GetNumber(tableFirstVersion3Slot, ""); stored > 0 {
		return protocol.Slot(stored)
	} else if firstPosition == 0 {
		return 1
	}
	return slot
}

// HasOnlyVersion3Entries reports whether the duplicate window that starts at windowStart has no entry before firstVersion3Slot.
func HasOnlyVersion3Entries(firstVersion3Slot, windowStart protocol.Slot) bool {
	return firstVersion3Slot <= max(1, windowStart)
}

// IgnoresMarkerKeys reports whether every chain block after s admits an operation under the ID of an expiry marker.
func (s *Summary) IgnoresMarkerKeys(timing protocol.Timing) bool {
	firstSlot := s.Records.GetFirstVersion3Slot(s.Checkpoint.Slot+1, s.Checkpoint.LedgerSize)
	return s.Configuration.IsVersion3() && HasOnlyVersion3Entries(firstSlot, s.GetWindowStart(timing))
}

// isVersion3Marker reports whether entry, which is absent or within the duplicate window, is a marker of protocol version 3.
func (e *execution) isVersion3Marker(entry protocol.Predecessor) bool {
	position := entry.GetPosition()
	switch {
	case position == nil:
		return false
	case *position >= e.layer.FirstPosition:
		return hasBit(e.markerBits, *position-e.layer.FirstPosition)
	}
	return e.layer.Records.IsMarker(*position)
}

// IsMarker reports whether protocol version 3 executed an expiry marker at position, which must be within the duplicate window.
func (r *Records) IsMarker(position uint64) bool { return r.hasEntryBit(tableMarkers, position) }

// wouldReplaceEntry reports whether consumption is that of an entry of protocol version 3 that no marker may replace.
func (e *execution) wouldReplaceEntry(consumption *loadedConsumption) bool {
	entry := e.selectWithinWindow(consumption)
	return e.layer.Configuration.IsVersion3() && entry != protocol.NoPredecessor && consumption.Slot >= e.firstVersion3Slot && !e.isVersion3Marker(entry)
}
