package consensus

import (
	"maps"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A producer imports blocks on the budgets of many peers, but the other nodes import its block on its budget
// alone. So a block is contested if another node may have to charge a budget for it, and an own block adds
// to the past of its anchor at most one of them for each third producer, within these bounds.
// The excess is left for a later block (journal/decisions/consensus/asymmetric-state.md).
const (
	minCitedContestedCount = 4
	maxCitedContestedCount = 32
)

// contestReason says why another honest node may refuse a block that this one has accepted.
type contestReason uint8

const (
	reasonEquivocation contestReason = iota + 1
	// reasonBackfill applies while the producer is a known equivocator: other nodes may have received
	// other blocks for any of its past slots.
	reasonBackfill
	// reasonForgeableAnchor means that no honest node may be able to serve the anchor's certificate.
	reasonForgeableAnchor
)

func (c *Core) recordIfContested(now time.Time, header *protocol.Header, block *dag.Block) {
	switch {
	case c.anchors.entries[header.Anchor].isForgeable:
		c.contested[block] = reasonForgeableAnchor
	case c.fetcher.IsEquivocation(header):
		c.contested[block] = reasonEquivocation
	case c.fetcher.IsBackfill(now, header):
		c.contested[block] = reasonBackfill
	}
}

// settleContestedBlocks forgets the contested blocks that are final or abandoned, and refunds the import of
// the final ones. An honest peer thus pays only for its unfinalized citations, which are limited.
func (c *Core) settleContestedBlocks() {
	for block := range c.contested {
		if block == c.chain.final || c.chain.final.HasInPast(block) {
			c.fetcher.RefundImport(block.Hash)
			delete(c.contested, block)
		}
	}
	maps.DeleteFunc(c.contested, func(block *dag.Block, _ contestReason) bool {
		return c.dag.GetBlock(block.Hash) == nil || c.dag.IsAbandoned(block)
	})
}

// newCitationQuota returns the quota of an own block whose selected parent is the anchor block. A block that
// fails isCitable exceeds it. The past of the supported block is free: most signers hold it, and prefer nothing but its descendants.
func (c *Core) newCitationQuota(now time.Time, epoch *protocol.Epoch, isCitable func(*dag.Block) bool) dag.Quota {
	blockCount := min(max(len(epoch.Producers)/3, minCitedContestedCount), maxCitedContestedCount)
	supported := c.selector.FindSupported(c.getForkChoiceState(now))
	return dag.Quota{
		Limit: dag.Totals{Blocks: uint64(blockCount), Bytes: catchup.MaxCitedEquivocationBytes},
		GetCost: func(block *dag.Block) dag.Totals {
			reason := c.contested[block]
			if reason == reasonForgeableAnchor || !isCitable(block) {
				return dag.Totals{Blocks: maxCitedContestedCount + 1}
			}
			if supported != nil && (block == supported || supported.HasInPast(block)) {
				return dag.Totals{}
			}
			if reason == reasonEquivocation || (reason == reasonBackfill && c.mayEquivocate(now, block)) {
				return dag.Totals{Blocks: 1, Bytes: uint64(block.BodySizeBytes)}
			}
			return dag.Totals{}
		},
	}
}

func (c *Core) mayEquivocate(now time.Time, block *dag.Block) bool {
	return c.fetcher.IsEquivocator(now, block.Producer) || c.network.IsConsensusKeyRetired(block.Anchor.View.Epoch, block.Producer)
}

// findBestParent returns the best descendant of the anchor that a block of slot may cite, or nil, and the
// quota that it leaves for the other parents.
func (c *Core) findBestParent(now time.Time, epoch *protocol.Epoch, slot protocol.Slot, isCitable func(*dag.Block) bool) (best *dag.Block, _ dag.Quota) {
	quotas := map[*dag.Block]dag.Quota{c.chain.anchorBlock: c.newCitationQuota(now, epoch, isCitable)}
	for _, block := range c.chain.descendants[1:] { // Each follows its selected parent.
		if parentQuota, hasQuota := quotas[block.SelectedParent]; hasQuota && c.dag.KeepsMergeMargin(block) {
			if quota, isWithinQuota := parentQuota.SubtractCosts(block.GetMergeset(), []*dag.Block{block}); isWithinQuota {
				quotas[block] = quota
			}
		}
	}
	firstSlot := c.selector.GetSchedule().GetRound(slot).FirstSlot
	isUsable := func(block *dag.Block) bool {
		_, hasQuota := quotas[block]
		return hasQuota && block.Slot < firstSlot && dag.CanFollowAnchor(c.chain.anchor, block.Anchor)
	}
	best = c.selector.FindParent(c.getForkChoiceState(now), isUsable)
	quota := quotas[best]
	quota.OldBytes = c.chain.oldBlocks.remainingBytes[best]
	return best, quota
}
