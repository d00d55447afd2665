package archive

import (
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// injectOpenError restarts node. Opening its first chunk then fails with cause, until a download replaces the file or isRepaired is set.
func (c *testCluster) injectOpenError(node *testNode, cause syscall.Errno) (isRepaired *atomic.Bool) {
	files, err := node.chunks.listFiles(0, "")
	require.NoError(c.t, err)
	path, segmentPath, isRepaired := node.chunks.getChunkPath(files[0]), node.chunks.getSegmentPath(0), new(atomic.Bool)
	node.stop()
	c.startNode(node.Self, node, errorfs.Wrap(node.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, segmentPath) {
			isRepaired.Store(true)
		} else if operation.Kind == errorfs.OpOpen && operation.Path == path && !isRepaired.Load() {
			return &fs.PathError{Op: "open", Path: path, Err: cause}
		}
		return nil
	})), false)
	return isRepaired
}

func TestChunkIsFetchedAgainAfterAnyErrorOfItsFile(t *testing.T) {
	for _, cause := range []syscall.Errno{syscall.ESTALE, syscall.ELOOP, syscall.EISDIR, syscall.EBADMSG} {
		t.Run(cause.Error(), func(t *testing.T) {
			runClusterTest(t, false, 4, func(_ *testing.T, c *testCluster) {
				waitForQuiescence()
				c.pruneAll()
				node := c.nodes[7]
				c.injectOpenError(node, cause)
				c.requireExport(node)
				waitForQuiescence()
				c.requireWholeEntries(node, c.getLedgerRange())
			})
		})
	}
}

func TestLackOfDescriptorsDiscardsNoChunk(t *testing.T) {
	runClusterTest(t, false, 4, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		c.pruneAll()
		node := c.nodes[7]
		isRepaired := c.injectOpenError(node, syscall.EMFILE)
		waitForQuiescence()
		_, err := node.FetchEntries(t.Context(), 0, 1)
		require.ErrorIs(t, err, syscall.EMFILE)
		isRepaired.Store(true)
		require.Zero(t, node.chunks.damagedCount.Load())
		c.requireWholeEntries(node, c.getLedgerRange())
	})
}

func TestLaggingHoldersServeAPrunedPageThatEndsAtTheHead(t *testing.T) {
	runClusterTest(t, true, 1, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		keepers := ListKeepers(c.fixture.Genesis, c.nodes[0].Network.GetCurrentEpoch(), 0)
		node := c.nodes[slices.IndexFunc(c.nodes[:], func(node *testNode) bool { return !slices.Contains(keepers, node.Self) })]
		require.NoError(t, c.pruneNode(node))
		c.commitDiff(node, c.chain.CommitBlock(1, c.chain.SignBatch(protocoltest.NewTransfer(1<<20, 0, 1, 1, 0))))
		entries, err := node.FetchEntries(t.Context(), 0, node.getLedgerSize())
		require.NoError(t, err)
		require.Equal(t, encodeEntries(c.entries, ledger.AppendEntryCore), encodeEntries(entries, ledger.AppendEntryCore))
	})
}
