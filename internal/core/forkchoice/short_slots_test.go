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
	visitCount := 0
	actual := f.FindParent(f.state, func(*dag.Block) bool {
		visitCount++
		return true
	})
	if limit := 40 * 40; actual != tip || visitCount > limit {
		t.Errorf("expected slot %d after at most %d visits, actual slot %d after %d", tip.Slot, limit, actual.Slot, visitCount)
	}
}
