package snapshot

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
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

func TestSlowReplayOfPrunedHistoryEndsInASnapshot(t *testing.T) {
	for name, test := range map[string]struct {
		retention, elapsedTime, replayedTime time.Duration
		isPruned, expectsDownload            bool
	}{
		"slower than the ledger":         {time.Hour, contestedPrunedTimeout, 0, true, true},
		"barely faster than the ledger":  {time.Hour, contestedPrunedTimeout, contestedPrunedTimeout * 3 / 2, true, true},
		"fast":                           {time.Hour, contestedPrunedTimeout, 10 * contestedPrunedTimeout, true, false},
		"the signers have that history":  {time.Hour, contestedPrunedTimeout, 0, false, false},
		"keeps all history":              {0, contestedPrunedTimeout, 0, true, false},
		"keeps all history, long enough": {0, claimedHistoryTimeout, 0, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			signers, node := cluster.startSigners(6), cluster.startNode(testJoiner, vfs.NewMem())
			if cluster.commitUpTo(node, 2); test.isPruned {
				cluster.commitAndPrune(signers[1:], 24)
			} else {
				cluster.extendChain(24)
			}
			for _, signer := range signers {
				cluster.commitUpTo(signer, len(cluster.diffs))
			}
			node.Retention = test.retention
			node.isUndecided.Store(true) // Every signer is asked.
			headTime := node.Network.GetSlotTime(node.State.GetHead().Checkpoint.Slot)
			node.join = joinState{headHeight: 2, undecidedSince: time.Now(), slowSince: time.Now().Add(-test.elapsedTime), slowHeadTime: headTime.Add(-test.replayedTime)}
			cluster.commitUpTo(node, 3)
			if err := node.joinIfBehind(t.Context()); test.expectsDownload {
				require.ErrorIs(t, err, ErrRestart)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestNodeTakesASnapshotIfNobodyServesTheHistoryThatTheSignersClaim(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startSigners(24)
	node := cluster.startNode(testJoiner, vfs.NewMem())
	cluster.commitUpTo(node, 3)
	node.isUndecided.Store(false)
	// The time without progress may have been a partition, so only that since the signers' offers counts.
	node.join = joinState{headHeight: 3, advancedAt: time.Now().Add(-claimedHistoryTimeout)}
	require.NoError(t, node.joinIfBehind(t.Context()))
	require.NotZero(t, node.join.outrunAt)
	node.join.outrunAt = node.join.outrunAt.Add(-contestedPrunedTimeout)
	require.ErrorIs(t, node.joinIfBehind(t.Context()), ErrRestart)
}

func TestNodeThatKeepsAllHistoryDoesNotWaitForASubscriber(t *testing.T) {
	cluster := newTestClusterFrom(t, protocoltest.NewFixture(testSignerCount+2, testSignerCount, testSignerCount))
	signers, node, subscriber := cluster.startSigners(6), cluster.startNode(testJoiner, vfs.NewMem()), cluster.startNode(testJoiner+1, vfs.NewMem())
	cluster.commitUpTo(node, 3)
	cluster.commitAndPrune(signers, 24)
	cluster.commitUpTo(subscriber, len(cluster.diffs))
	node.join = joinState{headHeight: 3, advancedAt: time.Now().Add(-prunedTimeout)}
	require.ErrorIs(t, node.joinIfBehind(t.Context()), ErrRestart)
}

func TestNodeLearnsLaterEpochsFromOtherPeersIfNoKnownSignerResponds(t *testing.T) {
	t.Parallel()
	cluster := newTestClusterFrom(t, protocoltest.NewFixture(testSignerCount+2, testSignerCount, testSignerCount))
	cluster.extendChain(12)
	node, subscriber := cluster.startNode(testJoiner, vfs.NewMem()), cluster.startNode(testJoiner+1, vfs.NewMem())
	cluster.commitUpTo(node, 3)
	cluster.commitUpTo(subscriber, len(cluster.diffs))
	node.isUndecided.Store(false)
	node.join = joinState{headHeight: 3, advancedAt: time.Now().Add(-prunedTimeout)}
	require.NoError(t, node.joinIfBehind(t.Context()))
	require.EqualValues(t, 1, node.Network.GetPeerEpoch().Number)
}
