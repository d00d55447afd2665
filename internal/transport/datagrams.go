package transport

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/transport/datagram"
)

// datagramCapability is a message type that no frame has. In a hello, it offers a datagram session on that connection.
const datagramCapability protocol.MessageType = 1

// Path tells how a peer's votes, blocks and batches travel.
type Path string

// The paths.
const (
	// PathTCP is that of a near peer, of one that does not offer datagrams, and of one whose first probes are under way.
	PathTCP       Path = "tcp"
	PathDatagrams Path = "datagrams"
	// PathTCPFallback is that of a far peer that datagrams do not reach.
	PathTCPFallback Path = "tcp_fallback"
)

var datagramLanes = [...]Lane{datagram.ClassControl: LaneControl, datagram.ClassBulk: LaneBlock, datagram.ClassHistory: LaneHistory}

// listenForDatagrams binds the UDP port with the number of the TCP port. Without it the node works as behind a firewall that
// blocks UDP, so a failure does not prevent its start.
func (t *Transport) listenForDatagrams() {
	if t.config.AllowsDatagrams == nil {
		return
	}
	endpoint, err := datagram.Listen(datagram.Config{
		Address: net.UDPAddrFromAddrPort(t.listener.Addr().(*net.TCPAddr).AddrPort()), Pacer: t.pacer, GetMaxFaultyCount: t.countMaxFaultyPeers,
		Registerer: t.config.Registerer, SentBytes: t.metrics.sentDatagramBytes, ReceivedBytes: t.metrics.receivedDatagramBytes,
	})
	if err != nil {
		t.config.Logger.Warn("datagrams are unavailable, so far peers use TCP, which is slower under packet loss", "error", err)
		return
	}
	if t.endpoint = endpoint; endpoint.GetReceiveBufferBytes() < datagram.SocketBufferBytes {
		t.config.Logger.Warn("the UDP receive buffer is small, so bursts lose packets: raise net.core.rmem_max",
			"size_bytes", endpoint.GetReceiveBufferBytes(), "expected_size_bytes", datagram.SocketBufferBytes)
	}
}

// countMaxFaultyPeers returns a third of the signers to which this node keeps a block lane, and so can have a datagram session.
func (t *Transport) countMaxFaultyPeers() int {
	epoch, signerCount := t.membership.Load().epoch, 0
	for _, signer := range epoch.Signers {
		if selectWarmLanes(epoch, t.config.Self, signer)[LaneBlock] {
			signerCount++
		}
	}
	return (signerCount - 1) / 3
}

// offersDatagrams requires a bare TCP socket, because datagrams would bypass whatever wraps it, such as the lab's emulated link.
func (c *connection) offersDatagrams() bool {
	_, isBareSocket := c.socket.Conn.(*net.TCPConn)
	return isBareSocket && c.peer.transport.endpoint != nil && c.lane == LaneBlock && !c.peer.isRemoved
}

// findDatagramAddress returns an address at which this node dials the peer of c: that of the connection if possible, which
// isConnected reports, and otherwise another one for each attemptCount.
func (c *connection) findDatagramAddress(attemptCount int) (address netip.AddrPort, isConnected bool, err error) {
	remote := c.socket.RemoteAddr().(*net.TCPAddr).AddrPort()
	if c.isDialer {
		return remote, true, nil
	}
	addresses, err := c.peer.transport.resolveAddress(c.peer)
	if err != nil {
		return remote, false, err
	}
	index := slices.IndexFunc(addresses, func(text string) bool {
		candidate, err := netip.ParseAddrPort(text)
		return err == nil && candidate.Addr() == remote.Addr().Unmap()
	})
	if isConnected = index >= 0; !isConnected {
		// A nameserver may rotate its records.
		addresses, index = slices.Sorted(slices.Values(addresses)), attemptCount%len(addresses)
	}
	resolved, err := net.ResolveUDPAddr("udp", addresses[index]) // With a Config.Dial, it can still be a host name.
	if err != nil {
		return remote, false, err
	}
	return netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port()), isConnected, nil
}

