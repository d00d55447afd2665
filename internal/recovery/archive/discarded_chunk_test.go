package archive

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestPageOfAChunkThatIsDiscardedAfterItsReadIsNotServed(t *testing.T) {
	const blockCount, position = 12, testSegmentEntryCount
	var abandoned *vfs.MemFS
	runClusterTest(t, false, 1, func(_ *testing.T, c *testCluster) {
		c.commitBlock(c.chain.SignBatch(protocoltest.NewTransfer(1<<20, 0, 1, 999, 0)))
		c.commitBlocks(blockCount - 2)
		waitForQuiescence()
		c.nodes[7].stop()
		abandoned = c.nodes[7].memory
	})
	runClusterTest(t, false, blockCount, func(t *testing.T, c *testCluster) {
		node := c.nodes[7]
		waitForQuiescence()
		c.pruneAll()
		node.isCatchingUp.Store(true) // It fetches no Merkle nodes, so the chunk stays unverified.
		c.copyAbandonedArchive(node, abandoned)
		require.True(t, node.isUnverified(position))

		// The chunk is discarded between the read and its check, while no peer supplies a proven page.
		discardChunk := sync.OnceFunc(func() {
			require.NoError(t, node.chunks.removeSegment(getSegmentRange(c.fixture.Genesis.Timing, position), func(Ranges) bool { return true }))
		})
		c.rewriters.Store(node.Self, func(sent body) body {
			if _, isPageRequest := sent.(pageRequest); isPageRequest {
				discardChunk()
				return nil
			}
			return sent
		})
		entries, _ := node.FetchEntries(t.Context(), position, position+1)
		require.Empty(t, entries)
		require.False(t, node.isUnverified(position))

		c.rewriters.Clear()
		node.isCatchingUp.Store(false)
		waitForQuiescence()
		c.requireExport(node)
	})
}
