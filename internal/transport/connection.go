package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/transport/datagram"
)

// connection is one authenticated TLS session. It has a reader goroutine, and a writer goroutine
// only while there is something to write.
type connection struct {
	peer     *peer
	lane     Lane
	isDialer bool
	sequence uint64 // Assigned by the member with the lower index.
	socket   *socket
	session  *tls.Conn
	// capabilities are those of the remote process.
	capabilities protocol.Capabilities
	closed       chan struct{} // Closed when isClosed is set.

	lastMessageAtNs atomic.Int64 // In either direction; probes do not count.
	isReceiving     atomic.Bool  // From the header of a message until Handle has returned.
	isHandling      atomic.Bool
	owesReply       atomic.Bool // The peer expects to hear from this connection.

	// Guarded by peer.mutex:
	isClosed, isWriting, isProbeDue        bool
	lastWriteAt, lastProbeAt, supersededAt time.Duration
	awaitsReplySince                       time.Duration // The first write that awaits a reply, or zero.
	receivedProbe                          probe         // The latest, which the next probe echoes.
	probeReceivedAt                        time.Duration
	restartPolicy                          restartPolicy
	datagrams                              *datagram.Session // Nil unless both hellos offered one.
}

// getLastReadAt returns when bytes last arrived over TCP. Backpressure from Handle is not the peer's silence.
func (c *connection) getLastReadAt(now time.Duration) time.Duration {
	if c.isHandling.Load() {
		return now
	}
	return time.Duration(c.socket.lastReadAtNs.Load())
}

// getLastHeardAtLocked returns when the peer last showed that it is live.
func (c *connection) getLastHeardAtLocked(now time.Duration) time.Duration {
	return max(c.getLastReadAt(now), c.getLastDatagramAckAtLocked(now))
}

// isReplyOverdueLocked ignores the time before resumedAt. Datagrams only postpone the timeout, because some types need TCP.
func (c *connection) isReplyOverdueLocked(now, resumedAt time.Duration) bool {
	timing := &c.peer.transport.timing
	timeout := timing.replyTimeout
	if c.peer.hasRecentDatagramsLocked(now) {
		timeout = timing.datagramReplyTimeout
	}
	return c.awaitsReplySince != 0 && now-max(c.awaitsReplySince, resumedAt) > timeout
}

func (c *connection) readFrames() {
	var header [frameHeaderSizeBytes]byte
	var err error
	for err == nil {
		if _, err = io.ReadFull(c.session, header[:]); err == nil {
			err = c.readFrame(decodeFrameHeader(header))
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	c.peer.closeConnection(c, err)
}

func (c *connection) readFrame(messageType protocol.MessageType, sizeBytes uint32) error {
	if messageType == probeMessageType {
		return c.readProbe(sizeBytes)
	}
	if maxSizeBytes := limits[c.lane].maxPayloadBytes; sizeBytes > uint32(maxSizeBytes) {
		return c.rejectMessage(messageType, fmt.Errorf("size %d exceeds the %s lane's maximum %d", sizeBytes, c.lane, maxSizeBytes))
	}
	t, permits := c.peer.transport, c.peer.links[c.lane].streamPermits
	c.isReceiving.Store(true)
	c.isHandling.Store(true)
	if !permits.acquirePermit(c.closed) {
		return net.ErrClosed
	}
	defer permits.releasePermit()
	c.socket.lastReadAtNs.Store(int64(t.getUptime()))
	c.isHandling.Store(false)
	payload, err := t.receiveBudget.readPayload(c.session, int(sizeBytes), c.socket)
	if err != nil {
		return fmt.Errorf("read a message of %d bytes: %w", sizeBytes, err)
	}
	c.isHandling.Store(true)
	if err := c.peer.handleMessage(c.lane, messageType, payload); err != nil {
		return c.rejectMessage(messageType, err)
	}
	nowNs := int64(t.getUptime())
	c.socket.lastReadAtNs.Store(nowNs)
	c.lastMessageAtNs.Store(nowNs)
	c.owesReply.Store(true)
	c.isHandling.Store(false)
	c.isReceiving.Store(false)
	return nil
}

func (p *peer) handleMessage(lane Lane, messageType protocol.MessageType, payload []byte) error {
	t := p.transport
	t.metrics.lanes[lane].receivedMessages.Inc()
	switch {
	case !t.capabilities.MessageTypes.Contains(messageType):
		t.metrics.ignoredMessages.Inc()
		return nil
	case p.isRemoved:
		return t.config.HandleRemoved(p.index, messageType, payload)
	}
	return t.config.Handle(p.index, messageType, payload)
}

func (c *connection) rejectMessage(messageType protocol.MessageType, cause error) error {
	c.peer.transport.metrics.invalidMessages.Inc()
	return fmt.Errorf("invalid message of type %d: %w", messageType, cause)
}

func (c *connection) startWriterLocked() {
	if !c.isWriting {
		c.isWriting = true
		c.peer.transport.goroutines.Go(c.writeFrames)
	}
}

func (c *connection) writeFrames() {
	buffers := writeBufferPool.Get().(*writeBuffers)
	defer writeBufferPool.Put(buffers)
	for c.takeFrames(buffers) {
		if err := buffers.writeFrames(c.session, c.socket); err != nil {
			c.peer.closeConnection(c, err)
			return
		}
	}
}

// takeFrames moves the next write's frames to buffers, or ends the writer's turn and returns false.
func (c *connection) takeFrames(buffers *writeBuffers) bool {
	p, t := c.peer, c.peer.transport
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l, now := &p.links[c.lane], t.getUptime()
	t.metrics.countDrops(c.lane, dropStale, l.queue.dropStale(now))
	hasMessages := !l.queue.isEmpty()
	if l.active != c || (!hasMessages && !c.isProbeDue) {
		c.isWriting = false
		return false
	}
	expectsReply := hasMessages || p.isMonitoredLocked(c.lane)
	if c.isProbeDue || now-c.lastProbeAt >= t.timing.probeInterval {
		buffers.plaintext = c.buildProbeLocked(now, expectsReply).appendFrame(buffers.plaintext)
		c.isProbeDue, c.lastProbeAt = false, now
	}
	buffers.dueAt = time.Time{}
	if hasMessages && c.lane != LaneControl {
		buffers.dueAt = p.getDueTime(l.queue.entries[0])
	}
	for sizeBytes := 0; !l.queue.isEmpty() && sizeBytes < maxWriteSizeBytes; {
		frame := l.queue.popFrame()
		// The check is per connection, because the peer may have changed its build since the frame was queued.
		if !c.capabilities.MessageTypes.Contains(protocol.MessageType(frame[0])) {
			t.metrics.countDrops(c.lane, dropUnsupported, 1)
			continue
		}
		buffers.frames, sizeBytes = append(buffers.frames, frame), sizeBytes+len(frame)
	}
	if len(buffers.frames) == 0 && len(buffers.plaintext) == 0 {
		// Every frame was unsupported, so the peer receives nothing to which it could reply.
		c.isWriting = false
		return false
	}
	if hasMessages {
		t.metrics.lanes[c.lane].sentMessages.Add(float64(len(buffers.frames)))
		c.lastMessageAtNs.Store(int64(now))
	}
	if expectsReply && c.getLastReadAt(now) >= c.awaitsReplySince {
		c.awaitsReplySince = now
	}
	c.lastWriteAt = now
	c.owesReply.Store(false)
	return true
}
