package consensus

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxOldBytes bounds, at the default capacity, the old blocks that a chain merges above the anchor. No broadcast or repair delivers those,
// so Byzantine producers can give any amount to some signers only, and then merge it at once. The others must fetch it before they can vote.
const maxOldBytes = 16 << 20

// oldBlockLimit excludes the blocks beyond maxOldBytes from every choice of this node, until its anchor has advanced.
type oldBlockLimit struct {
	freshSlots protocol.Slot
	// remainingBytes has what each admitted block leaves of the limit.
	remainingBytes map[*dag.Block]uint64
}

func newOldBlockLimit(network *protocol.Network, epoch *protocol.Epoch, anchorBlock *dag.Block) oldBlockLimit {
	return oldBlockLimit{
		freshSlots:     network.Timing.CountSlots(reportedBlockAge.Milliseconds()),
		remainingBytes: map[*dag.Block]uint64{anchorBlock: uint64(epoch.Parameters.ScaleLimit(maxOldBytes))},
	}
}

// admitBlock reports whether the selected parent of block is admitted, and block stays within the limit.
func (l *oldBlockLimit) admitBlock(block *dag.Block) bool {
	remainingBytes, isAdmitted := l.remainingBytes[block.SelectedParent]
	sizeBytes := block.CountOldBytes(l.freshSlots)
	if isAdmitted = isAdmitted && sizeBytes <= remainingBytes; isAdmitted {
		l.remainingBytes[block] = remainingBytes - sizeBytes
	}
	return isAdmitted
}
