package ledger

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// minWindowBlockCount bounds the speed of the duplicate window in protocol version 2: from one chain block with
// entries to the next, it advances by at most this fraction of its length. So a jump of ledger time cannot empty it.
const minWindowBlockCount = 24

// windowPause is a range of slots that does not count toward the age of an ID. endSlot is exclusive.
type windowPause struct{ firstSlot, endSlot protocol.Slot }

func countWindowSlots(timing protocol.Timing) protocol.Slot {
	return protocol.Slot(timing.DuplicateWindowMs / timing.SlotMs)
}

// getLastEntrySlot returns the slot of the last entry of protocol version 2, or 0.
func (r *Records) getLastEntrySlot() protocol.Slot {
	return protocol.Slot(r.GetNumber(tableLastEntrySlot, ""))
}

// findCurrentPause returns the pause between the last entry and slot.
func (r *Records) findCurrentPause(timing protocol.Timing, slot protocol.Slot) (windowPause, bool) {
	lastEntrySlot := r.getLastEntrySlot()
	pause := windowPause{lastEntrySlot + max(1, countWindowSlots(timing)/minWindowBlockCount), slot}
	return pause, lastEntrySlot > 0 && pause.firstSlot < pause.endSlot
}

// GetWindowStart returns the first slot of the duplicate window at slot, which is that of the chain block of r
// or of its child. It never decreases along a chain.
func (r *Records) GetWindowStart(timing protocol.Timing, slot protocol.Slot) protocol.Slot {
	pauses := make([]windowPause, 0, minWindowBlockCount)
	for key, value := range r.IterateTable(tableWindowPauses, "") {
		pauses = append(pauses, windowPause{protocol.Slot(decodeNumberKey(key)), protocol.Slot(decodeNumberKey(value))})
	}
	if current, isPaused := r.findCurrentPause(timing, slot); isPaused {
		pauses = append(pauses, current)
	}
	start := slot - min(slot, countWindowSlots(timing))
	for _, pause := range slices.Backward(pauses) {
		if start < pause.endSlot {
			start -= min(start, pause.endSlot-pause.firstSlot)
		}
	}
	return start
}

// GetWindowStart returns the first slot of the duplicate window after the chain block of s.
func (s *Summary) GetWindowStart(timing protocol.Timing) protocol.Slot {
	return s.Records.GetWindowStart(timing, s.Checkpoint.Slot)
}

func (e *execution) advanceWindow() {
	slot := e.layer.Checkpoint.Slot
	if pause, isPaused := e.layer.Records.findCurrentPause(e.network.Timing, slot); isPaused {
		e.setValue(tableWindowPauses, encodeNumberKey(uint64(pause.firstSlot)), encodeNumberKey(uint64(pause.endSlot)))
	}
	e.setNumber(tableLastEntrySlot, "", uint64(slot))
	e.deleteBeforeWindow(tableWindowPauses)
}

// deleteBeforeWindow is for a table whose values start with ascending slots.
func (e *execution) deleteBeforeWindow(table Table) {
	for {
		key, value := e.layer.Records.findFirst(table, "")
		if value == "" || protocol.Slot(decodeNumberKey(value)) >= e.windowStart {
			return
		}
		e.setValue(table, key, "")
	}
}
