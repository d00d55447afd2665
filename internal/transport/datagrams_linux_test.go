package transport

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/platform/loopback"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/transport/datagram"
)

// startDatagramPair starts members 0 and 1 at their registered addresses, which are host names. Only member 0 dials.
func startDatagramPair(t *testing.T, adjustSender, adjustRecipient func(*Config)) (sender, recipient *testNode) {
	return startResolvingPair(t, nil, adjustSender, adjustRecipient)
}

// startResolvingPair is startDatagramPair with a resolver for the recipient.
func startResolvingPair(t *testing.T, resolver hostResolver, adjustSender, adjustRecipient func(*Config)) (sender, recipient *testNode) {
	cluster, ports := newTestCluster(t, 4, 4, 4), loopback.NewPortReservations()
	t.Cleanup(ports.ReleaseAll)
	members := cluster.genesis.Configuration.Members
	for index := range members {
		address, err := ports.ReserveFreeAddress()
		require.NoError(t, err)
		members[index].Address = strings.Replace(address, "127.0.0.1", "localhost", 1)
	}
	enableDatagrams := func(config *Config) {
		config.ListenAddress, config.Dial = members[config.Self].Address, nil
		config.AllowsDatagrams = func(messageType protocol.MessageType) bool { return messageType == testMessageType }
	}
	cluster.resolver = resolver
	recipient = cluster.startNode(1, enableOptionalType, enableDatagrams, disableDial, adjustRecipient)
	cluster.resolver = nil
	sender = cluster.startNode(0, enableOptionalType, enableDatagrams, adjustSender)
	waitUntilConnected(t, sender, recipient, 2)
	return sender, recipient
}

func keepConfig(*Config) {}

// reportRoundTrip makes the kernel seem to report roundTrip for the connections to member, and has n read it.
func (n *testNode) reportRoundTrip(t *testing.T, member protocol.MemberIndex, roundTrip time.Duration) {
	p := n.membership.Load().findPeer(member)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readTCPState = func(net.Conn) (tcpState, bool) { return tcpState{roundTrip: roundTrip, minRoundTrip: roundTrip}, true }
	c := p.links[LaneBlock].active
	require.NotNil(t, c)
	c.lastMessageAtNs.Store(int64(n.getUptime()))
	c.restartPolicy.checkedAt = -stateCheckInterval
	c.maintainCongestionControlLocked(n.getUptime())
}

func (n *testNode) waitForSession(t *testing.T, member protocol.MemberIndex) *datagram.Session {
	p := n.membership.Load().findPeer(member)
	waitUntil(t, "the datagram session is open", func() bool { return p.datagrams.Load() != nil })
	return p.datagrams.Load()
}

func (n *testNode) waitForPath(t *testing.T, member protocol.MemberIndex, expected Path) {
	t.Helper()
	waitUntil(t, "the path is "+string(expected), func() bool { return n.getPeerStatus(member).Path == expected && n.countPeersOnPath(expected) == 1 })
}

func TestFarPeerGetsAllowedTypesAsDatagrams(t *testing.T) {
	t.Parallel()
	sender, recipient := startDatagramPair(t, keepConfig, keepConfig)
	sender.reportRoundTrip(t, 1, minManagedRoundTrip)
	sender.waitForPath(t, 1, PathDatagrams)
	require.Positive(t, sender.GetSendWindow(1))
	payload := strings.Repeat("payload", 1000)
	for _, lane := range []Lane{LaneControl, LaneBlock, LaneHistory} {
		previousBytes := readCounter(t, recipient.metrics.receivedDatagramBytes)
		sender.sendPayload(lane, 1, []byte(payload))
		recipient.expectMessage(t, 0, payload)
		require.Greater(t, readCounter(t, recipient.metrics.receivedDatagramBytes)-previousBytes, float64(len(payload)))
	}
	for lane, message := range map[Lane]protocol.Message{
		LaneControl: optionalMessage{testMessage{payload: []byte(payload)}}, LaneHistory: optionalMessage{testMessage{payload: []byte(payload)}},
	} {
		sender.Send(lane, protocol.NewEnvelope(1, message))
		waitUntil(t, "the message has arrived over TCP", func() bool {
			return readCounter(t, recipient.metrics.lanes[lane].receivedBytes) > float64(len(payload))
		})
	}
}

func TestNearPeerStaysOnTCP(t *testing.T) {
	t.Parallel()
	sender, _ := startDatagramPair(t, keepConfig, keepConfig)
	session := sender.waitForSession(t, 1)
	sender.reportRoundTrip(t, 1, minManagedRoundTrip-time.Millisecond)
	require.Equal(t, datagram.StatePassive, session.GetState())
	require.Equal(t, PathTCP, sender.getPeerStatus(1).Path)
}

func TestDatagramsNeedAnOfferFromBothSides(t *testing.T) {
	t.Parallel()
	disableDatagrams := func(config *Config) { config.AllowsDatagrams = nil }
	wrapConnection := func(config *Config) {
		config.Dial = func(ctx context.Context, _ protocol.MemberIndex, address string) (net.Conn, error) {
			conn, err := DialTCP(ctx, address)
			return struct{ net.Conn }{conn}, err
		}
	}
	for name, adjustments := range map[string][2]func(*Config){
		"dialer without datagrams":   {disableDatagrams, keepConfig},
		"listener without datagrams": {keepConfig, disableDatagrams},
		"emulated link":              {wrapConnection, keepConfig},
	} {
		t.Run(name, func(t *testing.T) {
			dialer, listener := startDatagramPair(t, adjustments[0], adjustments[1])
			for _, nodes := range [][2]*testNode{{dialer, listener}, {listener, dialer}} {
				sender, recipient := nodes[0], nodes[1]
				sender.reportRoundTrip(t, recipient.config.Self, time.Second)
				sender.sendPayload(LaneBlock, recipient.config.Self, []byte("block"))
				recipient.expectMessage(t, sender.config.Self, "block")
				require.Nil(t, sender.membership.Load().findPeer(recipient.config.Self).datagrams.Load())
			}
		})
	}
}

func TestUnacknowledgedMessageArrivesOverTCP(t *testing.T) {
	t.Parallel()
	sender, recipient := startDatagramPair(t, keepConfig, keepConfig)
	sender.reportRoundTrip(t, 1, minManagedRoundTrip)
	sender.waitForPath(t, 1, PathDatagrams)
	recipient.waitForSession(t, 0).Close() // From here on, the recipient discards every datagram, as a firewall would.
	sender.sendPayload(LaneBlock, 1, []byte("during the failure"))
	recipient.expectMessage(t, 0, "during the failure")
	sender.waitForPath(t, 1, PathTCPFallback)
	sender.sendPayload(LaneControl, 1, []byte("after the failure"))
	recipient.expectMessage(t, 0, "after the failure")
}

func TestInvalidDatagramMessageClosesItsConnection(t *testing.T) {
	t.Parallel()
	sender, recipient := startDatagramPair(t, keepConfig, func(config *Config) {
		config.Handle = func(protocol.MemberIndex, protocol.MessageType, []byte) error { return errors.New("malformed") }
	})
	sender.reportRoundTrip(t, 1, minManagedRoundTrip)
	sender.waitForPath(t, 1, PathDatagrams)
	session := sender.waitForSession(t, 1)
	sender.sendPayload(LaneBlock, 1, []byte("invalid"))
	waitUntil(t, "the session has ended with its connection", func() bool { return session.GetState() == datagram.StateClosed })
	require.Positive(t, readCounter(t, recipient.metrics.invalidMessages))
}
