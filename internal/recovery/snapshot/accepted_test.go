package snapshot

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// pruneToOldestSnapshot prunes all that the snapshots of signer allow.
func pruneToOldestSnapshot(t *testing.T, signer *testNode) {
	signer.Retention = time.Millisecond
	require.NoError(t, signer.PruneBeforeCommits(func() bool { return true }, func() error { return nil }))
}

func TestSnapshotOfOneSignerIsInstalledOnlyIfTheOperatorAcceptsIt(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	signers := cluster.startSigners(2)
	cluster.extendChain(20)
	newest, stuck := signers[3], signers[0]
	cluster.commitUpTo(newest, len(cluster.diffs))
	pruneToOldestSnapshot(t, newest)
	expected := newest.GetSnapshots()[1]
	stuck.requireJoinResult(t, nil)
	require.Contains(t, stuck.GetUnattestedWarning(), expected.Manifest.String())
	stuck.AcceptedManifest = protocol.Hash{1}
	stuck.requireJoinResult(t, nil)
	stuck.AcceptedManifest = expected.Manifest
	stuck.requireJoinResult(t, ErrRestart)
	require.Equal(t, expected.Height, cluster.restartNode(stuck).State.GetHead().Height)
}

// requireJoinResult requires the result expected of a node that has been stuck for a minute.
func (n *testNode) requireJoinResult(t *testing.T, expected error) {
	n.join.headHeight, n.join.advancedAt = n.State.GetHead().Height, time.Now().Add(-contestedPrunedTimeout)
	n.join.undecidedSince = time.Now()
	n.isUndecided.Store(true) // It asks every signer, instead of a random two.
	require.Equal(t, expected, n.joinIfBehind(t.Context()))
}

func TestSignersKeepWhatFollowsTheLastSnapshotOfAQuorum(t *testing.T) {
	t.Parallel()
	for _, attestedBlockCount := range []int{0, 5} {
		cluster := newTestCluster(t)
		signers := cluster.startSigners(attestedBlockCount)
		signer, attested := signers[0], signers[0].GetSnapshots()
		signer.Retention = time.Millisecond
		require.NoError(t, signer.collectAttestations(t.Context()))
		for range 5 { // Two signers take no later snapshot.
			cluster.extendChain(4)
			cluster.commitUpTo(signers[1], len(cluster.diffs))
			cluster.commitUpTo(signer, len(cluster.diffs))
			require.NoError(t, signer.collectAttestations(t.Context()))
			require.NoError(t, signer.pruneAttestedHistory(t.Context()))
			require.NoError(t, signer.State.WriteRequestedSavepoint())
		}
		require.LessOrEqual(t, signer.State.GetCoverage().BaseHeight, uint64(attestedBlockCount))
		require.Subset(t, signer.GetSnapshots(), attested)

		cluster.commitUpTo(signers[2], len(cluster.diffs))
		time.Sleep(offerLifetime)
		require.NoError(t, signer.collectAttestations(t.Context()))
		cluster.extendChain(4)
		cluster.commitUpTo(signer, len(cluster.diffs))
		for range 2 {
			require.NoError(t, signer.pruneAttestedHistory(t.Context()))
			require.NoError(t, signer.State.WriteRequestedSavepoint())
		}
		require.Greater(t, signer.State.GetCoverage().BaseHeight, uint64(attestedBlockCount))
	}
}

func TestNodeReplaysFewEntriesInManyBlocks(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	signers := cluster.startSigners(22)
	joiner := cluster.startNode(testJoiner, vfs.NewMem())
	joiner.MaxReplayEntryCount = signers[0].State.GetHead().Checkpoint.LedgerSize
	require.NoError(t, joiner.joinIfBehind(t.Context()))
	require.Empty(t, joiner.GetActivity())
}
