package forkchoice

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestShortSlotsAddNoComparisons(t *testing.T) {
	f := newFixture(t)
	f.Network.Timing.SlotMs = 20
	tip := f.genesis
	for slot := protocol.Slot(1); slot <= 250; slot++ {
		tip = f.addBlock(slot, 0, 0, tip)
	}
	isVisited, revisited := map[*dag.Block]bool{}, map[*dag.Block]bool{}
	actual := f.FindParent(f.state, func(block *dag.Block) bool {
		if isVisited[block] {
			revisited[block] = true
		}
		isVisited[block] = true
		return true
	})
	if limit := 40; actual != tip || len(revisited) > limit {
		t.Errorf("expected slot %d and at most %d blocks that are compared again, actual slot %d and %d", tip.Slot, limit, actual.Slot, len(revisited))
	}
}
