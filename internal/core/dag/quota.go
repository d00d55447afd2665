package dag

import (
	"errors"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var errQuota = errors.New("quota exceeded")

// Quota is a local limit on the blocks that a new block merges. It is no rule of validity. The zero value limits nothing.
type Quota struct {
	Limit   Totals
	GetCost func(*Block) Totals
	// OldBytes, if GetCost is set, limits the result of CountOldBytes for the new block.
	OldBytes uint64
}

// CountOldBytes returns the size of the blocks that block merges more than freshSlots after their own slot.
func (block *Block) CountOldBytes(freshSlots protocol.Slot) uint64 {
	return countBytesBefore(block.mergeset, subtractSlots(block.Slot, freshSlots))
}

func countBytesBefore(blocks []*Block, endSlot protocol.Slot) (sizeBytes uint64) {
	for _, block := range blocks {
		if block.Slot < endSlot {
			sizeBytes += uint64(block.BodySizeBytes)
		}
	}
	return sizeBytes
}

// SubtractCosts returns the quota that the blocks of groups leave, or false if they exceed it.
func (quota Quota) SubtractCosts(groups ...[]*Block) (Quota, bool) {
	if quota.GetCost == nil {
		return quota, true
	}
	var cost Totals
	for _, blocks := range groups {
		for _, block := range blocks {
			cost = cost.addTotals(quota.GetCost(block))
			if cost.exceedsLimit(quota.Limit) {
				return quota, false
			}
		}
	}
	quota.Limit = quota.Limit.SubtractTotals(cost)
	return quota, true
}
