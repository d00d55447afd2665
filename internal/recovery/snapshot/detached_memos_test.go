package snapshot

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const memoBlockCount = 22

func getTestEnvelope(id protocol.OperationID) []byte { return bytes.Repeat(id[:], 6) }

// newMemoCluster returns a chain whose batches pay the joiner and member 2. Every other batch waits in the sequence buffer for one block.
func newMemoCluster(t *testing.T) *testCluster {
	c := newTestClusterFrom(t, protocoltest.NewFixture(testSignerCount+1, testSignerCount, testSignerCount))
	for number := range uint64(memoBlockCount) {
		transfers := []protocol.Operation{protocoltest.NewTransfer(2*number, 1, testJoiner, 1, 0), protocoltest.NewTransfer(2*number+1, 1, 2, 1, 0)}
		for index := range transfers {
			transfers[index].Memo = getTestEnvelope(transfers[index].ID)
			transfers[index].MarkDetachable()
		}
		sequence := protocol.Sequence{ID: protocol.SequenceID{byte(number / 2)}, Index: uint32(1 - number%2)}
		c.diffs = append(c.diffs, c.chain.CommitBlock(testBlockSlots, c.chain.SignInSequence(protocoltest.GetSigner(1, "payment"), sequence, transfers...)))
	}
	return c
}

func requireOwnEnvelopes(t *testing.T, state *statestore.Store) {
	entries, err := state.ReadMemberEntries(0, 2*memoBlockCount)
	require.NoError(t, err)
	require.Len(t, entries, memoBlockCount)
	for _, entry := range entries {
		require.Equal(t, getTestEnvelope(entry.Operation.ID), entry.Operation.Memo)
	}
}

func TestBackfillTakesOnlyPagesWithTheMembersEnvelopes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMemoCluster(t)
		time.Sleep(time.Until(cluster.fixture.Genesis.StartTime.Add(time.Hour)))
		signers, joiner := cluster.startSigners(0), cluster.startNode(testJoiner, vfs.NewMem())
		requireDownload(t, joiner)
		joiner = cluster.restartNode(joiner)
		cluster.commitUpTo(joiner, len(cluster.diffs))
		ownCount, foreignCount := 0, 0
		removeEnvelopes := func(page *statestore.ProvenPage) {
			for index, entry := range page.Entries {
				if entry.Operation.IsParty(testJoiner) {
					ownCount++
					page.Entries[index].Operation = new(*entry.Operation)
					page.Entries[index].Operation.DetachMemo()
				} else if !entry.Operation.LacksEnvelope() {
					foreignCount++
				}
			}
		}
		runBackfill(t, []*testNode{joiner, signers[0]}, removeEnvelopes)
		require.NotEmpty(t, joiner.State.GetCoverage().Gaps)
		require.Positive(t, ownCount)
		require.Zero(t, foreignCount)
		runBackfill(t, []*testNode{joiner, signers[0], signers[1]}, removeEnvelopes)
		requireOwnEnvelopes(t, joiner.State)
	})
}

func TestFilteredStoreKeepsItsEnvelopesAcrossRestartsAndPassesARestore(t *testing.T) {
	cluster, fs := newMemoCluster(t), vfs.NewMem()
	blocks := ledgertest.FilteredBlocks{ReadWholeBlock: cluster.startSigners(0)[0].Blocks.ReadBlock, Member: testJoiner}
	config := cluster.newStateConfig(testJoiner, fs, nil)
	config.Blocks, config.CapturesSnapshots = blocks, false
	commitAfterRestart := func(whole *ledger.Diff) error {
		state, err := statestore.Open(config)
		require.NoError(t, err)
		defer state.Close()
		diff, err := ledger.NewExecutor(config.Network, state, state.GetHead().Summary).
			Execute(whole.Parent, []*protocol.Block{ledgertest.FilterBlock(whole.Blocks[0], testJoiner)})
		require.NoError(t, err)
		return state.Commit([]*ledger.Diff{diff}, cluster.signCertificate(whole))
	}
	for _, diff := range cluster.diffs {
		require.NoError(t, commitAfterRestart(diff))
	}
	require.NoError(t, Directory{fs, "/snapshots"}.VerifyRestoredState(t.Context(), config, func(state *statestore.Store) error {
		requireOwnEnvelopes(t, state)
		return nil
	}))
}
