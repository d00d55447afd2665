package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// exchangeRoles starts an epoch in which the subscribers are the holders, and the holders are subscribers.
func (c *testCluster) exchangeRoles() {
	next := *c.nodes[0].Network.GetCurrentEpoch().Configuration
	next.Number, next.Members = next.Number+1, slices.Clone(next.Members)
	for index, member := range next.Members {
		next.Members[index] = new(*member)
		next.Members[index].IsSigner, next.Members[index].IsProducer = !member.IsSigner, !member.IsProducer
	}
	c.epochs = append(c.epochs, &next)
	for _, node := range c.nodes {
		node.Network.AddEpoch(&next)
	}
}

func (c *testCluster) setSpaceCritical(isCritical bool) {
	for _, node := range c.nodes {
		node.isSpaceCritical.Store(isCritical)
	}
}

func TestNodeThatReturnsWithTheLastCopyKeepsIt(t *testing.T) {
	runClusterTest(t, true, testBlockCount, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		holder := c.nodes[0]
		require.NotEmpty(t, holder.selectDeletable(c.getLedgerRange()))
		holder.stop()
		for _, node := range c.nodes[1:] {
			require.NoError(t, c.pruneNode(node))
			node.stop()
			require.NoError(t, node.memory.RemoveAll("/archive"))
		}
		for _, node := range c.nodes {
			c.restartNode(node)
		}
		require.NoError(t, c.pruneNode(holder)) // No poll has ended.
		waitForQuiescence()
		c.requireShares(c.nodes[:]...)
	})
}

func TestConfirmationExpiresWhileTheNodeCatchesUp(t *testing.T) {
	runClusterTest(t, true, testBlockCount, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		holder := c.nodes[0]
		holder.isCatchingUp.Store(true)
		waitForQuiescence()
		require.NoError(t, c.pruneNode(holder))
		c.requireWholeEntries(holder, c.getLedgerRange())
	})
}

func TestKeepersObtainASegmentThatIsSplitBetweenFormerAndNewHolders(t *testing.T) {
	runClusterTest(t, true, 0, func(_ *testing.T, c *testCluster) {
		c.setSpaceCritical(true)
		keepers := ListKeepers(c.fixture.Genesis, c.nodes[0].Network.GetCurrentEpoch(), 0)
		others := slices.DeleteFunc(slices.Clone(c.nodes[:]), func(node *testNode) bool { return slices.Contains(keepers, node.Self) })
		// Each of three nodes has the whole entries of one block, and has pruned the Merkle nodes of the later blocks.
		for _, holder := range others[:3] {
			for _, node := range c.nodes {
				if node.filter = new(node.Self); node == holder {
					node.filter = nil
				}
				c.restartNode(node)
			}
			c.commitBlocks(1)
			c.pruneAll()
		}
		c.setSpaceCritical(false)
		waitForQuiescence()
		c.requireShares(c.nodes[:]...)
		c.requireExport(c.nodes[7])
	})
}

func TestKeepersFetchTheNewestEntriesFromTheFormerHoldersAtOnce(t *testing.T) {
	runClusterTest(t, true, 1, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		// No poll lists the next block, and this downloader alone runs.
		for _, node := range c.nodes {
			node.isCatchingUp.Store(true)
		}
		waitForQuiescence()
		keeper := c.nodes[slices.Max(ListKeepers(c.fixture.Genesis, c.nodes[0].Network.GetCurrentEpoch(), 0))]
		require.NotNil(t, keeper.filter)
		downloads := newDownloader(keeper.Service)
		downloads.advanceTarget()
		c.commitBlocks(1)
		c.exchangeRoles()
		for startTime := time.Now(); time.Since(startTime)+keeper.tickInterval < testMergeDepth/4; {
			time.Sleep(keeper.tickInterval)
			_, err := downloads.runStep(t.Context())
			require.NoError(t, err)
		}
		c.requireWholeEntries(keeper, c.getLedgerRange())
	})
}
