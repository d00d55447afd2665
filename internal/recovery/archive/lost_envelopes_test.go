package archive

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func detachEnvelope(entry ledger.Entry) ledger.Entry {
	entry.Operation = new(*entry.Operation)
	entry.Operation.DetachMemo()
	return entry
}

func TestEnvelopeIsLostOnlyIfEveryNodeThatShouldHaveItLacksIt(t *testing.T) {
	runClusterTest(t, true, 0, func(t *testing.T, c *testCluster) {
		c.loseBlocks(1)
		c.commitBlocks(1)
		whole, node := c.entries[2], c.nodes[7]
		lost, isUpgraded := detachEnvelope(whole), true
		node.ServesOwnEntries = func(protocol.MemberIndex) bool { return isUpgraded }
		isLost := func(core ledger.Entry) bool {
			resolved, isResolved := node.ResolveEnvelope(t.Context(), core)
			return isResolved && resolved.Operation.LacksEnvelope()
		}
		require.False(t, isLost(lost), "before the first poll")
		waitForQuiescence()
		resolved, isResolved := node.ResolveEnvelope(t.Context(), lost)
		require.True(t, isResolved && bytes.Equal(whole.Operation.Memo, resolved.Operation.Memo), "no inventory lists the envelopes in a party's history")

		for _, party := range node.listPartyNodes(lost) {
			c.rewriters.Store(party, func(sent body) body {
				if sentPage, isPage := sent.(page); isPage && len(sentPage.Hashes) == 0 {
					return page{}
				}
				return sent
			})
		}
		require.True(t, isLost(lost))
		require.False(t, isLost(detachEnvelope(c.entries[testBlockEntryCount])), "the keepers claim it")
		isUpgraded = false
		require.False(t, isLost(lost), "a party runs release 0.4.0")
		isUpgraded = true

		keepers := ListKeepers(c.fixture.Genesis, node.Network.GetCurrentEpoch(), 0)
		isLostWithout := func(members ...protocol.MemberIndex) bool {
			for _, member := range members {
				c.nodes[member].stop()
				defer c.restartNode(c.nodes[member])
			}
			waitForQuiescence()
			return isLost(lost)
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

		require.True(t, isLostWithout())
		next, own := *node.Network.GetCurrentEpoch().Configuration, protocoltest.NewMember(testMemberCount)
		secondary := next.Members[lost.Operation.Creditor].NewSecondary(1, own.Address, own.Keys.Identity, own.Keys.Consensus)
		next.Number, next.Members = 1, append(slices.Clone(next.Members), &secondary)
		for _, other := range c.nodes {
			other.Network.AddEpoch(&next)
		}
		require.False(t, isLostWithout(), "the creditor's secondary is silent")
	})
}
