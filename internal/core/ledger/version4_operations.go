package ledger

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// An operation that was signed in protocol version 4 can execute after the activation of version 5, and keeps its outcome.
// Its batch cites a block up to the one that enacted the activation.

// findVersion4EndSlot returns the slot of the chain block that activated protocol version 5, or 0 if none did.
func (s *Summary) findVersion4EndSlot(network *protocol.Network) protocol.Slot {
	if !s.Configuration.IsVersion5() || network.Configuration.IsVersion5() {
		return 0
	} else if stored := s.Records.GetNumber(tableVersion4EndSlot, ""); stored > 0 {
		return protocol.Slot(stored)
	}
	return s.Records.getLastEntrySlot() // The entry that enacted the activation.
}

// getVersion4EndMs returns the ledger time of findVersion4EndSlot, or -1 if that is 0.
func (s *Summary) getVersion4EndMs(network *protocol.Network) int64 {
	if slot := s.findVersion4EndSlot(network); slot > 0 {
		return network.GetSlotTimeMs(slot)
	}
	return -1
}

// storeVersion4End must precede advanceWindow, which replaces the slot of the last entry.
func (e *execution) storeVersion4End() {
	if slot := e.layer.findVersion4EndSlot(e.network); slot > 0 && e.layer.Records.GetNumber(tableVersion4EndSlot, "") == 0 {
		e.setNumber(tableVersion4EndSlot, "", uint64(slot))
	}
}

// citesVersion4 reports whether the executing batch cites a block of an earlier protocol version, after the activation of version 5.
func (e *execution) citesVersion4() bool { return e.referenceTimeMs <= e.version4EndMs }
