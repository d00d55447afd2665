package dag

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// history is a random sequence of honest, adversarial and invalid headers with the results of an unpruned DAG.
type history struct {
	*fixture
	random  *rand.Rand
	slot    protocol.Slot
	anchors []protocol.Anchor // Each extends the previous one.
	headers []*protocol.Header
	finals  []protocol.Hash          // The final block after each header.
	records map[protocol.Hash][]byte // Valid blocks only.
}

func generateHistory(t *testing.T, seed uint64, headerCount int) *history {
	random := rand.New(rand.NewPCG(seed, 1))
	parameters := []*protocol.Parameters{
		makeParameters(random.IntN(8), 2+random.IntN(8), 2+random.IntN(30)),
		makeParameters(random.IntN(20), 2+random.IntN(8), 2+random.IntN(30)),
	}
	config := makeConfig(nil, protocol.Slot(3+random.IntN(15)))
	config.GetParameters = func(epoch uint32) *protocol.Parameters { return parameters[epoch%2] }
	config.GetPriority = getHashedPriority
	h := &history{fixture: newFixture(t, config), random: random, slot: 1, records: map[protocol.Hash][]byte{}}
	h.anchors = []protocol.Anchor{h.anchor}
	final, width, isStalled := config.GenesisHash, 1+random.IntN(6), false
	for index := range headerCount {
		if random.IntN(width) == 0 {
			h.slot++
		}
		if random.IntN(200) == 0 {
			h.slot += protocol.Slot(random.IntN(5 * int(config.MergeDepthSlots)))
		}
		isStalled = isStalled != (random.IntN(80) == 0)
		if !isStalled && random.IntN(6) == 0 {
			final = h.anchor.Block
			h.advanceAnchor()
		}
		h.appendHeader(fmt.Sprint("b", index))
		h.finals = append(h.finals, final)
	}
	return h
}

func (h *history) findBest(maxSlot protocol.Slot) (best *Block) {
	anchorBlock := h.GetBlock(h.anchor.Block)
	for _, block := range h.blocks[anchorBlock.index:] {
		if block.Slot <= maxSlot && block.HasOnChain(anchorBlock) && (best == nil || CompareScore(block, best) > 0) {
			best = block
		}
	}
	return cmp.Or(best, anchorBlock)
}

func (h *history) advanceAnchor() {
	block := h.findBest(subtractSlots(h.slot, protocol.Slot(1+h.random.IntN(4))))
	if view := h.anchor.View; h.random.IntN(12) == 0 {
		h.setAnchor(view.Epoch+1, 0, getName(block))
	} else {
		h.setAnchor(view.Epoch, view.Number+1, getName(block))
	}
	h.anchors = append(h.anchors, h.anchor)
}

// pickAge returns a value below count that is usually small.
func (h *history) pickAge(count int) int {
	return h.random.IntN(min(count, 1<<h.random.IntN(8)))
}

func (h *history) appendHeader(name string) {
	header := h.makeHeader(name, h.slot)
	header.Producer = protocol.MemberIndex(h.random.IntN(8)) // Collisions are equivocations.
	header.BodySizeBytes, header.OperationCount = h.random.Uint32N(2000), h.random.Uint32N(200)
	var best *Block
	if h.random.IntN(2) == 0 {
		best = h.findBest(subtractSlots(h.slot, protocol.Slot(1+h.random.IntN(2))))
		header.Parents = h.SelectParents(best, h.anchor, h.slot, func(block *Block) bool { return block.index%7 == 0 })
	} else {
		h.setRandomParents(header)
	}
	h.headers = append(h.headers, header)
	block, err := h.Insert(header)
	if best != nil && (err != nil || block.SelectedParent != best) {
		h.t.Fatalf("SelectParents for %s gave an invalid header or another selected parent: error %v", name, err)
	}
	if err == nil {
		h.records[header.Hash] = block.AppendRecord(nil)
	}
}

