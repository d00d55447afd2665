package snapshot

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestNodeThatKeepsAllHistoryWaitsForTheOnlyMemberThatHasIt(t *testing.T) {
	cluster := newTestCluster(t)
	signers, node := cluster.startSigners(6), cluster.startNode(testJoiner, vfs.NewMem())
	cluster.commitUpTo(node, 3)
	cluster.commitAndPrune(signers[1:], 24)
	cluster.commitUpTo(signers[0], len(cluster.diffs))
	node.isUndecided.Store(true) // Every signer is asked.
	node.join = joinState{headHeight: 3, advancedAt: time.Now().Add(-2 * contestedPrunedTimeout), undecidedSince: time.Now()}
	require.NoError(t, node.joinIfBehind(t.Context()))
	// A claim that brings no progress does not stop the node forever.
	node.join.advancedAt = time.Now().Add(-claimedHistoryTimeout)
	requireDownload(t, node)
}
