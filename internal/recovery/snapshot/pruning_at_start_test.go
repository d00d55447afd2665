package snapshot

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestStartPrunesBeyondTheLastSavepoint(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.extendChain(30)
	node := cluster.startNode(0, vfs.NewMem())
	cluster.commitUpTo(node, len(cluster.diffs))
	node = cluster.restartNode(node)
	node.Retention = GetMinRetention(node.Network.Timing)
	require.NoError(t, node.PruneBeforeCommits(func() bool { return true }, t.Context().Err))
	baseHeight := node.State.GetCoverage().BaseHeight
	require.NotZero(t, baseHeight)
	state := cluster.restartNode(node).State
	require.Equal(t, []uint64{baseHeight, 30}, []uint64{state.GetCoverage().BaseHeight, state.GetHead().Height})
}
