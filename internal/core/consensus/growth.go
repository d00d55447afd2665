package consensus

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// GetBlockLimits returns the limits of the own block of slot.
func (c *Core) GetBlockLimits(epoch *protocol.Epoch, slot protocol.Slot) protocol.BlockLimits {
	return epoch.GetSlotLimits(c.network.Timing, slot, c.config.Self, c.dag.ComputeGrowthPercent(c.chain.anchor, slot))
}

// PredictBlockGrowthPercent returns the growth that blocks will have once the selected chain's tip is their anchor.
func (c *Core) PredictBlockGrowthPercent() int {
	best := c.chain.getBest()
	return c.dag.ComputeGrowthPercent(protocol.Anchor{View: best.Anchor.View, Block: best.Hash}, best.Slot)
}
