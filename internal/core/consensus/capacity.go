package consensus

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// getFinalParameters returns the parameters of the epoch whose signers finalize the next block.
func (c *Core) getFinalParameters() *protocol.Parameters {
	return &c.progress.finalSummary.Configuration.Parameters
}

// scaleLimit converts the bytes and operations of defaultLimit to those for the governed capacity.
func (c *Core) scaleLimit(defaultLimit dag.Totals) dag.Totals {
	parameters := c.getFinalParameters()
	return dag.Totals{
		Blocks:     defaultLimit.Blocks,
		Bytes:      uint64(parameters.ScaleLimit(int(defaultLimit.Bytes))),
		Operations: uint64(parameters.ScaleLimit(int(defaultLimit.Operations))),
	}
}
