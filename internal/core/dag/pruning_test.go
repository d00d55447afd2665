package dag

import (
	"fmt"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestAbandonedBlockOfAFutureSlotDoesNotStopPruning(t *testing.T) {
	const mergeDepthSlots = 10
	f := newFixture(t, makeConfig(makeParameters(3, 3, 4), mergeDepthSlots))
	f.addBlock("h1", 1, "A")
	f.addBlock("future", 1_000_000, "h1")
	f.addBlock("child", 1_000_001, "future")
	for slot := protocol.Slot(2); slot <= 200; slot++ {
		f.SetFinal(f.addBlock(fmt.Sprint("h", slot), slot, fmt.Sprint("h", slot-1)))
	}
	assertEqual(t, "retained block count", retainedMergeDepthCount*mergeDepthSlots+1, f.GetBlockCount())
	assertEqual(t, "tips", "h200", joinNames(f.GetTips()))
}
