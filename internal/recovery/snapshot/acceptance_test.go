package snapshot

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// commitOperations adds a block with a recent anchor, and returns its submitted entries.
func (c *testCluster) commitOperations(operations ...protocol.Operation) []ledger.Entry {
	var batches []*protocol.Batch
	for _, operation := range operations {
		batches = append(batches, c.chain.SignBatch(operation))
	}
	c.chain.AnchorSlot = c.chain.State.GetHead().Checkpoint.Slot
	diff := c.chain.CommitBlock(testBlockSlots, batches...)
	c.diffs = append(c.diffs, diff)
	return slices.Collect(diff.GetEntries())[len(diff.Timeouts):]
}

// newAcceptingCluster returns a cluster with one reserved transfer to testJoiner per block. Every second one
// is accepted, the last is open, and the others time out.
func newAcceptingCluster(t *testing.T) (cluster *testCluster, reserved []ledger.Entry) {
	cluster = newTestCluster(t)
	cluster.fixture.Genesis.Configuration.ProtocolVersion = protocol.Version2
	cluster.chain = chaintest.NewChain(t, cluster.fixture)
	cluster.commitOperations(protocoltest.NewPolicy(1000, testJoiner, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 45}))
	for number := range uint64(21) {
		operations := []protocol.Operation{protocoltest.NewTransfer(number, 1, testJoiner, 10, 0)}
		if number%2 == 1 {
			previous := reserved[number-1]
			operations = append(operations, protocoltest.NewLinked(number, protocol.KindAcceptance, protocol.NewOriginal(previous.Operation, previous.Position), nil))
		}
		reserved = append(reserved, cluster.commitOperations(operations...)[0])
	}
	return cluster, reserved
}

func listDecisions(t *testing.T, node *testNode, reserved []ledger.Entry) (positions []uint64) {
	t.Helper()
	for _, entry := range reserved {
		state, err := node.State.FindDecision(entry.Operation, entry.Position)
		require.NoError(t, err)
		if state.Decision != nil {
			positions = append(positions, state.Decision.Position)
		}
	}
	return positions
}

func (c *testCluster) requireRecords(node *testNode) {
	c.t.Helper()
	requireEqual(c.t, "records", slices.Collect(c.chain.State.GetHead().Records.IterateFrames(math.MaxInt)), slices.Collect(node.State.GetHead().Records.IterateFrames(math.MaxInt)))
}

func TestReservationsAndReturnsSurviveJoinPruningAndRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, reserved := newAcceptingCluster(t)
		time.Sleep(time.Until(cluster.fixture.Genesis.StartTime.Add(time.Hour))) // The simulated clock starts before genesis.
		signers, creditor := cluster.startSigners(0), cluster.startNode(testJoiner, vfs.NewMem())
		for _, signer := range signers {
			cluster.commitUpTo(signer, len(cluster.diffs))
		}
		cluster.commitUpTo(creditor, 4)
		requireDownload(t, creditor)
		creditor = cluster.restartNode(creditor)
		cluster.commitUpTo(creditor, len(cluster.diffs))
		cluster.requireRecords(creditor)
		runBackfill(t, append([]*testNode{creditor}, signers...), func(*statestore.ProvenPage) {})

		// Each pruning step has only other members' entries, after those with the last timeouts.
		for number := range uint64(50) {
			cluster.commitOperations(protocoltest.NewTransfer(number, 2, 3, 1, 0), protocoltest.NewTransfer(number, 3, 2, 1, 0), protocoltest.NewTransfer(number, 0, 2, 1, 0))
			cluster.commitUpTo(creditor, len(cluster.diffs))
			time.Sleep(time.Minute) // The savepoint that Prune requested completes.
			_, err := creditor.State.Prune(creditor.State.GetHead().Checkpoint.Slot-12*testBlockSlots, func() error { return nil })
			require.NoError(t, err)
		}
		creditor = cluster.restartNode(creditor)
		cluster.requireRecords(creditor)
		requireEqual(t, "position 128 is pruned", true, creditor.State.GetCoverage().FirstPosition > 128)
		cluster.commitUpTo(signers[0], len(cluster.diffs))
		decisions := listDecisions(t, signers[0], reserved)
		requireEqual(t, "decision count", len(reserved), len(decisions))
		requireEqual(t, "decisions", decisions, listDecisions(t, creditor, reserved))

		for index := 0; index < len(reserved)-1; index += 2 {
			acceptance, err := creditor.State.ReadOwnEntry(decisions[index])
			require.NoError(t, err)
			proof, err := creditor.State.ProveInHead(acceptance)
			require.NoError(t, err)
			original := protocol.NewOriginal(reserved[index].Operation, reserved[index].Position)
			entries := cluster.commitOperations(protocoltest.NewLinked(uint64(100+index), protocol.KindReturn, original, proof),
				protocoltest.NewLinked(uint64(101+index), protocol.KindReturn, original, proof))
			requireEqual(t, "outcomes", []protocol.Outcome{protocol.OutcomeApplied, protocol.OutcomeReturnExceedsOriginal}, []protocol.Outcome{entries[0].Outcome, entries[1].Outcome})
			cluster.commitUpTo(creditor, len(cluster.diffs))

			// A receipt proves the transfer in the checkpoint of its archived decision.
			archived, err := creditor.State.ProveEntry(decisions[index])
			require.NoError(t, err)
			_, err = creditor.State.ProveHeldEntry(original.Position, archived.Certificate.Checkpoint.LedgerSize)
			require.NoError(t, err)
		}
	})
}

func TestLostDecisionIndexIsRebuilt(t *testing.T) {
	cluster, reserved := newAcceptingCluster(t)
	node := cluster.startNode(0, vfs.NewMem())
	cluster.commitUpTo(node, len(cluster.diffs))
	expected := listDecisions(t, node, reserved)
	// The start without a savepoint writes one at the head, so the next start replays nothing by itself.
	for _, path := range []string{"/state/savepoint", "/state/decisions"} {
		node.stop()
		require.NoError(t, node.fs.RemoveAll(path))
		node = cluster.startNode(0, node.fs)
		cluster.requireRecords(node)
		requireEqual(t, "decisions", expected, listDecisions(t, node, reserved))
	}
}
