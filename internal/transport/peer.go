package transport

import (
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/transport/datagram"
)

// peer is another member under one identity key and address.
type peer struct {
	transport *Transport
	index     protocol.MemberIndex
	key       protocol.PublicKey
	address   string
	isRemoved bool // A removed member is never dialed, and never counts as live.
	resolved  resolvedAddresses

	liveRoundTripNs   atomic.Int64                          // Zero while the peer is not live.
	reconnectsUntilNs atomic.Int64                          // See expectReconnection.
	sendWindowBytes   atomic.Int64                          // That of the block lane, or zero if unknown.
	capabilities      atomic.Pointer[protocol.Capabilities] // From the latest handshake; nil before the first.
	datagrams         atomic.Pointer[datagram.Session]      // That of the block lane's active connection, or nil.

	mutex       sync.Mutex // Guards the fields below, and the marked fields of the peer's connections.
	links       [laneCount]link
	samples     sampleFilter
	incarnation uint64 // That of the latest connection.
	isClosed    bool
	lastError   error
	// hasReplyTimedOut is set from a reply timeout until the next handshake.
	hasReplyTimedOut bool
	// datagramsActiveAt is the last tick at which the datagram session was active, or zero.
	datagramsActiveAt time.Duration
	readTCPState      func(net.Conn) (state tcpState, isKnown bool) // Tests replace it.
}

// link is the state of one lane to one peer. It outlives its connections.
type link struct {
	queue      sendQueue
	active     *connection
	superseded *connection // Only read, until the peer has switched to active as well.
	isWarm     bool
	isDialing  bool
	nextDialAt time.Duration
	// identityOffset is the distance from the registered identity to the one for the next dial.
	identityOffset int
	// These need no lock.
	streamPermits, datagramPermits framePermits
}

func newPeer(t *Transport, index protocol.MemberIndex, member *protocol.Member) *peer {
	p := &peer{transport: t, index: index, key: member.Keys.Identity, address: member.Address, isRemoved: member.State == protocol.MemberRemoved, readTCPState: readTCPState}
	for lane := range laneCount {
		p.links[lane].queue = sendQueue{limits: &limits[lane], totalBytes: &t.queuedBytes}
		p.links[lane].streamPermits, p.links[lane].datagramPermits = newFramePermits(), newFramePermits()
	}
	return p
}

// enterEpoch sets the warm lanes, and forgets rejections, which the new epoch may resolve.
func (p *peer) enterEpoch(isWarm [laneCount]bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for lane := range laneCount {
		l := &p.links[lane]
		l.isWarm, l.identityOffset, l.nextDialAt = isWarm[lane], 0, 0
	}
}

// isMonitoredLocked reports whether lane carries heartbeats when idle. One warm lane per peer
// suffices for liveness; the others are checked only when they carry data.
func (p *peer) isMonitoredLocked(lane Lane) bool {
	for _, candidate := range [...]Lane{LaneControl, LaneBlock} {
		if p.links[candidate].isWarm {
			return lane == candidate
		}
	}
	return true
}

// needsHeartbeatLocked reports whether lane is the monitored one, and no lane has written to the peer recently.
func (p *peer) needsHeartbeatLocked(lane Lane, now time.Duration) bool {
	for index := range p.links {
		if c := p.links[index].active; c != nil && now-c.lastWriteAt < p.transport.timing.heartbeatInterval {
			return false
		}
	}
	return p.isMonitoredLocked(lane)
}

func (p *peer) enqueueFrame(lane Lane, entry queuedFrame) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasBlockConnection := p.links[LaneBlock].isWarm || p.links[LaneBlock].active != nil
	if lane == LaneControl && !p.links[LaneControl].isWarm && hasBlockConnection {
		// An occasional request is not worth another handshake.
		lane = LaneBlock
	}
	l := &p.links[lane]
	switch {
	case p.isClosed:
		p.transport.metrics.countDrops(lane, dropUnknownPeer, 1)
	case !l.queue.pushFrame(entry):
		p.transport.metrics.countDrops(lane, dropQueueFull, 1)
	case l.active != nil:
		l.active.startWriterLocked()
	case p.canDialLocked(lane, entry.queuedAt):
		p.startDialLocked(lane, entry.queuedAt)
	}
}

