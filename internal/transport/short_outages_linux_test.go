package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/transport/datagram"
)

func (n *testNode) inspectPeer(member protocol.MemberIndex, inspect func(*peer) bool) bool {
	p := n.membership.Load().findPeer(member)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return inspect(p)
}

func TestDatagramSessionSurvivesAnOutageBeyondTheReplyTimeout(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	sender, recipient := startDatagramPair(t, keepConfig, keepConfig)
	for member, node := range map[protocol.MemberIndex]*testNode{1: sender, 0: recipient} {
		node.reportRoundTrip(t, member, minManagedRoundTrip)
		node.waitForPath(t, member, PathDatagrams)
		waitUntil(t, "a tick has seen the active session", func() bool {
			return node.inspectPeer(member, func(p *peer) bool {
				node.timing.datagramReplyTimeout = time.Hour // A loaded machine must not reach it.
				return p.datagramsActiveAt != 0
			})
		})
	}
	unreadSocket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer unreadSocket.Close()
	original, session := sender.getBlockConnection(1), sender.waitForSession(t, 1)
	session.SetAddress(unreadSocket.LocalAddr().(*net.UDPAddr).AddrPort())
	recipient.waitForSession(t, 0).SetAddress(unreadSocket.LocalAddr().(*net.UDPAddr).AddrPort())
	sender.inspectPeer(1, func(p *peer) bool {
		dropSegments(t, p.links[LaneControl].active)
		dropSegments(t, original)
		return true
	})
	sender.Send(LaneBlock, protocol.NewEnvelope(1, optionalMessage{testMessage{payload: []byte("needs TCP")}}))
	sender.sendPayload(LaneBlock, 1, []byte("datagram"))
	waitUntil(t, "the path has failed", func() bool { return session.GetState() != datagram.StateActive })
	waitUntil(t, "the reply timeout has passed", func() bool {
		return sender.inspectPeer(1, func(*peer) bool {
			return original.isClosed || (original.awaitsReplySince != 0 && sender.getUptime()-original.awaitsReplySince > sender.timing.replyTimeout+time.Second)
		})
	})
	require.True(t, sender.getBlockConnection(1) == original, "the connection was replaced")
	require.False(t, sender.isLive(1))

	session.SetAddress(recipient.listener.Addr().(*net.TCPAddr).AddrPort())
	recipient.waitForSession(t, 0).SetAddress(sender.listener.Addr().(*net.TCPAddr).AddrPort())
	sender.waitForPath(t, 1, PathDatagrams)
	require.True(t, sender.waitForSession(t, 1) == session, "the session was replaced")
}

func TestWarmLanesAreDialedTogetherAfterAReplyTimeout(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	cluster := newPartitionCluster(t)
	left, right := cluster.startNode(0), cluster.startNode(1, disableDial)
	waitUntilConnected(t, left, right, 2)
	cluster.isPartitioned.Store(true)
	waitUntilConnected(t, left, right, 0)
	waitUntil(t, "both lanes are being dialed", func() bool {
		return left.inspectPeer(1, func(p *peer) bool { return p.links[LaneControl].isDialing && p.links[LaneBlock].isDialing })
	})
}
