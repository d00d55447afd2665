package consensus

import "github.com/lindqvist-cooperative/ledger/internal/core/finality"

// GetVotingChain returns the chain that the finality machine queries.
func (c *Core) GetVotingChain() interface {
	finality.Chain
	finality.SlotChain
} {
	return votingChain{c}
}
