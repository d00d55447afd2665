package dag

import (
	"fmt"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The selected parent has slot 500, so the merge root has slot 100 and the margin ends at slot 200.
func TestMergeMarginShrinksWithEachCitingProducer(t *testing.T) {
	for _, test := range []struct {
		forkSlot  protocol.Slot
		producers []protocol.MemberIndex
		isMerged  bool
	}{
		{200, []protocol.MemberIndex{1}, true},
		{199, []protocol.MemberIndex{1}, false},
		{199, []protocol.MemberIndex{1, 1, 1}, false},
		{175, []protocol.MemberIndex{1, 2}, true},
		{174, []protocol.MemberIndex{1, 2}, false},
		{174, []protocol.MemberIndex{1, 2, 3}, true},
	} {
		f := newFixture(t, makeConfig(makeParameters(3, 8, 16), 400))
		fork := f.addBlock("fork", test.forkSlot, "A")
		recent := getName(f.addChain("recent", "fork", 480, 5))
		best, tip := f.addChain("main", recent, 491, 10), fork
		for index, producer := range test.producers {
			header := f.makeHeader(fmt.Sprint("branch", index), 490+protocol.Slot(index), getName(tip))
			header.Producer = producer
			if index > 0 {
				header.Parents = append(header.Parents, makeHash(recent))
			}
			tip = f.insertHeader(header)
		}
		assertEqual(t, fmt.Sprint("selection of ", test), test.isMerged, len(f.SelectParents(best, best.Anchor, 501, nil)) > 1)
		assertEqual(t, fmt.Sprint("margin of ", test), test.isMerged, f.KeepsMergeMargin(f.addBlock("merging", 501, getName(best), getName(tip))))
	}
}
