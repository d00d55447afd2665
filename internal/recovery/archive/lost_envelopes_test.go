package archive

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestEnvelopeIsLostOnlyIfEveryNodeThatShouldHaveItLacksIt(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		c.loseBlocks(1)
		c.commitBlocks(1)
		lost, held, node := c.entries[2], c.entries[testBlockEntryCount], c.nodes[7]
		require.False(t, node.IsEnvelopeLost(lost), "before the first poll")
		waitForQuiescence()
		require.True(t, node.IsEnvelopeLost(lost))
		require.False(t, node.IsEnvelopeLost(held))

		keepers := ListKeepers(c.fixture.Genesis, node.Network.GetCurrentEpoch(), 0)
		isLostWithout := func(members ...protocol.MemberIndex) bool {
			for _, member := range members {
				c.nodes[member].stop()
				defer c.restartNode(c.nodes[member])
			}
			waitForQuiescence()
			return node.IsEnvelopeLost(lost)
		}
		var otherSigners []protocol.MemberIndex
		for member := range node.Self {
			isNeeded := slices.Contains(keepers, member) || lost.Operation.IsParty(member)
			require.Equal(t, !isNeeded, isLostWithout(member), "member %d", member)
			if !isNeeded && member < testSignerCount {
				otherSigners = append(otherSigners, member)
			}
		}
		require.GreaterOrEqual(t, len(otherSigners), 2)
		require.False(t, isLostWithout(otherSigners...), "without a quorum")
	})
}
