package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/lindqvist-cooperative/ledger/internal/platform/hostclock"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
)

const (
	testMessageType protocol.MessageType = 16
	waitTimeout                          = 20 * time.Second
)

type testMessage struct {
	protocol.Unsigned
	payload []byte
}

func (testMessage) GetType() protocol.MessageType   { return testMessageType }
func (m testMessage) AppendTo(buffer []byte) []byte { return append(buffer, m.payload...) }

type receivedMessage struct {
	from    protocol.MemberIndex
	payload []byte
}

// testCluster runs transports on loopback. Its dial function maps a member's registered address to
// the listener that the test started for it, and never dials any other.
type testCluster struct {
	t         testing.TB
	genesis   *protocol.Genesis
	timing    timing
	addresses sync.Map
	resolver  hostResolver
	// isPartitioned makes every connection discard its data silently, and every dial time out.
	isPartitioned atomic.Bool
	writeCount    atomic.Int64 // System calls of the dialing sides.
}

type testNode struct {
	*Transport
	received chan receivedMessage
	stop     func()
}

func newTestCluster(t testing.TB, memberCount, producerCount, signerCount int) *testCluster {
	timing := defaultTiming
	// The timeouts keep their defaults: a shorter one expires while a loaded machine does not schedule
	// the peer, and a closed connection loses the messages in flight.
	for _, duration := range []*time.Duration{
		&timing.tickInterval, &timing.probeInterval, &timing.heartbeatInterval, &timing.redialInterval, &timing.rejectedRedialInterval,
	} {
		*duration /= 5
	}
	return &testCluster{t: t, genesis: protocoltest.NewFixture(memberCount, producerCount, signerCount).Genesis, timing: timing}
}

func (c *testCluster) startNode(self protocol.MemberIndex, adjustments ...func(*Config)) *testNode {
	node := &testNode{received: make(chan receivedMessage, 4096)}
	config := Config{
		Clock:   clock.New(hostclock.Host{}),
		Network: protocol.NewNetwork(c.genesis), Self: self, IdentitySeed: protocoltest.GetSeed(self, "identity"),
		ListenAddress: "127.0.0.1:0", Dial: c.dialMember, Registerer: prometheus.NewRegistry(),
		Handle: func(from protocol.MemberIndex, _ protocol.MessageType, payload []byte) error {
			node.received <- receivedMessage{from, payload}
			return nil
		},
	}
	for _, adjust := range adjustments {
		adjust(&config)
	}
	var err error
	if node.Transport, err = Listen(config); err != nil {
		c.t.Fatal(err)
	}
	node.timing, node.resolver = c.timing, c.resolver
	registeredAddress := protocoltest.NewMember(self).Address
	c.addresses.Store(registeredAddress, node.listener.Addr().String())
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx) }()
	node.stop = sync.OnceFunc(func() {
		for address := range c.addresses.Range {
			c.addresses.CompareAndDelete(address, node.listener.Addr().String())
		}
		cancel()
		if err := <-result; err != nil {
			c.t.Error(err)
		}
	})
	c.t.Cleanup(node.stop)
	return node
}

func (c *testCluster) dialMember(ctx context.Context, _ protocol.MemberIndex, address string) (net.Conn, error) {
	if c.isPartitioned.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	listenAddress, isListening := c.addresses.Load(address)
	if !isListening {
		return nil, errors.New("connection refused")
	}
	conn, err := DialTCP(ctx, listenAddress.(string))
	if err != nil {
		return nil, err
	}
	return &partitionableConn{Conn: conn, cluster: c, closed: make(chan struct{})}, nil
}

// partitionableConn never recovers from a partition, like a connection in TCP's longest backoff.
// No FIN or RST crosses the partition either, so each side needs its own timeout.
type partitionableConn struct {
	net.Conn
	cluster   *testCluster
	isBroken  atomic.Bool
	closed    chan struct{}
	closeOnce sync.Once
}

func (c *partitionableConn) checkBroken() bool {
	if c.cluster.isPartitioned.Load() {
		c.isBroken.Store(true)
	}
	return c.isBroken.Load()
}

func (c *partitionableConn) Read(buffer []byte) (int, error) {
	for {
		sizeBytes, err := c.Conn.Read(buffer)
		if !c.checkBroken() {
			return sizeBytes, err
		}
		if err != nil {
			<-c.closed
			return 0, net.ErrClosed
		}
	}
}

// Close ends a pending Read, but keeps the socket of a broken connection open until the test ends.
func (c *partitionableConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	if !c.checkBroken() {
		return c.Conn.Close()
	}
	context.AfterFunc(c.cluster.t.Context(), func() { c.Conn.Close() })
	return c.SetReadDeadline(time.Now())
}

func (c *partitionableConn) Write(data []byte) (int, error) {
	if c.cluster.writeCount.Add(1); c.checkBroken() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func disableDial(config *Config) {
	config.Dial = func(context.Context, protocol.MemberIndex, string) (net.Conn, error) {
		return nil, errors.New("dialing is disabled")
	}
}

func (n *testNode) sendPayload(lane Lane, recipient protocol.MemberIndex, payload []byte) {
	n.Send(lane, protocol.NewEnvelope(recipient, testMessage{payload: payload}))
}

func (n *testNode) receiveMessage(t testing.TB) receivedMessage {
	t.Helper()
	select {
	case message := <-n.received:
		return message
	case <-time.After(waitTimeout):
		t.Fatalf("member %d received no message within %s", n.config.Self, waitTimeout)
		return receivedMessage{}
	}
}

func (n *testNode) expectMessage(t testing.TB, from protocol.MemberIndex, expected string) {
	t.Helper()
	if actual := n.receiveMessage(t); actual.from != from || string(actual.payload) != expected {
		t.Fatalf("received %.40q from member %d, expected %.40q from member %d", actual.payload, actual.from, expected, from)
	}
}

func (n *testNode) isLive(member protocol.MemberIndex) bool {
	_, isLive := n.GetRoundTripTime(member)
	return isLive
}

func (n *testNode) getPeerStatus(member protocol.MemberIndex) PeerStatus {
	for _, status := range n.GetPeers() {
		if status.Member == member {
			return status
		}
	}
	return PeerStatus{}
}

// addEpoch adds to each node the next epoch, whose members change adjusts.
func addEpoch(change func(protocol.MemberList) protocol.MemberList, nodes ...*testNode) {
	for _, node := range nodes {
		configuration := *node.config.Network.GetCurrentEpoch().Configuration
		configuration.Number++
		configuration.Members = change(configuration.Members.Clone())
		node.config.Network.AddEpoch(&configuration)
	}
}

func readCounter(t testing.TB, counter prometheus.Counter) float64 {
	var metric dto.Metric
	if err := counter.Write(&metric); err != nil {
		t.Fatal(err)
	}
	return metric.GetCounter().GetValue()
}

func (n *testNode) countDrops(t testing.TB, lane Lane, reason dropReason) float64 {
	return readCounter(t, n.metrics.droppedMessages.WithLabelValues(lane.String(), string(reason)))
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s", waitTimeout, description)
		}
	}
}

func waitUntilConnected(t testing.TB, left, right *testNode, connectionCount int) {
	t.Helper()
	waitUntil(t, "both members are connected", func() bool {
		return left.getPeerStatus(right.config.Self).ConnectionCount == connectionCount &&
			right.getPeerStatus(left.config.Self).ConnectionCount == connectionCount
	})
}
