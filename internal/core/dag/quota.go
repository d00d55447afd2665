package dag

import "errors"

var errQuota = errors.New("quota exceeded")

// Quota is a local limit on the blocks that a new block merges. It is no rule of validity. The zero value limits nothing.
type Quota struct {
	Limit   Totals
	GetCost func(*Block) Totals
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
