package dag

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// newRuleFixture has the chain h1 to h40, a merge depth of 10, 3 parents and 4 merged blocks at most.
func newRuleFixture(t testing.TB) *fixture {
	f := newFixture(t, makeConfig(makeParameters(3, 3, 4), 10))
	f.addChain("h", "A", 1, 40)
	return f
}

func mergeBody(f *fixture, sizeBytes, operationCount uint32) *protocol.Header {
	header := f.makeHeader("s", 40, "h38")
	header.BodySizeBytes, header.OperationCount = sizeBytes, operationCount
	f.insertHeader(header)
	return f.makeHeader("x", 41, "h40", "s")
}

func mergeOldEpoch(f *fixture, slot protocol.Slot) *protocol.Header {
	f.addBlock("s", 41, "h40")
	f.setAnchor(1, 0, "h40")
	f.addChain("h", "h40", 41, 2)
	return f.makeHeader("x", slot, "h42", "s")
}

func mergeFork(f *fixture, fork string) *protocol.Header {
	f.addBlock("s", 39, fork)
	return f.makeHeader("x", 1000, "h40", "s")
}

func mergeChain(f *fixture, length int) *protocol.Header {
	return f.makeHeader("x", 41, "h40", getName(f.addChain("s", "h33", 34, length)))
}

func citeForeignAnchor(f *fixture, anchorSlot protocol.Slot) *protocol.Header {
	f.addBlock("s", anchorSlot, "h20")
	f.setAnchor(0, 1, "s")
	return f.makeHeader("x", 41, "h40")
}

func forkBelowFinal(f *fixture, slot protocol.Slot, parent string) *protocol.Header {
	f.SetFinal(f.getNamed("h40"))
	return f.makeHeader("x", slot, parent)
}

var ruleTests = []struct {
	name            string
	makeHeader      func(*fixture) *protocol.Header
	expectedError   error
	expectedMessage string
}{
	{"no parents", func(f *fixture) *protocol.Header { return f.makeHeader("x", 41) }, ErrInvalid, "parent_count 0"},
	{"parent limit", func(f *fixture) *protocol.Header { return f.makeHeader("x", 41, "h40", "h39", "h38") }, nil, ""},
	{"over parent limit", func(f *fixture) *protocol.Header { return f.makeHeader("x", 41, "h40", "h39", "h38", "h37") }, ErrInvalid, "parent_count 4"},
	{"unknown parent", func(f *fixture) *protocol.Header { return f.makeHeader("x", 41, "h40", "y") }, ErrMissingParent, ""},
	{"duplicate parent", func(f *fixture) *protocol.Header { return f.makeHeader("x", 41, "h40", "h40") }, ErrInvalid, "twice"},
	{"parent in the same slot", func(f *fixture) *protocol.Header { return f.makeHeader("x", 40, "h40") }, ErrInvalid, "not below"},
	{"parent at merge depth", func(f *fixture) *protocol.Header { return f.makeHeader("x", 41, "h40", "h30") }, nil, ""},
	{"parent beyond merge depth", func(f *fixture) *protocol.Header { return f.makeHeader("x", 41, "h40", "h29") }, ErrInvalid, "parent slot 29"},
	{"fork at merge depth", func(f *fixture) *protocol.Header { return mergeFork(f, "h30") }, nil, ""},
	{"fork beyond merge depth", func(f *fixture) *protocol.Header { return mergeFork(f, "h29") }, ErrInvalid, "forks"},
	{"block limit", func(f *fixture) *protocol.Header { return mergeChain(f, 4) }, nil, ""},
	{"over block limit", func(f *fixture) *protocol.Header { return mergeChain(f, 5) }, ErrInvalid, "Blocks:5"},
	{"byte and operation limits", func(f *fixture) *protocol.Header { return mergeBody(f, 4000, 400) }, nil, ""},
	{"over byte limit", func(f *fixture) *protocol.Header { return mergeBody(f, 4001, 0) }, ErrInvalid, "Bytes:4001"},
	{"over operation limit", func(f *fixture) *protocol.Header { return mergeBody(f, 0, 401) }, ErrInvalid, "Operations:401"},
	{"end of epoch grace", func(f *fixture) *protocol.Header { return mergeOldEpoch(f, 46) }, nil, ""},
	{"after epoch grace", func(f *fixture) *protocol.Header { return mergeOldEpoch(f, 47) }, ErrInvalid, "epoch_grace_slots"},
	{"anchor on no chain", func(f *fixture) *protocol.Header { return citeForeignAnchor(f, 30) }, ErrInvalid, "no parent has anchor"},
	{"stale anchor", func(f *fixture) *protocol.Header { return citeForeignAnchor(f, 29) }, nil, ""},
	{"fork at final merge depth", func(f *fixture) *protocol.Header { return forkBelowFinal(f, 41, "h30") }, nil, ""},
	{"fork beyond final merge depth", func(f *fixture) *protocol.Header { return forkBelowFinal(f, 41, "h29") }, ErrAbandoned, ""},
	{"old block with a pruned parent", func(f *fixture) *protocol.Header { return forkBelowFinal(f, 10, "h9") }, ErrAbandoned, ""},
	{"new block with a pruned parent", func(f *fixture) *protocol.Header { return forkBelowFinal(f, 41, "h9") }, ErrMissingParent, ""},
	{"wrong anchor slot", func(f *fixture) *protocol.Header {
		f.setAnchor(0, 1, "h38")
		f.anchor.Slot++
		return f.makeHeader("x", 41, "h40")
	}, ErrInvalid, "with slot 39"},
	{"anchor view below a parent's", func(f *fixture) *protocol.Header {
		header := f.makeHeader("x", 42, "s")
		f.setAnchor(0, 1, "h38")
		f.addBlock("s", 41, "h40")
		return header
	}, ErrInvalid, "neither equals nor follows"},
	{"two anchors in one view", func(f *fixture) *protocol.Header {
		f.setAnchor(0, 0, "h38")
		return f.makeHeader("x", 41, "h40")
	}, ErrInvalid, "neither equals nor follows"},
	{"unknown epoch", func(f *fixture) *protocol.Header {
		f.config.GetParameters = func(uint32) *protocol.Parameters { return nil }
		return f.makeHeader("x", 41, "h40")
	}, ErrInvalid, "epoch 0 is unknown"},
}

