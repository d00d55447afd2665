package consensus

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// GetBlockLimits returns the limits of the own block of slot.
func (c *Core) GetBlockLimits(epoch *protocol.Epoch, slot protocol.Slot) protocol.BlockLimits {
	return epoch.GetSlotLimits(c.network.Timing, slot, c.config.Self, c.computeHonestGrowthPercent(c.chain.anchor, slot))
}

// GetValidBlockLimits returns the limits up to which the own block of slot would be valid. Only the lab's Byzantine nodes use them.
func (c *Core) GetValidBlockLimits(epoch *protocol.Epoch, slot protocol.Slot) protocol.BlockLimits {
	return epoch.GetSlotLimits(c.network.Timing, slot, c.config.Self, c.dag.ComputeGrowthPercent(c.chain.anchor, slot))
}

// PredictBlockGrowthPercent returns the growth that honest blocks will have once the selected chain's tip is their anchor.
func (c *Core) PredictBlockGrowthPercent() int {
	best := c.chain.getBest()
	return c.computeHonestGrowthPercent(protocol.Anchor{View: best.Anchor.View, Block: best.Hash}, best.Slot)
}

func (c *Core) computeHonestGrowthPercent(anchor protocol.Anchor, slot protocol.Slot) int {
	epoch := c.chain.epoch
	return c.dag.ComputeHonestGrowthPercent(anchor, slot, len(epoch.Producers)-epoch.GetMaxFaultyProducerCount(0))
}
