package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// countGapsAfterSlowBackfill returns the gaps that remain if each page of the only holder takes transferTime.
func countGapsAfterSlowBackfill(t *testing.T, transferTime time.Duration) (gapCount int) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t)
		time.Sleep(time.Until(cluster.fixture.Genesis.StartTime.Add(time.Hour))) // The simulated clock starts before genesis.
		signers, joiner := cluster.startSigners(22), cluster.startNode(testJoiner, vfs.NewMem())
		requireDownload(t, joiner)
		joiner = cluster.restartNode(joiner)
		cluster.commitUpTo(joiner, len(cluster.diffs))
		require.NotZero(t, joiner.State.CountGaps())
		runBackfill(t, []*testNode{joiner, signers[0]}, func(*statestore.ProvenPage) { time.Sleep(transferTime) })
		gapCount = joiner.State.CountGaps()
	})
	return gapCount
}

// A page of 2 MiB takes 10 s at 210 KB/s, and 20 s at 105 KB/s.
func TestBackfillStillStallsOnASlowPath(t *testing.T) {
	t.Parallel()
	require.Zero(t, countGapsAfterSlowBackfill(t, 10*time.Second))
	testtier.RequireKnownIssue(t, "backfill-page-times-out-on-slow-path", countGapsAfterSlowBackfill(t, 20*time.Second) > 0)
}
