package transport

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func (n *testNode) getBlockConnection(member protocol.MemberIndex) *connection {
	p := n.membership.Load().findPeer(member)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.links[LaneBlock].active
}

// dropSegments makes the kernel discard every segment that arrives for c, as a firewall without its state does.
func dropSegments(t *testing.T, c *connection) {
	rawConn, err := c.socket.Conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, rawConn.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program))
	}))
}

func TestDeadConnectionIsReplacedWhileItsDatagramsWork(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	sender, recipient := startDatagramPair(t, keepConfig, keepConfig)
	sender.reportRoundTrip(t, 1, minManagedRoundTrip)
	sender.waitForPath(t, 1, PathDatagrams)
	dead := sender.getBlockConnection(1)
	dropSegments(t, dead)
	dropSegments(t, recipient.getBlockConnection(0))
	sender.Send(LaneBlock, protocol.NewEnvelope(1, optionalMessage{testMessage{payload: []byte("needs TCP")}}))
	require.Eventually(t, func() bool {
		sender.sendPayload(LaneBlock, 1, []byte("datagram"))
		active := sender.getBlockConnection(1)
		return active != nil && active != dead
	}, 3*defaultTiming.datagramReplyTimeout, 100*time.Millisecond)
}

// changingResolver fails while its addresses are empty.
type changingResolver struct {
	addresses   atomic.Value
	lookupCount atomic.Int32
}

func (r *changingResolver) LookupHost(context.Context, string) ([]string, error) {
	defer r.lookupCount.Add(1)
	if addresses := strings.Fields(r.addresses.Load().(string)); len(addresses) > 0 {
		return addresses, nil
	}
	return nil, errors.New("the nameserver has failed")
}

func TestDatagramSessionFindsThePeerAfterAWrongLookup(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for name, firstAddresses := range map[string]string{"outdated address": "127.0.0.2", "failed nameserver": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			resolver := &changingResolver{}
			resolver.addresses.Store(firstAddresses)
			dialer, listener := startResolvingPair(t, resolver, keepConfig, keepConfig)
			waitUntil(t, "the session has looked the name up", func() bool {
				return listener.membership.Load().findPeer(0).datagrams.Load() != nil || (firstAddresses == "" && resolver.lookupCount.Load() > 20)
			})
			resolver.addresses.Store("127.0.0.1")
			listener.waitForSession(t, 0)
			listener.reportRoundTrip(t, 0, minManagedRoundTrip)
			listener.waitForPath(t, 0, PathDatagrams)
			dialer.reportRoundTrip(t, 1, minManagedRoundTrip)
			dialer.waitForPath(t, 1, PathDatagrams)
		})
	}
}

func TestUnacknowledgedHistoryReturnsToItsOwnLane(t *testing.T) {
	t.Parallel()
	sender, recipient := startDatagramPair(t, keepConfig, keepConfig)
	sender.reportRoundTrip(t, 1, minManagedRoundTrip)
	sender.waitForPath(t, 1, PathDatagrams)
	recipient.waitForSession(t, 0).Close()
	payload := strings.Repeat("history", 1000)
	sender.sendPayload(LaneHistory, 1, []byte(payload))
	recipient.expectMessage(t, 0, payload)
	require.Greater(t, readCounter(t, recipient.metrics.lanes[LaneHistory].receivedBytes), float64(len(payload)))
}

func TestHistoryOpensADatagramSessionWithoutAWarmLane(t *testing.T) {
	t.Parallel()
	sender, recipient := startDatagramPair(t, keepConfig, keepConfig)
	p := sender.membership.Load().findPeer(1)
	p.enterEpoch([laneCount]bool{})
	p.closeConnection(sender.getBlockConnection(1), nil)
	waitUntil(t, "a request for history has opened a session", func() bool {
		sender.sendPayload(LaneHistory, 1, []byte("request"))
		recipient.expectMessage(t, 0, "request")
		return p.datagrams.Load() != nil
	})
}
