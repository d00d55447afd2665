package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// reportCongestion reports the conditions to node twice per tick, for tickCount ticks.
func reportCongestion(node *testNode, tickCount int, isFinalityOverdue bool, queueDelay time.Duration) {
	for range 2 * tickCount {
		node.ReportConditions(isFinalityOverdue, queueDelay)
		time.Sleep(node.tickInterval / 2)
	}
	synctest.Wait()
}

func TestOnlyTheShareIsDownloadedWhilePaymentsAreSlow(t *testing.T) {
	for isFinalityOverdue, queueDelay := range map[bool]time.Duration{true: 0, false: time.Second} {
		runClusterTest(t, false, 0, func(t *testing.T, c *testCluster) {
			node := c.nodes[7]
			reportCongestion(node, 2, isFinalityOverdue, queueDelay)
			for range testBlockCount {
				c.commitBlocks(1)
				reportCongestion(node, stallTickCount*2/3, isFinalityOverdue, queueDelay)
			}
			require.NotEqual(t, c.getLedgerRange(), c.getShare(node))
			c.requireShares(node)
			reportCongestion(node, congestionTickCount+3, false, maxConsensusQueueDelay)
			c.requireWholeEntries(node, c.getLedgerRange())
		})
	}
}

func TestEverythingIsDownloadedInAStall(t *testing.T) {
	runClusterTest(t, false, testBlockCount, func(_ *testing.T, c *testCluster) {
		reportCongestion(c.nodes[7], 2*stallTickCount, true, 0)
		c.requireWholeEntries(c.nodes[7], c.getLedgerRange())
	})
}

func TestOwnRegionIsPolledFirst(t *testing.T) {
	runClusterTest(t, false, 1, func(t *testing.T, c *testCluster) {
		node := c.nodes[7]
		c.restartNode(node)
		time.Sleep(node.tickInterval / 2)
		synctest.Wait()
		epoch := node.Network.GetPeerEpoch()
		peers := epoch.GetRegionPeers(epoch.Members[node.Self].Region)
		require.Greater(t, len(peers), 1)
		for _, peer := range peers {
			_, isKnown := node.findInventory(peer)
			require.Equal(t, peer != node.Self, isKnown, "member %d", peer)
		}
	})
}
