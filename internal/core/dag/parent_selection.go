package dag

import (
	"cmp"
	"container/heap"
	"errors"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// These limits bound the time of SelectParents. A block that they exclude stays available to later calls.
const (
	// maxFailedTraversals is the number of rejected candidates after which all traversals are short.
	maxFailedTraversals = 64
	// maxShortTraversalBlocks is the number of blocks that a short traversal may add.
	maxShortTraversalBlocks = 8
	// maxAncestorCandidates is the number of candidates that are not tips. Slices reach the others from below.
	maxAncestorCandidates = 1024
)

// A slice takes about as long to execute as two slots at peak load. Every node executes
// each competing chain block with its slice, so larger ones delay votes by seconds (journal/measurements/cluster-runs.md).
const (
	maxSliceOperations = 3000
	maxSliceBytes      = 2 << 20
)

var errParentLimit = errors.New("parent limit reached")

type parentCandidate struct {
	block *Block
	// isBelowOverLimit marks an ancestor of a block that exceeded the mergeset limits. It may be a fresh block
	// that such a branch references, so it gets a short traversal, charged to the slice limit.
	isBelowOverLimit bool
}

// candidateHeap yields the highest slot first.
type candidateHeap []parentCandidate

func (h candidateHeap) Len() int      { return len(h) }
func (h candidateHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *candidateHeap) Push(x any)   { *h = append(*h, x.(parentCandidate)) }

func (h candidateHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].block.Slot, h[j].block.Slot), CompareScore(h[i].block, h[j].block)) > 0
}

