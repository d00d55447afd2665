package ledger

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// snapshotIntervalEntryCount bounds the entries that a node executes after a snapshot: 4.4 minutes at 8,000/s.
const snapshotIntervalEntryCount = 1 << 21

// IsSnapshotPoint reports whether every node takes a snapshot after the chain block with slot and ledgerSize.
// The rule depends on the chain only, so that the nodes' snapshots are equal. Execution depends on it too.
func IsSnapshotPoint(timing protocol.Timing, parentSlot, slot protocol.Slot, parentLedgerSize, ledgerSize uint64) bool {
	intervalSlots := timing.CountSlots(timing.MergeDepthMs)
	return parentSlot/intervalSlots != slot/intervalSlots ||
		parentLedgerSize/snapshotIntervalEntryCount != ledgerSize/snapshotIntervalEntryCount
}
