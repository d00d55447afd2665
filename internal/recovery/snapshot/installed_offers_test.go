package snapshot

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// No blocks lead to the backup of such a node, so only the stored offers prove it after a loss of every disk.
func TestSubscriberThatStartedFromASnapshotStoresOffersWithoutARetentionPeriod(t *testing.T) {
	t.Parallel()
	for _, isInstalled := range []bool{false, true} {
		cluster := newTestCluster(t)
		cluster.startSigners(22)
		subscriber := cluster.startNode(testJoiner, vfs.NewMem())
		if isInstalled {
			requireDownload(t, subscriber)
			subscriber = cluster.restartNode(subscriber)
		}
		cluster.commitUpTo(subscriber, len(cluster.diffs))
		require.Zero(t, subscriber.Retention)
		subscriber.GetTime = func() time.Time { return subscriber.Network.GetSlotTime(subscriber.State.GetHead().Checkpoint.Slot) }
		require.NoError(t, subscriber.collectAttestationsIfDue(t.Context()))
		require.Equal(t, isInstalled, len(decodeSignerOffers(subscriber.Directory.readAttestations())) == testSignerCount)
	}
}

// restoreSignersBelowCatchUp returns a subscriber that has committed blockCount blocks after an installed snapshot, and a signer of
// a committee that has since returned to an earlier height.
func restoreSignersBelowCatchUp(t *testing.T, blockCount int) (_ *testCluster, stuck, subscriber *testNode) {
	cluster := newTestCluster(t)
	signers := cluster.startSigners(22)
	subscriber = cluster.startNode(testJoiner, vfs.NewMem())
	requireDownload(t, subscriber)
	subscriber = cluster.restartNode(subscriber)
	cluster.extendChain(blockCount)
	for _, signer := range signers {
		cluster.commitUpTo(signer, len(cluster.diffs))
	}
	cluster.commitUpTo(subscriber, int(subscriber.State.GetHead().Height)+blockCount)
	require.NoError(t, subscriber.collectAttestationsIfDue(t.Context()))
	for member, signer := range signers {
		signer.stop()
		signers[member] = cluster.startNode(signer.Self, vfs.NewMem())
		cluster.commitUpTo(signers[member], 2)
		signers[member].join.isJoining = false
	}
	return cluster, signers[0], subscriber
}

// The node collects no offers while its head is old, so those of the download must prove a backup from its catch-up.
func TestOffersOfTheDownloadProveABackupFromTheCatchUp(t *testing.T) {
	t.Parallel()
	cluster, stuck, subscriber := restoreSignersBelowCatchUp(t, 1)
	require.Equal(t, ErrRestart, stuck.joinAfterTimeout(t, 30))
	require.Equal(t, subscriber.State.GetCoverage().BaseHeight, cluster.restartNode(stuck).State.GetHead().Height)
}

func TestBackupFromALongCatchUpStillLacksAttestations(t *testing.T) {
	t.Parallel()
	_, stuck, subscriber := restoreSignersBelowCatchUp(t, 8)
	require.Greater(t, subscriber.GetSnapshots()[0].Height, subscriber.State.GetCoverage().BaseHeight) // Two own snapshots have replaced the installed one.
	err := stuck.joinAfterTimeout(t, 2)
	testtier.RequireKnownIssue(t, "catch-up-backup-stalls-recovery", err == nil)
}
