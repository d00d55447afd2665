package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestNodeThatMissedItsRotationConnectsWithTheNewKey(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4, 4, 4)
	node, rotatedSeed := cluster.startNode(0, disableDial), [32]byte{2}
	addEpoch(func(members protocol.MemberList) protocol.MemberList {
		members[1].Keys.Identity = protocol.NewSigner(rotatedSeed).GetPublicKey()
		return members
	}, node)
	lagging := cluster.startNode(1, func(config *Config) { config.RotatedIdentitySeeds = [][32]byte{{1}, rotatedSeed} })
	lagging.sendPayload(LaneHistory, 0, []byte("rotated"))
	node.expectMessage(t, 1, "rotated")
}

func TestPeerCountsAsHeardDuringTheReconnectionAfterARotation(t *testing.T) {
	t.Parallel()
	for rotatedMember := range 2 {
		cluster := newTestCluster(t, 4, 4, 4)
		node := cluster.startNode(0, disableDial)
		livePeer := node.refreshMembership().findPeer(1)
		livePeer.closePeer() // Its timers would end its liveness.
		livePeer.liveRoundTripNs.Store(int64(maxRoundTripTime))
		addEpoch(func(members protocol.MemberList) protocol.MemberList {
			members[rotatedMember].Keys.Identity = protocol.NewSigner([32]byte{2}).GetPublicKey()
			return members
		}, node)
		node.refreshMembership()
		require.True(t, node.WasHeardWithin(1, time.Second), "member %d rotates", rotatedMember)
		require.False(t, node.WasHeardWithin(2, time.Second), "member 2 was not live")
	}
}