// maintainDatagramSession opens the session of c. Until that has the connection's address, it repeats the look-up whenever
// the session is missing or blocked. It runs once per connection, because a second session would have the same keys.
func (c *connection) maintainDatagramSession() {
	t := c.peer.transport
	var session *datagram.Session
	for attemptCount := 0; ; attemptCount++ {
		address, isConnected, err := c.findDatagramAddress(attemptCount)
		switch {
		case err != nil:
			t.config.Logger.Debug("could not find the address for datagrams", "peer", c.peer.index, "error", err)
		case session != nil:
			session.SetAddress(address)
		default:
			if session, err = c.openDatagramSession(address); err != nil {
				t.config.Logger.Debug("could not open a datagram session", "peer", c.peer.index, "error", err)
				return
			}
		}
		if isConnected {
			return
		}
		for isDue := false; !isDue; isDue = session == nil || session.GetState() == datagram.StateBlocked {
			select {
			case <-c.closed:
				return
			case <-time.After(t.timing.addressRetryInterval):
			}
		}
	}
}

func (c *connection) openDatagramSession(address netip.AddrPort) (*datagram.Session, error) {
	p, t := c.peer, c.peer.transport
	state := c.session.ConnectionState()
	session, err := t.endpoint.OpenSession(datagram.SessionConfig{
		Export: state.ExportKeyingMaterial, IsTLSClient: c.isDialer, Peer: int(p.index), Address: address,
		HasRole:       func() bool { return t.membership.Load().epoch.HasRole(p.index) },
		HandleMessage: c.handleDatagramFrame,
		HandleFallback: func(class datagram.Class, frame []byte) {
			p.enqueueFrame(datagramLanes[class], queuedFrame{frame: frame, queuedAt: t.getUptime()})
		},
		HandleError: func(err error) { p.closeConnection(c, c.rejectMessage(datagramCapability, err)) },
	})
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.isClosed {
		session.Close()
		return nil, net.ErrClosed
	}
	c.datagrams = session
	p.publishSessionLocked()
	if state, isKnown := p.readTCPState(c.socket.Conn); isKnown {
		c.selectPathLocked(state)
	}
	return session, nil
}

// selectPathLocked uses the kernel's minimum round trip, which a queue does not raise. On a short path, TCP repairs
// a loss quickly and needs less CPU time. The kernel takes 5 minutes to notice a longer route, so the probes count too.
func (c *connection) selectPathLocked(state tcpState) {
	if c.datagrams != nil {
		c.datagrams.SetSending(state.minRoundTrip >= minManagedRoundTrip || c.peer.samples.showsLongRoute())
	}
}

// publishSessionLocked must follow each change of the block lane's active connection, or of its session.
func (p *peer) publishSessionLocked() {
	var session *datagram.Session
	if c := p.links[LaneBlock].active; c != nil {
		session = c.datagrams
	}
	p.datagrams.Store(session)
}

// findActiveSession returns nil if all frames to p use TCP.
func (p *peer) findActiveSession() *datagram.Session {
	if session := p.datagrams.Load(); session != nil && session.GetState() == datagram.StateActive {
		return session
	}
	return nil
}

// monitorDatagramsLocked keeps probing a recently active session while the peer is silent on TCP too. Such an outage says nothing
// about UDP, and a probe ends it after one round trip, where new connections need four.
func (p *peer) monitorDatagramsLocked(now time.Duration) {
	switch session := p.datagrams.Load(); {
	case session == nil:
	case session.GetState() == datagram.StateActive:
		p.datagramsActiveAt = now
	case p.liveRoundTripNs.Load() == 0 && p.hasRecentDatagramsLocked(now):
		session.ResetBackoff()
	}
}

func (p *peer) hasRecentDatagramsLocked(now time.Duration) bool {
	return p.datagramsActiveAt != 0 && now-p.datagramsActiveAt < p.transport.timing.datagramReplyTimeout
}

func (p *peer) getPath() Path {
	if session := p.datagrams.Load(); session != nil && session.GetState() == datagram.StateBlocked {
		return PathTCPFallback
	}
	if p.findActiveSession() != nil {
		return PathDatagrams
	}
	return PathTCP
}

