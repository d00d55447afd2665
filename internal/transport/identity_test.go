package transport

import (
	"testing"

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
