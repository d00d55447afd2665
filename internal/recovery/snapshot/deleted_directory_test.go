package snapshot

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
)

func TestSnapshotsAndPruningContinueAfterTheirDirectoryIsDeleted(t *testing.T) {
	cluster := newTestCluster(t)
	node := cluster.startSigners(14)[0]
	previous := node.GetSnapshots()
	require.NoError(t, node.fs.RemoveAll(node.Directory.Path))
	cluster.commitAndPrune([]*testNode{node}, 16)
	latest := node.GetSnapshots()[len(node.GetSnapshots())-1]
	require.Greater(t, latest.Height, previous[len(previous)-1].Height)
	content, err := node.Directory.readManifest(latest)
	require.NoError(t, err)
	for _, hash := range content.listChunks() {
		require.True(t, node.Directory.hasChunk(hash))
	}
}

func TestFailedSnapshotIsAPruningError(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.extendChain(6)
	node := cluster.startNode(testJoiner, vfs.NewMem())
	node.Retention, node.Directory.FS = GetMinRetention(node.Network.Timing), errorfs.Wrap(node.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			return syscall.EACCES
		}
		return nil
	}))
	for _, diff := range cluster.diffs {
		node.Blocks.AddBlock(diff.Blocks[0])
		require.NoError(t, errors.Join(node.Blocks.Flush(), node.State.Commit([]*ledger.Diff{diff}, cluster.signCertificate(diff))))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = node.Run(ctx) }) // It returns only errors that the test does not cause.
	require.Eventually(t, func() bool { return errors.Is(node.GetPruningError(), syscall.EACCES) }, time.Minute, 5*time.Millisecond)
}
