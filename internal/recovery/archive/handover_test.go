package archive

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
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
	for _, isSpaceCritical := range []bool{false, true} {
		t.Run(fmt.Sprint("critical space ", isSpaceCritical), func(t *testing.T) { requireLastCopyIsKept(t, isSpaceCritical) })
	}
}

func requireLastCopyIsKept(t *testing.T, isSpaceCritical bool) {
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
		holder.isSpaceCritical.Store(isSpaceCritical)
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
		holder.isSpaceCritical.Store(true)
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

func TestRestartedKeeperFetchesAHandoverBeforeItsFirstPoll(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			node.isCatchingUp.Store(true) // Only the downloader below runs.
		}
		c.commitBlocks(2)
		c.exchangeRoles()
		keeper := c.nodes[slices.Max(ListKeepers(c.fixture.Genesis, c.nodes[0].Network.GetCurrentEpoch(), 0))]
		c.cutPower(keeper)
		require.Empty(t, keeper.GetWholeRanges())
		_, err := newDownloader(keeper.Service).runStep(t.Context())
		require.NoError(t, err)
		c.requireWholeEntries(keeper, c.getLedgerRange())
	})
}

func TestFormerHolderReportsItsEntriesUntilTheKeepersConfirmThem(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		c.setSpaceCritical(true) // No keeper downloads.
		waitForQuiescence()
		c.commitBlocks(2)
		holder := c.nodes[0]
		require.Empty(t, holder.ListWarnings())
		c.exchangeRoles()
		requireHandover := func() {
			require.Contains(t, fmt.Sprint(holder.ListWarnings()), "keep this node running, and keep its disk: it has 50 ledger entries")
		}
		requireHandover()
		c.cutPower(holder)
		requireHandover()
		time.Sleep(testMergeDepth * 3 / 4) // Without a handover, these entries would be too new for the status.
		requireHandover()
		require.EqualValues(t, len(c.entries), c.nodes[7].GetStatus().UnconfirmedEntryCount)

		c.setSpaceCritical(false)
		waitForQuiescence()
		require.Empty(t, holder.ListWarnings())
		for _, node := range c.nodes[:testSignerCount] {
			node.stop()
		}
		c.requireShares(c.nodes[testSignerCount:]...)
	})
}

// checkRemovals returns the result at node of a change that removes members.
func checkRemovals(node *testNode, members ...protocol.MemberIndex) error {
	current := node.Network.GetCurrentEpoch().Configuration
	next := *current
	next.Members = slices.Clone(next.Members)
	for _, member := range members {
		next.Members[member] = new(*next.Members[member])
		next.Members[member].State = protocol.MemberRemoved
	}
	return node.CheckRemovals(current, &next)
}

func TestFormerSignersAreRemovedOnlyOnceTheKeepersHoldTheirEntries(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		c.setSpaceCritical(true)
		c.commitBlocks(2)
		c.exchangeRoles()
		waitForQuiescence()
		require.NoError(t, checkRemovals(c.nodes[7], 0))
		for _, node := range c.nodes[:testSignerCount] {
			node.stop()
		}
		waitForQuiescence()
		require.ErrorContains(t, checkRemovals(c.nodes[7], 0, 1, 2, 3), "once their keepers hold the positions 0 to 49")
		for _, node := range c.nodes[:testSignerCount] {
			c.restartNode(node)
		}
		c.setSpaceCritical(false)
		waitForQuiescence()
		require.NoError(t, checkRemovals(c.nodes[7], 0, 1, 2, 3))
	})
}

func TestKeepersOfASegmentAreRemovedOnlyOnceOthersHoldIt(t *testing.T) {
	runClusterTest(t, true, 2, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		c.pruneAll()
		keepers := ListKeepers(c.fixture.Genesis, c.nodes[0].Network.GetCurrentEpoch(), 0)
		waitForQuiescence()
		require.Empty(t, c.nodes[0].GetWholeRanges())
		require.NoError(t, checkRemovals(c.nodes[0], keepers[:2]...))
		require.ErrorContains(t, checkRemovals(c.nodes[0], keepers[:3]...), "holds the positions 0 to 49 of the archive")
		for _, keeper := range keepers {
			c.changeMembers(keeper, protocol.MemberSuspended, c.nodes[:]...)
		}
		waitForQuiescence()
		require.NoError(t, checkRemovals(c.nodes[0], keepers...))
		c.requireWholeEntries(c.nodes[0], c.getLedgerRange())
	})
}

func TestFalseClaimOfLostEntriesDoesNotPreventARemoval(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		const liar = 7
		c.loseBlocks(2)
		c.commitBlocks(testBlockCount)
		waitForQuiescence()
		assessed := *c.nodes[0].assessment.Load()
		assessed.inventories = maps.Clone(assessed.inventories)
		assessed.inventories[liar] = inventory{held: c.getLedgerRange()}
		c.nodes[0].assessment.Store(&assessed)
		require.NoError(t, checkRemovals(c.nodes[0], liar))
	})
}

func TestClaimThatEndsAtAnUnknownRootDoesNotPreventARemoval(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		const liar = 7
		c.loseBlocks(3) // It ends inside a segment.
		lostEnd := uint64(len(c.entries))
		c.commitBlocks(testBlockCount)
		waitForQuiescence()
		c.pruneAll()
		waitForQuiescence()
		for _, claimed := range []Range{{0, 13}, {lostEnd - 5, lostEnd}} {
			for _, node := range c.nodes[:liar] {
				assessed := *node.assessment.Load()
				assessed.inventories = maps.Clone(assessed.inventories)
				assessed.inventories[liar] = inventory{held: newRanges(claimed)}
				node.assessment.Store(&assessed)
				require.NoError(t, checkRemovals(node, liar), "node %d, claim %v", node.Self, claimed)
			}
		}
	})
}

func TestSilentMemberDoesNotHideAnotherRemovedMembersCopy(t *testing.T) {
	runClusterTest(t, true, 2, func(t *testing.T, c *testCluster) {
		waitForQuiescence()
		c.pruneAll()
		waitForQuiescence()
		keepers := ListKeepers(c.fixture.Genesis, c.nodes[0].Network.GetCurrentEpoch(), 0)[:3]
		slices.Sort(keepers)
		c.nodes[keepers[0]].stop() // Their claims remain until the next poll.
		c.nodes[keepers[1]].stop()
		require.ErrorContains(t, checkRemovals(c.nodes[0], keepers...), "holds the positions 0 to 49 of the archive")
	})
}
