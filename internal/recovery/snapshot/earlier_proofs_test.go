package snapshot

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBackfillCompletesTheAuditPathsOfTheEntriesBeforeTheGap(t *testing.T) {
	for name, gapOwnCount := range map[string]int{"no own entry in the gap": 0, "own entries in the gap": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newVersion4Cluster(t)
				cluster.addPayments(3, 2, 9)
				cluster.addPayments(2, 0, 9)
				returning := cluster.startNode(testJoiner, vfs.NewMem())
				cluster.commitUpTo(returning, len(cluster.diffs))
				earlier, err := returning.State.ReadMemberEntries(0, 100)
				require.NoError(t, err)
				require.Len(t, earlier, 6)
				cluster.addPayments(10, 0, 30)
				cluster.addPayments(agedBlockCount, gapOwnCount, 30)
				signers := cluster.startSigners(0)
				requireDownload(t, returning)
				returning = cluster.restartNode(returning)
				cluster.commitUpTo(returning, len(cluster.diffs))
				require.Equal(t, 1, returning.State.CountGaps())

				new(recovery).run(t, returning, signers...)
				require.Zero(t, returning.State.CountGaps())
				for _, entry := range earlier { // The member's other node and each counterparty need these proofs for their own backfills.
					_, err := returning.State.ProveInHead(entry)
					require.NoError(t, err, "position %d", entry.Position)
				}
			})
		})
	}
}
