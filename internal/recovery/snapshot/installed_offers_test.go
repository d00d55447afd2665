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

// Signers that are restored from older backups learn of a later state only from a certificate or from stored offers.
func TestInstalledSnapshotStillLacksAProofUntilTheNextCommit(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startSigners(22)
	subscriber := cluster.startNode(testJoiner, vfs.NewMem())
	requireDownload(t, subscriber)
	subscriber = cluster.restartNode(subscriber)
	head := subscriber.State.GetHead()
	require.NotZero(t, head.Checkpoint.LedgerSize)
	testtier.RequireKnownIssue(t, "installed-snapshot-backup-is-forked", head.Certificate == nil && len(subscriber.Directory.readAttestations()) == 0)
}