func (t *Transport) countPeersOnPath(path Path) (count int) {
	for _, p := range t.membership.Load().peers {
		if p != nil && p.liveRoundTripNs.Load() != 0 && p.getPath() == path {
			count++
		}
	}
	return count
}

// outgoingFrame is a frame on its way to several recipients.
type outgoingFrame struct {
	queuedFrame
	lane Lane
	// message is created for the first recipient that gets datagrams, and the others share its parity.
	message *datagram.Message
}

// sendFrame queues outgoing as datagrams if possible, and otherwise for its lane's connection.
func (p *peer) sendFrame(outgoing *outgoingFrame) {
	t, session, messageType := p.transport, p.findActiveSession(), protocol.MessageType(outgoing.frame[0])
	class, err := slices.Index(datagramLanes[:], outgoing.lane), datagram.ErrInactive
	isAllowed := t.endpoint != nil && t.config.AllowsDatagrams(messageType)
	if isAllowed && outgoing.lane == LaneHistory {
		p.requireBlockLane(outgoing.queuedAt)
	}
	if isAllowed && session != nil && p.capabilities.Load().MessageTypes.Contains(messageType) {
		if outgoing.message == nil {
			outgoing.message = datagram.NewMessage(datagram.Class(class), outgoing.frame)
		}
		err = session.SendMessage(outgoing.message, p.getDueTime(outgoing.queuedFrame))
	}
	switch {
	case err == nil:
		t.metrics.lanes[outgoing.lane].sentMessages.Inc()
	case errors.Is(err, datagram.ErrQueueFull) && outgoing.lane != LaneHistory:
		t.metrics.countDrops(outgoing.lane, dropQueueFull, 1)
	default:
		p.enqueueFrame(outgoing.lane, outgoing.queuedFrame)
	}
}

// requireBlockLane dials the lane that carries the datagram session. It is not warm between far members without a role.
func (p *peer) requireBlockLane(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.links[LaneBlock].isWarm && p.canDialLocked(LaneBlock, now) {
		p.startDialLocked(LaneBlock, now)
	}
}

func (c *connection) handleDatagramFrame(class datagram.Class, frame []byte) {
	lane, messageType, sizeBytes := datagramLanes[class], protocol.MessageType(frame[0]), len(frame)-frameHeaderSizeBytes
	p, t, permits := c.peer, c.peer.transport, c.peer.links[lane].datagramPermits
	if !permits.acquirePermit(c.closed) {
		return // The backlogs of other sessions wait for the handler, and this one is closed.
	}
	defer permits.releasePermit()
	if t.ctx.Err() != nil || t.membership.Load().findPeer(p.index) != p {
		return // The frame waited for the handler while the peer's key was replaced, or the transport stopped.
	}
	var err error
	if maxSizeBytes := limits[lane].maxPayloadBytes; sizeBytes < 0 || sizeBytes > maxSizeBytes {
		err = fmt.Errorf("size %d is outside the %s lane's range 0 to %d", sizeBytes, lane, maxSizeBytes)
	} else {
		c.lastMessageAtNs.Store(int64(t.getUptime()))
		err = p.handleMessage(lane, messageType, frame[frameHeaderSizeBytes:])
	}
	if err != nil {
		p.closeConnection(c, c.rejectMessage(messageType, err))
	}
}

// getLastDatagramAckAtLocked returns zero unless the session of c is active. While it is, a connection that
// waits for a retransmission is no sign that the peer is down.
func (c *connection) getLastDatagramAckAtLocked(now time.Duration) time.Duration {
	if c.datagrams == nil || c.datagrams.GetState() != datagram.StateActive {
		return 0
	}
	return now - c.datagrams.GetTimeSinceAck()
}

// showsLongRoute reports whether all of the latest round trips exceed what a queue on a short path usually adds.
func (f *sampleFilter) showsLongRoute() bool {
	const minRoundTrip = 300 * time.Millisecond
	return !slices.ContainsFunc(f.window[:], func(entry sample) bool { return entry.roundTrip < minRoundTrip })
}
