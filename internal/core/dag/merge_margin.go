package dag

import (
	"errors"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A block that merges a fork close to the merge root is valid, but once the root has passed that fork, no other
// chain can merge the block. An honest producer therefore keeps a margin above the root. The margin shrinks with
// each producer that has cited the fork, so whatever one honest producer merges, the next can merge too
// (journal/decisions/consensus/merge-margin.md). It is no rule of validity.
const (
	// mergeMarginDivisor gives the margin for a single producer's fork, as a part of the merge depth.
	mergeMarginDivisor = 4
	// mergeMarginStepSlots is how long the other producers have to merge a block that cites a fork at the margin.
	mergeMarginStepSlots = 25
)

var errMergeMargin = errors.New("a merged block forks within the margin above the merge root")

func (config *Config) findMarginRoot(selectedParent *Block, producerCount int) *Block {
	marginSlots := subtractSlots(config.MergeDepthSlots/mergeMarginDivisor, protocol.Slot(producerCount-1)*mergeMarginStepSlots)
	return selectedParent.findMergeRoot(config.MergeDepthSlots - marginSlots)
}

// keepsMergeMargin reports whether the blocks of mergeset from firstIndex on fork above their margins.
func (config *Config) keepsMergeMargin(selectedParent *Block, mergeset []*Block, firstIndex int) bool {
	highestRoot := config.findMarginRoot(selectedParent, 1)
	for _, block := range mergeset[firstIndex:] {
		if block.HasOnChain(highestRoot) {
			continue
		}
		producers := map[protocol.MemberIndex]bool{block.Producer: true}
		for _, other := range mergeset {
			if other.HasInPast(block) {
				producers[other.Producer] = true
			}
		}
		if !block.HasOnChain(config.findMarginRoot(selectedParent, len(producers))) {
			return false
		}
	}
	return true
}

// KeepsMergeMargin reports whether an honest producer could have selected the mergeset of block, which must
// be above the final block. A chain child of any other block risks being abandoned with it.
func (dag *DAG) KeepsMergeMargin(block *Block) bool {
	return len(block.mergeset) == 0 || dag.config.keepsMergeMargin(block.SelectedParent, block.mergeset, 0)
}
