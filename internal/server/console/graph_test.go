package console

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

type testDAG struct {
	*dag.DAG
	genesis *dag.Block
	t       testing.TB
}

func newTestDAG(t testing.TB, k int) testDAG {
	genesis := protocoltest.NewFixture(50, 50, 50).Genesis
	genesis.Configuration.Parameters.K = k
	network := protocol.NewNetwork(genesis)
	blocks := dag.New(consensus.NewDAGConfig(network))
	return testDAG{blocks, blocks.GetBlock(network.GenesisHash), t}
}

func (d testDAG) addBlock(slot protocol.Slot, producer protocol.MemberIndex, parents ...*dag.Block) *dag.Block {
	header := &protocol.Header{Hash: protocol.Hash{byte(slot), byte(producer)}, Slot: slot, Producer: producer, Anchor: d.genesis.Anchor}
	for _, parent := range parents {
		header.Parents = append(header.Parents, parent.Hash)
	}
	block, err := d.Insert(header)
	if err != nil {
		d.t.Fatal(err)
	}
	return block
}

func TestGraphHasRolesFinalityAndParents(t *testing.T) {
	blocks := newTestDAG(t, 1)
	first := blocks.addBlock(1, 0, blocks.genesis)
	final := blocks.addBlock(3, 0, first, blocks.addBlock(2, 0, blocks.genesis))
	third := blocks.addBlock(4, 0, final)
	best := blocks.addBlock(6, 0, third, blocks.addBlock(5, 0, blocks.genesis))
	blocks.addBlock(8, 0, blocks.addBlock(7, 0, first))

	type description struct {
		role               Role
		isFinal            bool
		parentCount        int
		selectedParentSlot protocol.Slot
	}
	graph, actual := BuildGraph(final, best, blocks.GetTips(), 100), map[protocol.Slot]description{}
	for _, block := range graph {
		described := description{role: block.Role, isFinal: block.IsFinal, parentCount: len(block.Parents)}
		if block.SelectedParent >= 0 {
			described.selectedParentSlot = graph[block.SelectedParent].Slot
		}
		actual[block.Slot] = described
	}
	expected := map[protocol.Slot]description{
		1: {RoleChain, true, 0, 0}, 2: {RoleBlue, true, 0, 0}, 3: {RoleChain, true, 2, 1}, 4: {RoleChain, false, 1, 3},
		5: {RoleRed, false, 0, 0}, 6: {RoleChain, false, 2, 4}, 7: {RoleUnmerged, false, 1, 1}, 8: {RoleUnmerged, false, 1, 7},
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("actual %v, expected %v", actual, expected)
	}
	if actualCount := len(BuildGraph(final, best, blocks.GetTips(), 3)); actualCount != 4 {
		t.Fatalf("%d blocks in slots 5 to 8, expected 4", actualCount)
	}
}

// newWideDAG has 60 slots of width blocks, each of which cites the whole previous slot.
func newWideDAG(t testing.TB, width int) (blocks testDAG, tips []*dag.Block) {
	blocks = newTestDAG(t, 64)
	for slot := range protocol.Slot(60) {
		parents := blocks.GetTips()
		for producer := range protocol.MemberIndex(width) {
			blocks.addBlock(slot+1, producer, parents...)
		}
	}
	return blocks, blocks.GetTips()
}

func TestGraphOfAWideDAGIsBounded(t *testing.T) {
	blocks, tips := newWideDAG(t, 30)
	if actual := len(BuildGraph(blocks.genesis, tips[0], tips, 60)); actual != maxBlockCount {
		t.Fatalf("%d blocks, expected %d", actual, maxBlockCount)
	}
}

func TestMonitorKeepsRecentCommitsAndReadsTheDAGOnlyOnRequest(t *testing.T) {
	network, readCount := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis), 0
	monitor := NewMonitor(network, func(context.Context, protocol.Slot) ([]GraphBlock, error) {
		readCount++
		return nil, nil
	})
	diffs := []*ledger.Diff{{Summary: &ledger.Summary{Checkpoint: protocol.Checkpoint{Slot: 20}}, Blocks: []*protocol.Block{
		{Header: &protocol.Header{Slot: 1}}, {Header: &protocol.Header{Slot: 15, OperationCount: 1}},
	}}}
	const commitCount = maxCheckpointCount + 10
	allocationCount := testing.AllocsPerRun(commitCount-1, func() { // It adds one warm-up run.
		diffs[0].Checkpoint.LedgerSize++
		monitor.RecordCommit(network.GetSlotTime(15).Add(time.Second), diffs)
	})
	if allocationCount != 0 || readCount != 0 {
		t.Fatalf("%v allocations per commit and %d reads of the DAG without a viewer", allocationCount, readCount)
	}
	snapshot, err := monitor.GetSnapshot(t.Context())
	if err != nil || readCount != 1 || len(snapshot.Commits) != maxCheckpointCount {
		t.Fatalf("snapshot %+v and error %v after %d reads", snapshot, err, readCount)
	}
	for index, commit := range snapshot.Commits {
		if commit.LedgerSize != uint64(11+index) || commit.LatencyMs != 1000 {
			t.Fatalf("commit %d is %+v, expected ledger size %d and 1000 ms", index, commit, 11+index)
		}
	}
}

func BenchmarkBuildGraph(b *testing.B) {
	for name, width := range map[string]int{"2 per slot": 2, "30 per slot": 30} {
		blocks, tips := newWideDAG(b, width)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				BuildGraph(blocks.genesis, tips[0], tips, 60)
			}
		})
	}
}
