package forkchoice

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestOldBlocksOfAStallAreComparedOnce(t *testing.T) {
	f := newFixture(t)
	first := f.addBlock(1, 0, 0, f.genesis)
	tip := first
	for slot := protocol.Slot(2); slot <= 250; slot++ {
		tip = f.addBlock(slot, 0, 0, tip)
	}
	visitCounts := map[*dag.Block]int{}
	actual := f.FindParent(f.state, func(block *dag.Block) bool {
		visitCounts[block]++
		return true
	})
	if actual != tip || visitCounts[first] != 1 {
		t.Errorf("expected slot %d after one visit of the first block, actual slot %d after %d", tip.Slot, actual.Slot, visitCounts[first])
	}
}
