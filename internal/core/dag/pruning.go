package dag

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/invariant"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// retainedMergeDepthCount is the distance that validation can reach below the final block: one merge depth to
// the selected parent of a block that is not abandoned, one to that block's mergeset, and one to the parents of
// the mergeset and the blues in its anticone. See journal/decisions/consensus/merge-depth-and-pruning.md.
const retainedMergeDepthCount = 3

// GetRetentionSlot returns the lowest slot whose blocks are needed once the block in finalSlot is final.
func (config Config) GetRetentionSlot(finalSlot protocol.Slot) protocol.Slot {
	return subtractSlots(finalSlot, retainedMergeDepthCount*config.MergeDepthSlots)
}

// GetRetentionSlot is Config.GetRetentionSlot for this DAG's configuration.
func (dag *DAG) GetRetentionSlot(finalSlot protocol.Slot) protocol.Slot {
	return dag.config.GetRetentionSlot(finalSlot)
}

// IsAbandoned reports whether a retained block is outside the final block's past and on a chain that forks more
// than the merge depth below it, so that no final block can merge it.
func (dag *DAG) IsAbandoned(block *Block) bool {
	return !dag.final.HasInPast(block) && !block.HasOnChain(dag.finalMergeRoot)
}

// SetFinal records the final block, which must extend the previous one, removes abandoned tips and prunes.
// Blocks are pruned in arrival order, so one that arrived late may stay below the retention slot for a while.
// An abandoned block is pruned in its turn whatever its slot, which can be far in the future. Its whole past is
// pruned by then, so only abandoned blocks can have it in their past.
func (dag *DAG) SetFinal(final *Block) {
	if invariant.IsEnabled() {
		dag.assertExtendsFinal(final)
	}
	dag.final = final
	if mergeRoot := final.findMergeRoot(dag.config.MergeDepthSlots); mergeRoot != dag.finalMergeRoot {
		dag.finalMergeRoot = mergeRoot
		dag.detachAbandonedTips()
	}
	for retentionSlot := dag.GetRetentionSlot(final.Slot); dag.blocks[0].Slot < retentionSlot || dag.IsAbandoned(dag.blocks[0]); {
		dag.pruneFirstBlock()
	}
}

// detachAbandonedTips removes abandoned branches from the tip set. A block whose only children are on such a
// branch becomes a tip again, so that it is still merged.
func (dag *DAG) detachAbandonedTips() {
	for index := 0; index < len(dag.tips); {
		tip := dag.tips[index]
		if !dag.IsAbandoned(tip) {
			index++
			continue
		}
		dag.removeTip(tip)
		if tip.isDetached {
			continue
		}
		tip.isDetached = true
		for parent := range tip.iterateParents {
			if parent.childCount--; parent.childCount == 0 && parent.index >= dag.firstIndex {
				dag.addTip(parent)
			}
		}
	}
}

// pruneFirstBlock clears the block's links, so that a remaining reference to it retains no other block.
func (dag *DAG) pruneFirstBlock() {
	block := dag.blocks[0]
	dag.blocks[0] = nil
	dag.blocks = dag.blocks[1:]
	dag.firstIndex++
	delete(dag.blocksByHash, block.Hash)
	for _, child := range block.ChainChildren {
		child.SelectedParent = nil
	}
	block.ChainChildren, block.skipAncestor, block.past = nil, nil, indexSet{}
	block.mergeset, block.mergesetFlags, block.anticoneSizes = nil, nil, nil
}
