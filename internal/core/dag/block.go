package dag

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Totals measures a set of blocks.
type Totals struct {
	Blocks, Bytes, Operations uint64
}

// SubtractTotals returns the totals of the set without its subset.
func (totals Totals) SubtractTotals(subset Totals) Totals {
	return Totals{totals.Blocks - subset.Blocks, totals.Bytes - subset.Bytes, totals.Operations - subset.Operations}
}

func (totals Totals) addTotals(other Totals) Totals {
	return Totals{totals.Blocks + other.Blocks, totals.Bytes + other.Bytes, totals.Operations + other.Operations}
}

func (totals Totals) exceedsLimit(limit Totals) bool {
	return totals.Blocks > limit.Blocks || totals.Bytes > limit.Bytes || totals.Operations > limit.Operations
}

// memberFlags describes one mergeset member from the viewpoint of the merging block.
type memberFlags uint8

const (
	memberIsBlue memberFlags = 1 << iota
	memberIsParent
)

// Block is a valid block with the data derived from its past. The exported fields are read-only.
// A pruned block keeps its scalar fields and loses its links; reachability queries about it are unspecified.
type Block struct {
	Hash            protocol.Hash
	Producer        protocol.MemberIndex
	Slot            protocol.Slot
	Anchor          protocol.Anchor
	BodySizeBytes   uint32
	OperationCount  uint32
	PreferredStride uint8

	// SelectedParent is nil for genesis and at the pruning boundary.
	SelectedParent *Block
	// ChainChildren are the blocks whose selected parent is this block, in arrival order.
	ChainChildren []*Block
	// BlueScore is the number of blue blocks in the past.
	BlueScore uint64
	// Height is the number of selected-chain ancestors.
	Height uint64
	// ChainTotals covers the past and the block itself.
	ChainTotals Totals

	index    uint64 // Local arrival order, which is topological.
	priority uint64
	past     indexSet
	// skipAncestor is the chain ancestor at Height with its lowest set bit cleared, or nil if that was pruned.
	skipAncestor  *Block
	mergeset      []*Block
	mergesetFlags []memberFlags
	// anticoneSizes holds the blue anticone sizes of the most recently colored blues, newest first. It covers
	// the blues that this block added and every size that it changed; the chain ancestors hold the others.
	anticoneSizes []uint16

	traversalID uint64 // Equals a mergesetBuilder's ID while the block is among its members.
	childCount  int    // Blocks that have this one in GetParents and are not detached.
	tipIndex    int    // Index in DAG.tips while the block is a tip.
	isDetached  bool   // Abandoned, and no longer counted as a child of its parents.
}

// GetMergeset returns the blocks that execute between the selected parent and this block, in execution order.
// The caller must not modify the slice. It is complete if the selected parent is at most two merge depths
// below the final block; older blocks may list pruned members, or omit them after Restore.
func (block *Block) GetMergeset() []*Block { return block.mergeset }

// IsBlueInMergeset reports whether GetMergeset()[index] is blue from this block's viewpoint.
func (block *Block) IsBlueInMergeset(index int) bool {
	return block.mergesetFlags[index]&memberIsBlue != 0
}

// GetParents returns the selected parent and the parents in the mergeset. It omits the parents that are in the
// selected parent's past, which add nothing to this block's past.
func (block *Block) GetParents() []*Block { return slices.Collect(block.iterateParents) }

func (block *Block) iterateParents(yield func(*Block) bool) {
	if block.SelectedParent != nil && !yield(block.SelectedParent) {
		return
	}
	for index, flags := range block.mergesetFlags {
		if flags&memberIsParent != 0 && !yield(block.mergeset[index]) {
			return
		}
	}
}

// HasInPast reports, in constant time, whether other is a proper ancestor of this block.
func (block *Block) HasInPast(other *Block) bool { return block.past.hasIndex(other.index) }

// HasOnChain reports, in polylogarithmic time, whether other is this block or one of its selected-chain ancestors.
func (block *Block) HasOnChain(other *Block) bool {
	if block == other {
		return true
	}
	return block.HasInPast(other) && other == block.findLowestOnChain(func(ancestor *Block) bool {
		return ancestor.Height >= other.Height
	})
}

// findLowestOnChain returns the lowest chain ancestor that satisfies isMatch, or the block itself if none does.
// Every block above a match on the chain must also match.
func (block *Block) findLowestOnChain(isMatch func(*Block) bool) *Block {
	for {
		switch {
		case block.skipAncestor != nil && isMatch(block.skipAncestor):
			block = block.skipAncestor
		case block.SelectedParent != nil && isMatch(block.SelectedParent):
			block = block.SelectedParent
		default:
			return block
		}
	}
}

// findMergeRoot returns the lowest chain block at most mergeDepthSlots below this block. A chain leaves this
// block's chain within the merge depth exactly if it contains that root.
func (block *Block) findMergeRoot(mergeDepthSlots protocol.Slot) *Block {
	minSlot := subtractSlots(block.Slot, mergeDepthSlots)
	return block.findLowestOnChain(func(ancestor *Block) bool { return ancestor.Slot >= minSlot })
}

func (block *Block) getOwnTotals() Totals {
	return Totals{1, uint64(block.BodySizeBytes), uint64(block.OperationCount)}
}

// CompareScore returns a positive number if a is the better selected parent: by higher blue score, then earlier
// slot, then higher priority, then higher hash. It returns 0 only for the same block.
func CompareScore(a, b *Block) int {
	if order := cmp.Compare(a.BlueScore, b.BlueScore); order != 0 {
		return order
	}
	if order := cmp.Or(cmp.Compare(b.Slot, a.Slot), cmp.Compare(a.priority, b.priority)); order != 0 {
		return order
	}
	return bytes.Compare(a.Hash[:], b.Hash[:])
}

// compareExecutionOrder is topological: a child's anchor view is at least its parent's, and with equal views
// the parent was eligible as selected parent, so the child's blue score is higher.
func compareExecutionOrder(a, b *Block) int {
	if order := a.Anchor.View.Compare(b.Anchor.View); order != 0 {
		return order
	}
	return CompareScore(a, b)
}

// subtractSlots saturates at slot 0.
func subtractSlots(slot, slotCount protocol.Slot) protocol.Slot { return slot - min(slot, slotCount) }
