package archive

import (
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFilePathsOmitAnUnlistableSegment(t *testing.T) {
	runClusterTest(t, false, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[7]
		waitForQuiescence()
		var isUnlistable atomic.Bool
		damagedPath := node.chunks.getSegmentPath(0)
		node.stop()
		c.startNode(node.Self, node, errorfs.Wrap(node.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpList && operation.Path == damagedPath && isUnlistable.Load() {
				return &fs.PathError{Op: "open", Path: damagedPath, Err: syscall.EIO}
			}
			return nil
		})), false)
		waitForQuiescence()
		isUnlistable.Store(true)
		paths, err := node.ListFilePaths()
		require.NoError(t, err)
		require.Contains(t, paths, node.chunks.getChunkPath(Range{testSegmentEntryCount, uint64(len(c.entries))}))
	})
}
