package dag

import "github.com/lindqvist-cooperative/ledger/internal/core/invariant"

// assertBlockInvariants checks the derived data of an inserted block.
func assertBlockInvariants(block *Block, parents []*Block, k int) {
	selectedParent := block.SelectedParent
	for _, parent := range parents {
		if !block.HasInPast(parent) || parent.HasInPast(block) {
			invariant.ReportViolation("block %s does not follow its parent %s", block.Hash, parent.Hash)
		}
	}
	blueCount := 0
	for index, member := range block.mergeset {
		if member == selectedParent || selectedParent.HasInPast(member) {
			invariant.ReportViolation("block %s orders block %s a second time", block.Hash, member.Hash)
		}
		for parent := range member.iterateParents {
			if compareExecutionOrder(parent, member) >= 0 && parent != selectedParent && !selectedParent.HasInPast(parent) {
				invariant.ReportViolation("block %s orders block %s before its parent %s", block.Hash, member.Hash, parent.Hash)
			}
		}
		if block.IsBlueInMergeset(index) {
			blueCount++
		}
	}
	if block.BlueScore != selectedParent.BlueScore+1+uint64(blueCount) {
		invariant.ReportViolation("block %s has blue score %d after %d, with %d blues in its mergeset",
			block.Hash, block.BlueScore, selectedParent.BlueScore, blueCount)
	}
	for _, size := range block.anticoneSizes[:blueCount] { // An earlier epoch may have had a higher k.
		if int(size) > k {
			invariant.ReportViolation("block %s has a blue with a blue anticone of %d, above k %d", block.Hash, size, k)
		}
	}
}

// assertExtendsFinal exempts the first final block, whose chain Restore may have cut off from genesis.
func (dag *DAG) assertExtendsFinal(final *Block) {
	if dag.final.Height > 0 && !final.HasOnChain(dag.final) {
		invariant.ReportViolation("final block %s does not extend final block %s", final.Hash, dag.final.Hash)
	}
}