func (h *history) setRandomParents(header *protocol.Header) {
	baseIndex := len(h.blocks) - 1 - h.pickAge(len(h.blocks))
	header.Slot, header.Anchor = 0, h.blocks[baseIndex].Anchor
	for range 1 + h.random.IntN(4) {
		parent := h.blocks[baseIndex-h.pickAge(baseIndex+1)]
		if !slices.Contains(header.Parents, parent.Hash) {
			header.Parents = append(header.Parents, parent.Hash)
			header.Slot = max(header.Slot, parent.Slot+1)
		}
	}
	if h.random.IntN(3) == 0 {
		header.Anchor = h.anchors[len(h.anchors)-1-h.pickAge(len(h.anchors))]
	}
	if header.Slot = min(header.Slot, h.slot); h.random.IntN(3) == 0 {
		header.Slot = h.slot
	}
}

func (h *history) assertRecord(block *Block) {
	h.t.Helper()
	if !bytes.Equal(h.records[block.Hash], block.AppendRecord(nil)) {
		h.t.Fatalf("record of %s differs from that of the unpruned DAG", getName(block))
	}
}

func runSeeds(t *testing.T, seedCount uint64, headerCount int, check func(*testing.T, *history)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { check(t, generateHistory(t, seed, headerCount)) })
	}
}

func TestResultsEqualReference(t *testing.T) {
	runSeeds(t, 60, 300, func(t *testing.T, h *history) {
		reference := newReferenceDAG(h.config)
		for _, header := range h.headers {
			expected, actual := reference.insertHeader(header), h.GetBlock(header.Hash)
			assertEqual(t, "validity", expected != nil, actual != nil)
			if actual != nil {
				assertEqualToReference(t, reference, expected, actual)
			}
		}
		for _, block := range h.blocks {
			expected := reference.blocks[block.Hash]
			for _, other := range h.blocks {
				if expectedOther := reference.blocks[other.Hash]; expected.past[expectedOther] != block.HasInPast(other) ||
					expected.chain[expectedOther] != block.HasOnChain(other) {
					t.Fatalf("reachability of %s from %s differs from the reference", getName(other), getName(block))
				}
			}
		}
	})
}

func assertEqualToReference(t *testing.T, reference *referenceDAG, expected *referenceBlock, actual *Block) {
	assertEqual(t, "selected parent", expected.selectedParent.Hash, actual.SelectedParent.Hash)
	assertEqual(t, "blue score", uint64(len(expected.blues)), actual.BlueScore)
	assertEqual(t, "height", uint64(len(expected.chain)-1), actual.Height)
	assertEqual(t, "mergeset size", len(expected.mergeset), len(actual.GetMergeset()))
	for index, member := range actual.GetMergeset() {
		assertEqual(t, "member", expected.mergeset[index].Hash, member.Hash)
		assertEqual(t, "color", expected.blues[reference.blocks[member.Hash]], actual.IsBlueInMergeset(index))
	}
	totals := Totals{1, uint64(expected.BodySizeBytes), uint64(expected.OperationCount)}
	for ancestor := range expected.past {
		totals = totals.addTotals(Totals{1, uint64(ancestor.BodySizeBytes), uint64(ancestor.OperationCount)})
	}
	assertEqual(t, "chain totals", totals, actual.ChainTotals)
}

func TestOrderIsTopologicalAndExtendsChainAncestors(t *testing.T) {
	runSeeds(t, testtier.SelectSeedCount(10, 30), 800, func(t *testing.T, h *history) {
		best := h.findBest(h.slot)
		order := getOrder(best)
		assertEqual(t, "order length", best.ChainTotals.Blocks, uint64(len(order)))
		for index, block := range order {
			if slices.ContainsFunc(order[index:], block.HasInPast) {
				t.Fatalf("%s precedes one of its ancestors", getName(block))
			}
			if best.HasOnChain(block) && !slices.Equal(getOrder(block), order[:index+1]) {
				t.Fatalf("the order of chain block %s is not a prefix", getName(block))
			}
		}
	})
}