func TestValidityRules(t *testing.T) {
	for _, test := range ruleTests {
		t.Run(test.name, func(t *testing.T) {
			f := newRuleFixture(t)
			header := test.makeHeader(f)
			blockCount, tips := f.GetBlockCount(), joinNames(f.GetTips())
			_, err := f.Insert(header)
			if !errors.Is(err, test.expectedError) || (err != nil && !strings.Contains(err.Error(), test.expectedMessage)) {
				t.Fatalf("expected error %v with %q, actual %v", test.expectedError, test.expectedMessage, err)
			}
			if err != nil {
				assertEqual(t, "block count", blockCount, f.GetBlockCount())
				assertEqual(t, "tips", tips, joinNames(f.GetTips()))
			}
		})
	}
}

func TestHeavyBranchCannotReplaceAnchor(t *testing.T) {
	f := newFixture(t, makeConfig(makeParameters(3, 3, 10), 100))
	f.addBlock("B", 1, "A")
	f.addChain("s", "A", 1, 3)
	assertEqual(t, "order without anchor", "A s1 s2 s3 B x", joinNames(getOrder(f.addBlock("x", 4, "B", "s3"))))
	f.setAnchor(0, 1, "B")
	assertEqual(t, "order with anchor", "A B s1 s2 s3 y", joinNames(getOrder(f.addBlock("y", 4, "B", "s3"))))
}

func TestEquivocationsCountOnce(t *testing.T) {
	f := newFixture(t, makeConfig(makeParameters(10, 10, 10), 100))
	for _, name := range []string{"B", "C", "D"} {
		f.producerCount = 0
		f.addBlock(name, 1, "A")
	}
	f.addBlock("E", 1, "A")
	blues, reds := splitByColor(f.addBlock("x", 2, "B", "C", "D", "E"))
	assertEqual(t, "blues", "E B", joinNames(blues))
	assertEqual(t, "reds", "C D", joinNames(reds))
}

