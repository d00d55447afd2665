package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// newRemoval returns the epoch after the current one of network, without member 1.
func newRemoval(network *protocol.Network) *protocol.Configuration {
	next := *network.GetCurrentEpoch().Configuration
	next.Number, next.Members = next.Number+1, next.Members.Clone()
	next.Members[1].State, next.Members[1].IsSigner, next.Members[1].IsProducer = protocol.MemberRemoved, false, false
	return &next
}

func TestRemovedSignerRespondsToSignersOfItsLastEpoch(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 5, 5, 5)
	removed := cluster.startNode(1, func(config *Config) { config.Network.AddEpoch(newRemoval(config.Network)) })
	behind := cluster.startNode(0)
	waitUntil(t, "the removed signer is live", func() bool { return behind.isLive(1) && removed.isLive(0) })
	for lane := range laneCount {
		behind.sendPayload(LaneControl, 1, []byte("request"))
		removed.expectMessage(t, 0, "request")
		removed.sendPayload(lane, 0, []byte("response"))
		behind.expectMessage(t, 1, "response")
	}

	behind.config.Network.AddEpoch(newRemoval(behind.config.Network))
	waitUntil(t, "the removed signer is disconnected", func() bool { return len(removed.GetPeers()) == 0 })
	p := removed.membership.Load().findPeer(0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	require.False(t, p.canDialLocked(LaneControl, 1<<62), "a removed node dials")
}

// One change can remove every signer, so the next signers may be plain members of the last epoch.
func TestRemovedSignerRespondsToPlainMembersOfItsLastEpoch(t *testing.T) {
	t.Parallel()
	const plainMember = 4
	cluster := newTestCluster(t, 5, 4, 4)
	removed := cluster.startNode(1, func(config *Config) { config.Network.AddEpoch(newRemoval(config.Network)) })
	behind := cluster.startNode(plainMember)
	waitUntil(t, "the removed signer is live", func() bool { return behind.isLive(1) && removed.isLive(plainMember) })
	behind.sendPayload(LaneControl, 1, []byte("request"))
	removed.expectMessage(t, plainMember, "request")
	removed.sendPayload(LaneControl, plainMember, []byte("response"))
	behind.expectMessage(t, 1, "response")
}

func TestNodeKeepsItsPeersUntilItHasExecutedItsRemoval(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 5, 5, 1)
	cluster.startNode(0, disableDial)
	removed := cluster.startNode(1, func(config *Config) {
		config.Network.SetProvenEpochs(&protocol.ProvenEpochs{Last: protocol.NewEpoch(config.Network.GenesisHash, newRemoval(config.Network))})
	})
	waitUntil(t, "the peer is live", func() bool { return removed.isLive(0) })
	removed.config.Network.AddEpoch(newRemoval(removed.config.Network))
	waitUntil(t, "the peer is disconnected", func() bool { return !removed.isLive(0) })
}
