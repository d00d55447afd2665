package node

import (
	"context"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/memberprobe"
)

// memberConnections implements memberprobe.Connections. A member can vote through any of its nodes.
type memberConnections struct{ *node }

func (c memberConnections) GetState(member protocol.MemberIndex) (isConnected, isExpected bool) {
	nodes := c.network.GetCurrentEpoch().ListNodes(member)
	return slices.ContainsFunc(nodes, c.isReachable), slices.ContainsFunc(nodes, c.transport.IsKeptConnected)
}

func (c memberConnections) DialMember(member protocol.MemberIndex) {
	for _, index := range c.network.GetCurrentEpoch().ListNodes(member) {
		c.transport.DialPeer(index)
	}
}

// runMemberProbes samples the active members while the node is ready. A node that is cut off would count all as lost.
func (n *node) runMemberProbes(ctx context.Context) error {
	return consumeQueue(ctx, time.Tick(memberprobe.SampleInterval), func(time.Time) error {
		if n.GetStatus().State != client.NodeReady {
			return nil
		}
		var members []protocol.MemberIndex
		epoch := n.network.GetCurrentEpoch()
		for member := range protocol.MemberIndex(len(epoch.Members)) {
			if epoch.IsActive(member) {
				members = append(members, member)
			}
		}
		n.memberProbes.SampleMembers(members, memberConnections{n})
		return nil
	})
}
