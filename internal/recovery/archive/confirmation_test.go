package archive

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// findSegment returns the first segment whose keepers satisfy isSelected, with those keepers in ascending order.
func (c *testCluster) findSegment(isSelected func(keepers []protocol.MemberIndex) bool) (Range, []protocol.MemberIndex) {
	for index, segment := range c.getLedgerRange().splitRanges(testSegmentEntryCount) {
		keepers := slices.Sorted(slices.Values(ListKeepers(c.fixture.Genesis, c.nodes[0].Network.GetCurrentEpoch(), uint64(index))))
		if isSelected(keepers) {
			return segment, keepers
		}
	}
	require.FailNow(c.t, "no segment has such keepers")
	return Range{}, nil
}

// The faulty keepers pass every sample, as those that relay the requests do, and then have nothing.
func TestFaultyKeepersAloneCauseNoDeletionOfTheLastCopy(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		c.setSpaceCritical(true)
		c.commitBlocks(testBlockCount)
		segment, keepers := c.findSegment(func(keepers []protocol.MemberIndex) bool { return keepers[1] >= testSignerCount })
		faulty, honest := keepers[:3], c.nodes[keepers[3]]
		for _, node := range c.nodes {
			node.isSpaceCritical.Store(node == honest)
		}
		waitForQuiescence()
		c.pruneAll()
		waitForQuiescence()
		for _, member := range faulty {
			require.True(t, c.nodes[member].GetWholeRanges().HasPosition(segment.First))
			c.nodes[member].stop()
		}
		honest.isSpaceCritical.Store(false)
		waitForQuiescence()
		require.Equal(t, Ranges{segment}, honest.GetWholeRanges().intersectRanges(segment))
	})
}

func TestOtherCopiesReplaceWithheldConfirmations(t *testing.T) {
	runClusterTest(t, true, testBlockCount, func(t *testing.T, c *testCluster) {
		c.findSegment(func(keepers []protocol.MemberIndex) bool { return keepers[0] > 0 && keepers[2] == 6 })
		for _, node := range c.nodes[6:] {
			c.rewriters.Store(node.Self, func(sent body) body {
				if claimed, isInventory := sent.(inventory); isInventory {
					claimed.held = nil
					return claimed
				}
				return sent
			})
		}
		for _, node := range c.nodes[1:6] {
			node.stop()
			c.startNode(node.Self, node, node.memory, false)
		}
		waitForQuiescence()
		c.pruneAll()
		c.requireShares(c.nodes[0])
		require.Positive(t, c.nodes[0].GetStatus().UnconfirmedEntryCount)
	})
}

func TestClaimedRangesHaveTheMinimumCount(t *testing.T) {
	claims := []Range{{0, 10}, {5, 20}, {8, 9}, {10, 15}, {30, 40}}
	require.Equal(t, Ranges{{0, 20}, {30, 40}}, selectClaimedRanges(claims, 1))
	require.Equal(t, Ranges{{5, 15}}, selectClaimedRanges(claims, 2))
	require.Equal(t, Ranges{{8, 9}}, selectClaimedRanges(claims, 3))
	require.Empty(t, selectClaimedRanges(claims, 6))
}