func (h *candidateHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// parentSelector holds the state of one SelectParents call.
type parentSelector struct {
	*mergesetBuilder
	isExcluded  func(*Block) bool
	quota       Quota  // What the merged blocks have left of it.
	anchorBlock *Block // Nil if every parent may count as having the anchor on its chain.
	maxParents  int
	limit       Totals
	// minFreshSlot is the lowest slot of a block that may be merged whole.
	minFreshSlot protocol.Slot

	otherParents []*Block // An antichain, without the selected parent.
	sliceTotals  Totals   // The part of totals that comes from over-limit branches.
	failureCount int
}

// SelectParents returns the parents of a new block, best first. The header is valid and has best as its selected
// parent, provided that best has the anchor block and the final block on its chain, a slot below slot, and either
// the same anchor or one of a lower view.
//
// Tips are added newest first. A tip that cannot be a parent is replaced by its ancestors. Branches that are old
// or over the mergeset limits come last and are merged from below, in slices within the slice limits, or one block.
// A block for which isExcluded (optional) returns true is never an additional parent, but a descendant may merge it.
func (dag *DAG) SelectParents(best *Block, anchor protocol.Anchor, slot protocol.Slot, isExcluded func(*Block) bool) []protocol.Hash {
	return dag.SelectParentsWithin(Quota{}, best, anchor, slot, isExcluded)
}

// SelectParentsWithin is SelectParents for a mergeset that stays within quota.
func (dag *DAG) SelectParentsWithin(quota Quota, best *Block, anchor protocol.Anchor, slot protocol.Slot, isExcluded func(*Block) bool) []protocol.Hash {
	parameters := dag.config.GetParameters(anchor.View.Epoch)
	selector := parentSelector{
		mergesetBuilder: dag.newMergesetBuilder(best, anchor, slot),
		isExcluded:      isExcluded,
		quota:           quota,
		maxParents:      parameters.MaxParents,
		limit:           getMergesetLimit(parameters),
	}
	if !dag.isAnchorStale(anchor, slot-1) {
		selector.anchorBlock = dag.GetBlock(anchor.Block)
	}
	if freshSlots := dag.config.FreshSlots; freshSlots > 0 {
		selector.minFreshSlot = slot - min(slot, freshSlots)
	}
	for _, head := range selector.addFreshBlocks(dag.tips) {
		if !selector.hasParentCapacity() || selector.sliceTotals.Blocks >= max(1, selector.limit.Blocks/2) {
			break
		}
		selector.addSlice(head)
	}
	hashes := []protocol.Hash{best.Hash}
	for _, parent := range selector.otherParents {
		hashes = append(hashes, parent.Hash)
	}
	return hashes
}

// addFreshBlocks adds the tips and ancestors that fit whole, and returns the heads of the branches to slice.
func (selector *parentSelector) addFreshBlocks(tips []*Block) (heads []*Block) {
	candidates := make(candidateHeap, len(tips))
	for index, tip := range tips {
		candidates[index].block = tip
	}
	heap.Init(&candidates)
	queuedAncestors := map[*Block]bool{}
	for len(candidates) > 0 && selector.hasParentCapacity() {
		candidate := heap.Pop(&candidates).(parentCandidate)
		if selector.isMerged(candidate.block) {
			continue
		}
		if candidate.block.Slot < selector.minFreshSlot && !candidate.isBelowOverLimit {
			heads = append(heads, candidate.block)
			continue
		}
		isOverLimit := false
		if selector.canBeParent(candidate.block) {
			err := selector.addCandidate(candidate)
			if err == nil {
				continue
			}
			isOverLimit = errors.Is(err, errMergesetLimit)
		}
		isTruncated := false
		for parent := range candidate.block.iterateParents {
			if parent.Slot <= selector.mergeRoot.Slot || selector.isMerged(parent) || queuedAncestors[parent] {
				continue
			}
			if isTruncated = len(queuedAncestors) == maxAncestorCandidates; isTruncated {
				break
			}
			queuedAncestors[parent] = true
			heap.Push(&candidates, parentCandidate{parent, isOverLimit || candidate.isBelowOverLimit})
		}
		if (isOverLimit || isTruncated) && !candidate.isBelowOverLimit {
			heads = append(heads, candidate.block)
		}
	}
	return heads
}

func (selector *parentSelector) addCandidate(candidate parentCandidate) error {
	limit := selector.limit
	if candidate.isBelowOverLimit || selector.failureCount >= maxFailedTraversals {
		limit.Blocks = min(limit.Blocks, selector.totals.Blocks+maxShortTraversalBlocks)
	}
	if candidate.isBelowOverLimit {
		return selector.addSliceParent(candidate.block, limit)
	}
	err := selector.addParent(candidate.block, limit)
	if err != nil {
		selector.failureCount++
	}
	return err
}

// addSlice merges a prefix of head's execution order. Every such prefix contains its own past.
func (selector *parentSelector) addSlice(head *Block) {
	skippedCount := uint64(0)
	for block := range selector.iterateUnmerged(head) {
		if !selector.canBeParent(block) {
			// Only a descendant can merge block, so a longer run of such blocks cannot fit.
			if skippedCount++; skippedCount > selector.limit.Blocks/2 {
				return
			}
		} else if selector.addSliceParent(block, selector.limit) != nil {
			return
		}
	}
}

// iterateUnmerged yields the unmerged blocks of head's past, then head, in head's execution order.
// It yields nothing if head's chain violates the merge depth.
func (selector *parentSelector) iterateUnmerged(head *Block) func(func(*Block) bool) {
	return func(yield func(*Block) bool) {
		if !head.HasOnChain(selector.mergeRoot) {
			return
		}
		for height := selector.mergeRoot.Height; height < head.Height; {
			chainBlock := head.findLowestOnChain(func(ancestor *Block) bool {
				return ancestor.Height > height && !selector.isMerged(ancestor)
			})
			height = chainBlock.Height
			for _, block := range chainBlock.mergeset {
				if !selector.isMerged(block) && !yield(block) {
					return
				}
			}
			if !selector.isMerged(chainBlock) && !yield(chainBlock) {
				return
			}
		}
	}
}

// addSliceParent is addParent within the remaining slice limit. The first block is exempt, to guarantee progress.
func (selector *parentSelector) addSliceParent(block *Block, limit Totals) error {
	freshTotals, ownTotals := selector.totals.SubtractTotals(selector.sliceTotals), Totals{}
	if selector.sliceTotals.Blocks == 0 {
		ownTotals = block.getOwnTotals()
	}
	err := selector.addParent(block, Totals{
		Blocks:     min(limit.Blocks, freshTotals.Blocks+max(selector.limit.Blocks/2, ownTotals.Blocks)),
		Bytes:      min(limit.Bytes, freshTotals.Bytes+max(min(selector.limit.Bytes/2, maxSliceBytes), ownTotals.Bytes)),
		Operations: min(limit.Operations, freshTotals.Operations+max(min(selector.limit.Operations/2, maxSliceOperations), ownTotals.Operations)),
	})
	selector.sliceTotals = selector.totals.SubtractTotals(freshTotals)
	return err
}

// addParent merges block within limit and replaces the parents that are in its past.
func (selector *parentSelector) addParent(block *Block, limit Totals) error {
	if !selector.hasParentCapacity() && !slices.ContainsFunc(selector.otherParents, block.HasInPast) {
		return errParentLimit
	}
	memberCount, totals := len(selector.members), selector.totals
	if err := selector.addWithPast(block, limit); err != nil {
		return err
	}
	if !selector.config.keepsMergeMargin(selector.selectedParent, selector.members, memberCount) {
		selector.truncateMembers(memberCount, totals)
		return errMergeMargin
	}
	quota, isWithinQuota := selector.quota.SubtractCosts(selector.members[memberCount:])
	oldBytes := countBytesBefore(selector.members[memberCount:], selector.minFreshSlot)
	if !isWithinQuota || (quota.GetCost != nil && oldBytes > quota.OldBytes) {
		selector.truncateMembers(memberCount, totals)
		return errQuota
	}
	quota.OldBytes -= min(oldBytes, quota.OldBytes)
	selector.quota = quota
	selector.otherParents = append(slices.DeleteFunc(selector.otherParents, block.HasInPast), block)
	return nil
}

func (selector *parentSelector) hasParentCapacity() bool {
	return 1+len(selector.otherParents) < selector.maxParents
}

// canBeParent applies the rules for a parent that do not depend on the rest of the mergeset.
func (selector *parentSelector) canBeParent(block *Block) bool {
	if block.Slot >= selector.slot || !CanFollowAnchor(selector.anchor, block.Anchor) {
		return false
	}
	replacesSelectedParent := CompareScore(block, selector.selectedParent) > 0 &&
		(selector.anchorBlock == nil || block.HasOnChain(selector.anchorBlock))
	return !replacesSelectedParent && (selector.isExcluded == nil || !selector.isExcluded(block))
}