func TestArrivalOrderChangesNothing(t *testing.T) {
	runSeeds(t, 20, 1200, func(t *testing.T, h *history) {
		other, pending := New(h.config), slices.Clone(h.headers)
		for len(pending) > 0 {
			h.random.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
			pending = slices.DeleteFunc(pending, func(header *protocol.Header) bool {
				if slices.ContainsFunc(header.Parents, func(hash protocol.Hash) bool { return other.GetBlock(hash) == nil }) {
					return false
				}
				if block, err := other.Insert(header); err == nil {
					h.assertRecord(block)
				}
				return true
			})
		}
		assertEqual(t, "block count", h.GetBlockCount(), other.GetBlockCount())
		assertEqual(t, "tip count", h.GetTipCount(), other.GetTipCount())
	})
}

func TestPruningAndRestoreChangeNothing(t *testing.T) {
	runSeeds(t, testtier.SelectSeedCount(30, 150), 800, func(t *testing.T, h *history) {
		pruned, stored := New(h.config), []*protocol.Header(nil)
		for index, header := range h.headers {
			block, err := pruned.Insert(header)
			switch expected := h.GetBlock(header.Hash); {
			case err == nil:
				h.assertRecord(block)
				stored = append(stored, header)
			case expected != nil && (errors.Is(err, ErrInvalid) || h.isMergeableAfter(expected, pruned.final)):
				t.Fatalf("the pruned DAG rejected valid block %s: %v", getName(expected), err)
			}
			pruned.SetFinal(pruned.GetBlock(h.finals[index]))
			if h.random.IntN(100) == 0 {
				pruned = h.restoreDAG(pruned, stored)
			}
			if slices.ContainsFunc(pruned.tips, pruned.IsAbandoned) {
				t.Fatalf("a tip is abandoned after header %d", index)
			}
		}
		if pruned.GetBlockCount() >= len(stored) {
			t.Fatalf("none of %d blocks was pruned", len(stored))
		}
	})
}

// isMergeableAfter reports whether block and all of its past outside final's past are within final's merge depth.
func (h *history) isMergeableAfter(block, final *Block) bool {
	final = h.GetBlock(final.Hash)
	root := final.findMergeRoot(h.config.MergeDepthSlots)
	return !slices.ContainsFunc(h.blocks, func(other *Block) bool {
		return (other == block || block.HasInPast(other)) && !final.HasInPast(other) && !other.HasOnChain(root)
	})
}

func (h *history) restoreDAG(original *DAG, stored []*protocol.Header) *DAG {
	restored := New(h.config)
	slices.SortStableFunc(stored, func(a, b *protocol.Header) int { return cmp.Compare(a.Slot, b.Slot) })
	for _, header := range stored {
		if header.Slot >= h.config.GetRetentionSlot(original.final.Slot) {
			if _, err := restored.Restore(header, h.records[header.Hash]); err != nil {
				h.t.Fatal(err)
			}
		}
	}
	restored.SetFinal(restored.GetBlock(original.final.Hash))
	for _, tip := range restored.tips {
		if !slices.Contains(original.tips, original.GetBlock(tip.Hash)) {
			h.t.Fatalf("%s is a tip only after Restore", getName(tip))
		}
	}
	return restored
}

func TestIndexSetEqualsMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set indexSet
	expected := map[uint64]bool{}
	highestIndex, firstRetainedIndex := uint64(0), uint64(0)
	for range 20_000 {
		highestIndex += random.Uint64N(1 << random.IntN(12))
		firstRetainedIndex = highestIndex - min(highestIndex, 100_000)
		index := highestIndex - random.Uint64N(min(highestIndex-firstRetainedIndex+1, 1<<random.IntN(18)))
		previous := set
		set.addIndex(index, firstRetainedIndex)
		assertEqual(t, "membership in the previous copy", expected[index], previous.hasIndex(index))
		expected[index] = true
	}
	for index := firstRetainedIndex; index < highestIndex+1000; index++ {
		assertEqual(t, "membership", expected[index], set.hasIndex(index))
	}
	if nodeCount := countTrieNodes(set.root); nodeCount > 100_000/leafBitCount*5/4 {
		t.Fatalf("%d trie nodes remain for 100000 retained indexes", nodeCount)
	}
}

func countTrieNodes(node *trieNode) int {
	if node == nil {
		return 0
	}
	count := 1
	for _, child := range node.children {
		count += countTrieNodes(child)
	}
	return count
}