func (p *peer) canDialLocked(lane Lane, now time.Duration) bool {
	l := &p.links[lane]
	if p.transport.membership.Load().isSelfRemoved && (lane != LaneHistory || (p.liveRoundTripNs.Load() == 0 && !p.transport.isRemainingOwnNode(p.index))) {
		return false // A removed node only responds or hands off, and the peer has opened every lane but that of history.
	}
	return !p.isRemoved && l.active == nil && !l.isDialing && now >= l.nextDialAt && p.transport.isRunning.Load()
}

func (p *peer) startDialLocked(lane Lane, now time.Duration) {
	t, l := p.transport, &p.links[lane]
	l.isDialing, l.nextDialAt = true, now+t.timing.redialInterval
	t.goroutines.Go(func() {
		err := t.dialPeer(p, lane)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if l.isDialing = false; err != nil {
			p.lastError = err
			t.metrics.failedDials.Inc()
		}
		if isRejection(err) && p.recordRejectionLocked(l) {
			l.nextDialAt = now + t.timing.rejectedRedialInterval
		}
	})
}

// attachConnection adopts an authenticated connection. Of two connections on one lane, both members keep the
// one with the higher sequence, whatever the order in which their handshakes complete.
func (p *peer) attachConnection(c *connection, incarnation uint64, roundTripBound time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		c.socket.Close()
		return
	}
	if incarnation != p.incarnation {
		p.incarnation = incarnation
		p.closeConnectionsLocked(errors.New("the peer restarted"))
	}
	t, l, now := p.transport, &p.links[c.lane], p.transport.getUptime()
	p.capabilities.Store(new(c.capabilities))
	c.socket.sampled.peer = p
	t.metrics.lanes[c.lane].connections.Inc()
	t.goroutines.Go(c.readFrames)
	if c.offersDatagrams() && c.capabilities.MessageTypes.Contains(datagramCapability) {
		t.goroutines.Go(c.maintainDatagramSession)
	}
	loser := c
	if l.active == nil || c.sequence > l.active.sequence {
		loser, l.active = l.active, c
		p.publishSessionLocked()
		c.isProbeDue = true
		c.startWriterLocked()
	}
	if loser != nil {
		p.closeConnectionLocked(l.superseded, nil)
		l.superseded, loser.supersededAt = loser, now
	}
	for lane := range laneCount {
		p.links[lane].nextDialAt = 0
	}
	p.lastError, p.hasReplyTimedOut = nil, false
	p.samples.addSample(sample{roundTrip: roundTripBound})
	p.updateLivenessLocked(now)
}

func (p *peer) closeConnection(c *connection, cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeConnectionLocked(c, cause)
}

// closeConnectionLocked ignores a nil or closed connection. cause is nil unless c failed.
func (p *peer) closeConnectionLocked(c *connection, cause error) {
	if c == nil || c.isClosed {
		return
	}
	c.isClosed = true
	close(c.closed)
	t, l, now := p.transport, &p.links[c.lane], p.transport.getUptime()
	// Close waits for a write in progress on some net.Conn implementations, so it runs unlocked.
	t.goroutines.Go(func() { c.socket.closeSocket(cause != nil) })
	t.metrics.lanes[c.lane].connections.Dec()
	if c.datagrams != nil {
		c.datagrams.Close()
	}
	if c == l.superseded {
		l.superseded = nil
		return
	}
	// Both members notice the close at once; the jitter makes simultaneous dials unlikely.
	l.active, l.nextDialAt = nil, now+rand.N(t.timing.redialInterval/2)
	p.publishSessionLocked()
	if cause != nil {
		p.lastError = cause
		t.metrics.failedConnections.Inc()
		t.config.Logger.Debug("closed a peer connection", "peer", p.index, "lane", c.lane, "error", cause)
	}
	p.updateLivenessLocked(now)
}

