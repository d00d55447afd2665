package dag

import (
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var errMergesetLimit = errors.New("mergeset limit exceeded")

// mergesetBuilder collects the mergeset of a prospective block under the mergeset rules. Validation and parent
// selection share it, so they cannot disagree. Only the most recently created builder of a DAG is usable.
type mergesetBuilder struct {
	config         *Config
	traversalID    uint64
	selectedParent *Block
	mergeRoot      *Block
	anchor         protocol.Anchor
	slot           protocol.Slot

	members []*Block
	totals  Totals
}

// startTraversal returns an ID that no block carries.
func (dag *DAG) startTraversal() uint64 {
	dag.lastTraversalID++
	return dag.lastTraversalID
}

func (dag *DAG) newMergesetBuilder(selectedParent *Block, anchor protocol.Anchor, slot protocol.Slot) *mergesetBuilder {
	return &mergesetBuilder{
		config:         &dag.config,
		traversalID:    dag.startTraversal(),
		selectedParent: selectedParent,
		mergeRoot:      selectedParent.findMergeRoot(dag.config.MergeDepthSlots),
		anchor:         anchor,
		slot:           slot,
	}
}

func getMergesetLimit(parameters *protocol.Parameters) Totals {
	return Totals{
		Blocks:     uint64(parameters.MaxMergesetBlocks),
		Bytes:      uint64(parameters.ScaleLimit(parameters.MaxMergesetBytes)),
		Operations: uint64(parameters.ScaleLimit(parameters.MaxMergesetOperations)),
	}
}

// isMerged reports whether block is already in the prospective block's past.
func (builder *mergesetBuilder) isMerged(block *Block) bool {
	return block.traversalID == builder.traversalID || block == builder.selectedParent ||
		builder.selectedParent.HasInPast(block)
}

// addWithPast adds block and its unmerged past if all of it is mergeable and the whole mergeset stays within
// limit. Otherwise it adds nothing. It visits at most limit.Blocks + 1 blocks.
func (builder *mergesetBuilder) addWithPast(block *Block, limit Totals) error {
	if builder.isMerged(block) {
		return nil
	}
	memberCount, totals := len(builder.members), builder.totals
	err := builder.addMember(block, limit)
	for index := memberCount; err == nil && index < len(builder.members); index++ {
		for parent := range builder.members[index].iterateParents {
			if builder.isMerged(parent) {
				continue
			}
			if err = builder.addMember(parent, limit); err != nil {
				break
			}
		}
	}
	if err != nil {
		builder.truncateMembers(memberCount, totals)
	}
	return err
}

// truncateMembers keeps the first memberCount members, whose sum is totals.
func (builder *mergesetBuilder) truncateMembers(memberCount int, totals Totals) {
	for _, member := range builder.members[memberCount:] {
		member.traversalID = 0
	}
	builder.members, builder.totals = builder.members[:memberCount], totals
}

func (builder *mergesetBuilder) addMember(block *Block, limit Totals) error {
	if err := builder.checkMergeable(block); err != nil {
		return err
	}
	totals := builder.totals.addTotals(block.getOwnTotals())
	if totals.exceedsLimit(limit) {
		return fmt.Errorf("%w: totals %+v, limit %+v", errMergesetLimit, totals, limit)
	}
	block.traversalID = builder.traversalID
	builder.members, builder.totals = append(builder.members, block), totals
	return nil
}

// checkMergeable applies the merge depth and the epoch grace period. The parents of a block that passes are retained.
func (builder *mergesetBuilder) checkMergeable(block *Block) error {
	if !block.HasOnChain(builder.mergeRoot) {
		return fmt.Errorf("the chain of the merged block in slot %d forks more than merge_depth_slots %d below selected parent slot %d",
			block.Slot, builder.config.MergeDepthSlots, builder.selectedParent.Slot)
	}
	epoch := block.Anchor.View.Epoch
	if epoch >= builder.selectedParent.Anchor.View.Epoch {
		return nil
	}
	// The merge root is on block's chain, so its epoch is at most epoch and the search ends above it.
	first := builder.selectedParent.findLowestOnChain(func(ancestor *Block) bool { return ancestor.Anchor.View.Epoch > epoch })
	if builder.slot-first.Slot > builder.config.EpochGraceSlots {
		return fmt.Errorf("slot %d merges a block of epoch %d more than epoch_grace_slots %d after the next epoch began in slot %d",
			builder.slot, epoch, builder.config.EpochGraceSlots, first.Slot)
	}
	return nil
}