func TestSetFinalPrunesAndRemovesAbandonedTips(t *testing.T) {
	f := newRuleFixture(t)
	f.addBlock("fresh", 33, "h31")
	f.addChain("s", "h29", 30, 4)
	branch := f.addBlock("t", 35, "s33", "fresh")
	assertEqual(t, "selected parent", "s33", getName(branch.SelectedParent))
	f.SetFinal(f.getNamed("h40"))
	assertEqual(t, "branch is abandoned", true, f.IsAbandoned(branch))
	assertEqual(t, "old final block is abandoned", false, f.IsAbandoned(f.getNamed("h10")))
	assertEqual(t, "tips", "h40 fresh", joinNames(f.GetTips()))
	assertEqual(t, "pruned block", nil, f.getNamed("h9"))
	assertEqual(t, "selected parent at the boundary", nil, f.getNamed("h10").SelectedParent)
}

// TestColoringReachesThreeMergeDepths shows that the retention is not longer than necessary: with h40 final, the
// color of "member" depends on "oldest", 29 slots below h40.
func TestColoringReachesThreeMergeDepths(t *testing.T) {
	config := makeConfig(makeParameters(12, 3, 4), 10)
	original, restored := newFixture(t, config), newFixture(t, config)
	addBlock := func(name string, slot protocol.Slot, parents ...string) {
		header := original.makeHeader(name, slot, parents...)
		if record := original.insertHeader(header).AppendRecord(nil); slot >= config.GetRetentionSlot(40) {
			if _, err := restored.Restore(header, record); err != nil {
				t.Fatal(err)
			}
		}
	}
	addBlock("h10", 10, "A")
	addBlock("oldest", 11, "h10")
	addBlock("h15", 15, "h10")
	addBlock("h20", 20, "h15")
	addBlock("h21", 21, "h20", "oldest")
	addBlock("member", 22, "h20")
	addBlock("h30", 30, "h21")
	addBlock("h40", 40, "h30")
	restored.SetFinal(restored.getNamed("h40"))
	header := original.makeHeader("x", 41, "h30", "member")
	if !bytes.Equal(original.insertHeader(header).AppendRecord(nil), restored.insertHeader(header).AppendRecord(nil)) {
		t.Fatal("the record of x differs after Restore")
	}
}

func TestChainContinuesAfterLongGap(t *testing.T) {
	f := newRuleFixture(t)
	f.setAnchor(0, 1, "h40")
	f.SetFinal(f.getNamed("h40"))
	first := f.produceBlock("B", 1_000_000, f.getNamed("h40"), nil)
	f.addBlock("C", 1_000_000, "h40")
	second := f.produceBlock("D", 1_000_001, first, nil)
	f.SetFinal(first)
	assertEqual(t, "tips", "D", joinNames(f.GetTips()))
	assertEqual(t, "order", "B D E", joinNames(getOrder(f.produceBlock("E", 1_000_002, second, nil))))
}

func makeRecord(t testing.TB) []byte {
	f := newRuleFixture(t)
	return f.addBlock("x", 41, "h40", getName(f.addChain("s", "h38", 39, 1))).AppendRecord(nil)
}

func TestRestoreRejectsMalformedRecords(t *testing.T) {
	record, f := makeRecord(t), newRuleFixture(t)
	malformed := [][]byte{append(slices.Clone(record), 0), append([]byte{recordVersion + 1}, record[1:]...)}
	for size := range record {
		malformed = append(malformed, record[:size])
	}
	for _, data := range malformed {
		if _, err := f.Restore(f.makeHeader("x", 41), data); err == nil {
			t.Fatalf("Restore accepted record %x", data)
		}
	}
	assertEqual(t, "block count", 41, f.GetBlockCount())
}

func FuzzRestore(fuzz *testing.F) {
	fuzz.Add(makeRecord(fuzz))
	fuzz.Fuzz(func(t *testing.T, record []byte) {
		f := newRuleFixture(t)
		f.addChain("s", "h38", 39, 1)
		block, err := f.Restore(f.makeHeader("x", 41), record)
		if err != nil || block.SelectedParent == nil {
			return
		}
		// A shorter encoding means that Restore omitted unknown members.
		if actual := block.AppendRecord(nil); len(actual) >= len(record) && !bytes.Equal(record, actual) {
			t.Fatalf("record: expected %x, actual %x", record, actual)
		}
	})
}