func (p *peer) closeConnectionsLocked(cause error) {
	for lane := range laneCount {
		p.closeConnectionLocked(p.links[lane].superseded, cause)
		p.closeConnectionLocked(p.links[lane].active, cause)
	}
}

// closePeer disconnects the peer permanently.
func (p *peer) closePeer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.closeConnectionsLocked(nil)
	for lane := range laneCount {
		p.links[lane].queue.clearFrames()
	}
}

func (p *peer) wasHeardWithinLocked(now, duration time.Duration) bool {
	for lane := range laneCount {
		if c := p.links[lane].active; c != nil && now-c.getLastHeardAtLocked(now) < duration {
			return true
		}
	}
	return false
}

func (p *peer) updateLivenessLocked(now time.Duration) {
	var roundTrip time.Duration
	if !p.isRemoved && p.wasHeardWithinLocked(now, p.transport.timing.livenessTimeout) {
		roundTrip = p.samples.roundTrip
	}
	p.liveRoundTripNs.Store(int64(roundTrip))
}

// runTimers runs the timers of the peer. A dial that only warms a link takes one from dialBudget.
func (p *peer) runTimers(now, resumedAt time.Duration, dialBudget *int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return
	}
	if now-resumedAt >= p.transport.timing.heartbeatInterval {
		p.updateLivenessLocked(now)
	}
	p.monitorDatagramsLocked(now)
	for lane := range laneCount {
		l := &p.links[lane]
		p.transport.metrics.countDrops(lane, dropStale, l.queue.dropStale(now))
		if l.superseded != nil && now-l.superseded.supersededAt > p.transport.timing.replyTimeout {
			p.closeConnectionLocked(l.superseded, nil)
		}
		switch {
		case l.active != nil:
			p.maintainConnectionLocked(l.active, now, resumedAt)
		case !p.canDialLocked(lane, now):
		case !l.queue.isEmpty():
			p.startDialLocked(lane, now)
		// While the peer is unreachable, dials on one lane suffice to notice its return. After a failure of the path the lanes
		// are dialed together, because the signers that wait for it would otherwise wait for two handshakes in a row.
		case l.isWarm && *dialBudget > 0 && (p.isMonitoredLocked(lane) || p.liveRoundTripNs.Load() != 0 || p.hasReplyTimedOut):
			*dialBudget--
			p.startDialLocked(lane, now)
		}
	}
	if p.hasReplyTimedOut && p.liveRoundTripNs.Load() == 0 {
		// The idle lanes cross the same failed path.
		p.closeConnectionsLocked(errReplyTimeout)
	}
}

var errReplyTimeout = errors.New("the peer did not respond within the reply timeout")

func (p *peer) maintainConnectionLocked(c *connection, now, resumedAt time.Duration) {
	timing := &p.transport.timing
	c.maintainCongestionControlLocked(now)
	if c.getLastReadAt(now) >= c.awaitsReplySince {
		c.awaitsReplySince = 0
	}
	if c.awaitsReplySince == 0 && c.isWriting && now-c.lastWriteAt >= timing.heartbeatInterval {
		c.awaitsReplySince = now // A blocked write sends no heartbeat, but awaits the peer all the same.
	}
	switch isReceiving := c.isReceiving.Load(); {
	case c.isReplyOverdueLocked(now, resumedAt):
		p.closeConnectionLocked(c, errReplyTimeout)
		p.hasReplyTimedOut = true
	case !p.links[c.lane].isWarm && !c.isWriting && !isReceiving && now-time.Duration(c.lastMessageAtNs.Load()) > timing.idleTimeout:
		p.closeConnectionLocked(c, nil)
	case now-c.lastWriteAt >= timing.heartbeatInterval && (p.needsHeartbeatLocked(c.lane, now) || isReceiving || c.owesReply.Load()):
		c.isProbeDue = true
		c.startWriterLocked()
	}
}
