package dag

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/invariant"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Insert validates header against its past and adds the block; a block that is already present is returned as is.
// The caller has checked the signature, the slot's owner, the highest block limits and the anchor's certificate.
// An error wraps ErrInvalid, ErrMissingParent or ErrAbandoned and leaves the DAG unchanged.
func (dag *DAG) Insert(header *protocol.Header) (*Block, error) {
	if block := dag.GetBlock(header.Hash); block != nil {
		return block, nil
	}
	parameters := dag.config.GetParameters(header.Anchor.View.Epoch)
	if parameters == nil {
		return nil, fmt.Errorf("%w: anchor epoch %d is unknown", ErrInvalid, header.Anchor.View.Epoch)
	}
	if count := len(header.Parents); count == 0 || count > parameters.MaxParents {
		return nil, fmt.Errorf("%w: parent_count %d is outside 1 to max_parents %d", ErrInvalid, count, parameters.MaxParents)
	}
	if header.Slot < dag.finalMergeRoot.Slot {
		return nil, dag.newAbandonedError(header)
	}
	parents, err := dag.resolveParents(header)
	if err != nil {
		return nil, err
	}
	selectedParent, err := dag.findSelectedParent(header, parents)
	if err != nil {
		return nil, err
	}
	// This check precedes every traversal: only a block that passes it is certain to need no pruned block.
	if !selectedParent.HasOnChain(dag.finalMergeRoot) {
		return nil, dag.newAbandonedError(header)
	}
	if err := dag.checkSize(header, selectedParent); err != nil {
		return nil, err
	}
	builder := dag.newMergesetBuilder(selectedParent, header.Anchor, header.Slot)
	for _, parent := range parents {
		if parent.Slot < subtractSlots(selectedParent.Slot, dag.config.MergeDepthSlots) {
			return nil, fmt.Errorf("%w: parent slot %d is more than merge_depth_slots %d below selected parent slot %d",
				ErrInvalid, parent.Slot, dag.config.MergeDepthSlots, selectedParent.Slot)
		}
		if err := builder.addWithPast(parent, getMergesetLimit(parameters)); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}

	block := dag.newBlock(header)
	block.SelectedParent = selectedParent
	block.Height = selectedParent.Height + 1
	block.ChainTotals = selectedParent.ChainTotals.addTotals(builder.totals).addTotals(block.getOwnTotals())
	block.mergeset = slices.Clone(builder.members)
	slices.SortFunc(block.mergeset, compareExecutionOrder)
	block.mergesetFlags = dag.flagParents(block.mergeset, parents)
	dag.colorer.colorMergeset(block, parameters.K)
	dag.linkBlock(block)
	if invariant.IsEnabled() {
		assertBlockInvariants(block, parents, parameters.K)
	}
	return block, nil
}

func (dag *DAG) newAbandonedError(header *protocol.Header) error {
	return fmt.Errorf("%w: the chain of the block in slot %d forks more than merge_depth_slots %d below final slot %d",
		ErrAbandoned, header.Slot, dag.config.MergeDepthSlots, dag.final.Slot)
}

// resolveParents looks up the parents and applies the rules that concern each one alone.
func (dag *DAG) resolveParents(header *protocol.Header) ([]*Block, error) {
	traversalID := dag.startTraversal()
	parents := make([]*Block, len(header.Parents))
	for index, hash := range header.Parents {
		parent := dag.GetBlock(hash)
		switch {
		case parent == nil:
			return nil, fmt.Errorf("%w: %x", ErrMissingParent, hash[:])
		case parent.traversalID == traversalID:
			return nil, fmt.Errorf("%w: parent %x is listed twice", ErrInvalid, hash[:])
		case parent.Slot >= header.Slot:
			return nil, fmt.Errorf("%w: parent slot %d is not below slot %d", ErrInvalid, parent.Slot, header.Slot)
		case !CanFollowAnchor(header.Anchor, parent.Anchor):
			return nil, fmt.Errorf("%w: anchor (view %v) neither equals nor follows the anchor (view %v) of parent %x",
				ErrInvalid, header.Anchor.View, parent.Anchor.View, hash[:])
		}
		parent.traversalID = traversalID
		parents[index] = parent
	}
	return parents, nil
}

// CanFollowAnchor reports whether a block with anchor may have a parent with parentAnchor. Two anchors in one
// view would make the execution order non-topological.
func CanFollowAnchor(anchor, parentAnchor protocol.Anchor) bool {
	return anchor == parentAnchor || anchor.View.Compare(parentAnchor.View) > 0
}

// isAnchorStale reports whether the anchor block is so far below a parent that it may be pruned.
// Every parent then counts as having it on its chain.
func (dag *DAG) isAnchorStale(anchor protocol.Anchor, parentSlot protocol.Slot) bool {
	return anchor.Slot < subtractSlots(parentSlot, dag.config.MergeDepthSlots)
}

// findSelectedParent returns the best of the parents that have the anchor block on their chain.
func (dag *DAG) findSelectedParent(header *protocol.Header, parents []*Block) (*Block, error) {
	anchor := header.Anchor
	if slices.ContainsFunc(parents, func(parent *Block) bool { return dag.isAnchorStale(anchor, parent.Slot) }) {
		return slices.MaxFunc(parents, CompareScore), nil
	}
	if anchor.Slot < dag.GetRetentionSlot(dag.final.Slot) {
		// No parent is more than one merge depth above the anchor, so all are below the final merge root.
		return nil, dag.newAbandonedError(header)
	}
	var selectedParent *Block
	if anchorBlock := dag.GetBlock(anchor.Block); anchorBlock != nil && anchorBlock.Slot == anchor.Slot {
		for _, parent := range parents {
			if (selectedParent == nil || CompareScore(parent, selectedParent) > 0) && parent.HasOnChain(anchorBlock) {
				selectedParent = parent
			}
		}
	}
	if selectedParent == nil {
		return nil, fmt.Errorf("%w: no parent has anchor block %x with slot %d on its chain",
			ErrInvalid, anchor.Block[:], anchor.Slot)
	}
	return selectedParent, nil
}

func (dag *DAG) flagParents(mergeset, parents []*Block) []memberFlags {
	traversalID := dag.startTraversal()
	for _, parent := range parents {
		parent.traversalID = traversalID
	}
	flags := make([]memberFlags, len(mergeset))
	for index, member := range mergeset {
		if member.traversalID == traversalID {
			flags[index] = memberIsParent
		}
	}
	return flags
}
