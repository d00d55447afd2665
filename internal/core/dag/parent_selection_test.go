package dag

import (
	"fmt"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func newSelectionFixture(t *testing.T) *fixture {
	return newFixture(t, makeConfig(makeParameters(32, 192, 320), 20_000))
}

// mergeAllTips produces blocks on best, each with one fresh sibling, until one tip remains.
func mergeAllTips(f *fixture, best *Block, maxBlockCount int, maxMergesetBlocks int) {
	for count := 1; f.GetTipCount() > 1; count++ {
		if count > maxBlockCount {
			f.t.Fatalf("%d tips remain after %d blocks", f.GetTipCount(), maxBlockCount)
		}
		fresh := f.addBlock(fmt.Sprint("fresh", count), best.Slot+1, getName(best.SelectedParent))
		best = f.produceBlock(fmt.Sprint("merge", count), best.Slot+2, best, nil)
		assertEqual(f.t, "fresh tip is merged", true, best.HasInPast(fresh))
		if size := len(best.GetMergeset()); size > maxMergesetBlocks {
			f.t.Fatalf("mergeset size %d exceeds %d", size, maxMergesetBlocks)
		}
	}
	assertEqual(f.t, "ordered block count", uint64(f.GetBlockCount()), best.ChainTotals.Blocks)
}

func TestSiblingTipsAreMerged(t *testing.T) {
	f := newSelectionFixture(t)
	f.addSiblings("s", "A", 1, 5000)
	mergeAllTips(f, f.addChain("h", "A", 1, 3), 5000/190+1, 191)
}

func TestLongBranchIsMergedInSlices(t *testing.T) {
	f := newSelectionFixture(t)
	f.addChain("f", "A", 1, 6000)
	best := f.addChain("h", "A", 1, 6100)
	for best.ChainTotals.Blocks < 6100+6000-320 {
		best = f.produceBlock(fmt.Sprint("slice", best.Height), best.Slot+1, best, nil)
		assertEqual(t, "slice size", 160, len(best.GetMergeset()))
	}
	mergeAllTips(f, best, 2, 320)
}

func TestHeavierWideBranchWithManyTipsIsMerged(t *testing.T) {
	f := newSelectionFixture(t)
	head := f.getNamed("A")
	for slot := protocol.Slot(1); slot < 40; slot += 2 {
		f.addSiblings(fmt.Sprint("w", uint64(slot), "-"), getName(head), slot, 190)
		head = f.produceBlock(fmt.Sprint("f", uint64(slot)), slot+1, f.getNamed(fmt.Sprint("w", uint64(slot), "-99")), nil)
	}
	f.addSiblings("s", getName(head), 50, 1000)
	f.addChain("h", "A", 60, 2)
	f.setAnchor(0, 1, "h60")
	mergeAllTips(f, f.addChain("h", "h61", 62, 2), 40, 320)
}

func TestUnusableTipsAreReplacedByAncestors(t *testing.T) {
	f := newSelectionFixture(t)
	best := f.addChain("h", "A", 1, 5)
	for _, name := range []string{"B", "C", "D"} {
		f.addBlock(name, 1, "A")
	}
	f.addBlock("tooNew", 6, "B")
	excluded := f.addBlock("excluded", 2, "C")
	anchor := f.anchor
	f.setAnchor(0, 1, "D")
	f.addBlock("higherView", 2, "D")
	f.anchor = anchor
	f.addBlock("outranking", 5, "h4", "B")
	block := f.produceBlock("x", 6, best, func(block *Block) bool { return block == excluded })
	assertEqual(t, "mergeset", "B C D", joinNames(block.GetMergeset()))
}

func TestFreshBlockBelowOverLimitBranchIsMerged(t *testing.T) {
	f := newSelectionFixture(t)
	best := f.addChain("h", "A", 1, 2000)
	f.addChain("f", "A", 1, 1000)
	fresh := f.addBlock("fresh", 2000, "h1")
	f.addBlock("g", 2001, "f1000", "fresh")
	f.addChain("g", "g", 2002, 3)
	assertEqual(t, "fresh block is merged", true, f.produceBlock("x", 2010, best, nil).HasInPast(fresh))
}

func TestFreshBlockBelowUnmergeableTipIsMerged(t *testing.T) {
	f := newRuleFixture(t)
	f.addBlock("deep", 31, "h29")
	f.addBlock("fresh", 38, "h36")
	f.addBlock("s", 39, "h38", "fresh", "deep")
	assertEqual(t, "mergeset", "fresh", joinNames(f.produceBlock("x", 41, f.addBlock("y", 40, "h39", "h38"), func(block *Block) bool {
		return getName(block) == "h40"
	}).GetMergeset()))
}
