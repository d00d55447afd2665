package archive

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrunedNodeProvesConsistencyFromTheArchive(t *testing.T) {
	runClusterTest(t, true, 12, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		complete := c.nodes[0]
		for _, node := range c.nodes[1:] {
			require.NoError(t, c.pruneNode(node))
		}
		c.commitBlocks(3)
		waitForQuiescence()
		ledgerSize := uint64(len(c.entries))
		for oldSize := uint64(0); oldSize <= ledgerSize; oldSize += 1 + oldSize%13 {
			for _, newSize := range []uint64{oldSize, oldSize + 1, oldSize + 70, 12 * testBlockEntryCount, ledgerSize} {
				if newSize < oldSize || newSize > ledgerSize {
					continue
				}
				expected, err := complete.State.ProveConsistency(oldSize, newSize)
				require.NoError(t, err)
				actual, err := c.nodes[7].ProveConsistency(t.Context(), oldSize, newSize)
				require.NoError(t, err, "sizes %d and %d", oldSize, newSize)
				require.True(t, slices.Equal(expected, actual), "sizes %d and %d", oldSize, newSize)
			}
		}
	})
}
