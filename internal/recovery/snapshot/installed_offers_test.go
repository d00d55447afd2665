package snapshot

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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

// The node collects no offers while its head is old, so those of the download must prove a backup from its catch-up.
func TestOffersOfTheDownloadProveABackupFromTheCatchUp(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	signers := cluster.startSigners(22)
	subscriber := cluster.startNode(testJoiner, vfs.NewMem())
	requireDownload(t, subscriber)
	subscriber = cluster.restartNode(subscriber)
	installedHeight := subscriber.State.GetHead().Height
	cluster.commitUpTo(subscriber, int(installedHeight)+1)
	for member, signer := range signers {
		signer.stop()
		signers[member] = cluster.startNode(signer.Self, vfs.NewMem())
		cluster.commitUpTo(signers[member], 2)
		signers[member].join.isJoining = false
	}
	require.Equal(t, ErrRestart, signers[0].joinAfterTimeout(t, 30))
	require.Equal(t, installedHeight, cluster.restartNode(signers[0]).State.GetHead().Height)
}
