package consensus

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// GetVotingChain returns the chain that the finality machine queries.
func (c *Core) GetVotingChain() interface {
	finality.Chain
	finality.SlotChain
} {
	return votingChain{c}
}

// DescribeFinalizations returns the count of finalizations that wait for their blocks, and the highest finalized slot.
func (c *Core) DescribeFinalizations() (waitingCount int, highestSlot protocol.Slot) {
	return len(c.progress.waiting), c.progress.highest.Checkpoint.Slot
}
