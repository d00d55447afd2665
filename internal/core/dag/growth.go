package dag

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// saturatedPercent is the growth that a block of three quarters of the base limits gives.
	saturatedPercent = 50
	// saturatedFactor multiplies the limit that a supermajority of such blocks gives.
	saturatedFactor = 4
)

// ComputeGrowthPercent returns how far a block of slot with anchor may exceed the base limits of its epoch. The window
// is at most one merge depth, so every node retains its blocks unless the block of slot is abandoned.
func (dag *DAG) ComputeGrowthPercent(anchor protocol.Anchor, slot protocol.Slot) int {
	rule := dag.config.GetGrowthRule(anchor.View.Epoch)
	minSlot := subtractSlots(slot, min(rule.WindowSlots, dag.config.MergeDepthSlots))
	percents := map[protocol.MemberIndex]int{}
	countBlock := func(block *Block) {
		const limitPercent = 200 // The limit is twice the size of the block.
		sizePercent := limitPercent * int(block.BodySizeBytes) / rule.BaseLimits.SizeBytes
		operationPercent := limitPercent * int(block.OperationCount) / rule.BaseLimits.OperationCount
		percent := max(sizePercent, operationPercent) - 100
		if block.Slot >= minSlot {
			percents[block.Producer] = max(percents[block.Producer], percent)
		}
	}
	for block := dag.GetBlock(anchor.Block); block != nil && block.Slot >= minSlot; block = block.SelectedParent {
		countBlock(block)
		for _, merged := range block.mergeset {
			countBlock(merged)
		}
	}
	quorumCount := rule.GetQuorumCount(len(percents))
	if len(percents) < quorumCount {
		return 0
	}
	sorted := slices.Sorted(maps.Values(percents))
	growthPercent := sorted[len(sorted)-quorumCount]
	if index := len(sorted) - rule.SupermajorityCount; rule.SupermajorityCount > 0 && index >= 0 && sorted[index] >= saturatedPercent {
		growthPercent = max(growthPercent, min(saturatedFactor*(100+sorted[index])-100, rule.NominalPercent))
	}
	return min(growthPercent, protocol.MaxBlockGrowthPercent)
}

// checkSize applies the protocol.GrowthRule. A stale anchor need not be in the block's past, and then gives no growth.
func (dag *DAG) checkSize(header *protocol.Header, selectedParent *Block) error {
	if dag.config.GetGrowthRule == nil {
		return nil
	}
	isWithin := func(limits protocol.BlockLimits) bool {
		return int(header.BodySizeBytes) <= limits.SizeBytes && int(header.OperationCount) <= limits.OperationCount
	}
	limits := dag.config.GetGrowthRule(header.Anchor.View.Epoch).BaseLimits
	if isWithin(limits) {
		return nil
	}
	if anchorBlock := dag.GetBlock(header.Anchor.Block); anchorBlock != nil && selectedParent.HasOnChain(anchorBlock) {
		limits = limits.AddGrowth(dag.ComputeGrowthPercent(header.Anchor, header.Slot))
	}
	if dag.config.GetSlotLimits != nil {
		slotLimits := dag.config.GetSlotLimits(header)
		limits.SizeBytes, limits.OperationCount = max(limits.SizeBytes, slotLimits.SizeBytes), max(limits.OperationCount, slotLimits.OperationCount)
	}
	if !isWithin(limits) {
		return fmt.Errorf("%w: body size %d or operation count %d exceeds the limits %d and %d that the anchor's past gives",
			ErrInvalid, header.BodySizeBytes, header.OperationCount, limits.SizeBytes, limits.OperationCount)
	}
	return nil
}
