package archive

import (
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// injectErrors restarts node. Each operation for which isFailing holds then fails with EIO, while isEnabled is set.
func (c *testCluster) injectErrors(node *testNode, isEnabled *atomic.Bool, isFailing func(errorfs.Op) bool) {
	node.stop()
	c.startNode(node.Self, node, errorfs.Wrap(node.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isEnabled.Load() && isFailing(operation) {
			return &fs.PathError{Op: "open", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	})), false)
	waitForQuiescence()
}

func TestUnlistableDirectoryFailsTheFileListUntilItIsRepaired(t *testing.T) {
	for _, path := range []string{"/archive", "/archive/cores", "/archive/0000000000"} {
		for _, precedesStart := range []bool{false, true} {
			runClusterTest(t, false, 4, func(t *testing.T, c *testCluster) {
				node := c.nodes[7]
				waitForQuiescence()
				expected, err := node.ListFilePaths()
				require.NoError(t, err)
				require.Contains(t, expected, node.chunks.getChunkPath(Range{testSegmentEntryCount, uint64(len(c.entries))}))
				var isUnlistable atomic.Bool
				isUnlistable.Store(precedesStart)
				node.isCatchingUp.Store(true) // No download replaces a file.
				c.injectErrors(node, &isUnlistable, func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpList && operation.Path == path })
				isUnlistable.Store(true)
				_, err = node.ListFilePaths()
				require.ErrorIs(t, err, ErrUnreadable)
				require.ErrorContains(t, err, path)
				require.NotErrorIs(t, err, syscall.EIO, "that error would stop the node")
				isUnlistable.Store(false)
				actual, err := node.ListFilePaths()
				require.NoError(t, err)
				require.ElementsMatch(t, expected, actual)
			})
		}
	}
}

func TestUnreadableChunkIsOmittedOnlyIfItIsDiscarded(t *testing.T) {
	for _, canRename := range []bool{false, true} {
		runClusterTest(t, false, 4, func(t *testing.T, c *testCluster) {
			node := c.nodes[7]
			waitForQuiescence()
			path := node.chunks.getChunkPath(Range{testSegmentEntryCount, uint64(len(c.entries))})
			var isUnreadable atomic.Bool
			node.isCatchingUp.Store(true)
			c.injectErrors(node, &isUnreadable, func(operation errorfs.Op) bool {
				return operation.Path == path && (operation.Kind == errorfs.OpOpen || (operation.Kind == errorfs.OpRename && !canRename))
			})
			isUnreadable.Store(true)
			for range 2 {
				if err := node.HandleReadError(path, syscall.EIO); canRename {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, ErrUnreadable)
				}
				paths, err := node.ListFilePaths()
				require.NoError(t, err)
				require.Equal(t, !canRename, slices.Contains(paths, path))
			}
		})
	}
}
