// Package datagram carries unordered messages over UDP, encrypted with keys from a TLS connection. Reed-Solomon parity repairs
// most losses without a round trip, and a session returns its messages to the caller when its path fails.
// docs/consensus.md has an overview, and journal/decisions/network/datagrams.md has the measurements.
//
// A session carries messages only after a full-size probe is acknowledged. Parity follows the loss that a path has while it
// shows no queue, so congestion adds none. The rate of a path, and of all paths together, falls when packets wait in a long
// or lasting queue. A forged or replayed packet gets no response and changes nothing. A malformed frame, or an
// acknowledgment of an unsent packet, closes the TLS connection.
package datagram

import (
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/transport/uplink"
)

// Endpoint is one UDP socket with its sessions. Its methods are safe for concurrent use.
type Endpoint struct {
	socket     *socket
	getUptime  func() time.Duration
	runTask    func(task func())
	wakeSignal chan struct{}
	closed     chan struct{}
	goroutines sync.WaitGroup

	mutex  sync.Mutex
	engine *engine
}

// Config holds the dependencies of an Endpoint.
type Config struct {
	Address *net.UDPAddr
	// Pacer limits what all sessions and the node's TCP connections send together. The sessions report their deliveries to it.
	Pacer *uplink.Pacer
	// GetMaxFaultyCount returns how many of the peers with SessionConfig.HasRole may lie. So few active sessions do not
	// measure the link. It must not block.
	GetMaxFaultyCount func() int
	// SentBytes and ReceivedBytes count the UDP payloads of the sessions.
	SentBytes, ReceivedBytes prometheus.Counter
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Listen binds config.Address, and serves it until Close.
func Listen(config Config) (*Endpoint, error) {
	socket, err := openSocket(config.Address)
	if err != nil {
		return nil, err
	}
	var seed [32]byte
	cryptorand.Read(seed[:])
	startTime := time.Now()
	e := &Endpoint{
		socket: socket, getUptime: func() time.Duration { return time.Since(startTime) }, wakeSignal: make(chan struct{}, 1),
		closed: make(chan struct{}), engine: newEngine(config, startTime, rand.New(rand.NewChaCha8(seed))),
	}
	e.runTask = e.goroutines.Go
	e.goroutines.Go(e.sendPackets)
	e.goroutines.Go(e.receivePackets)
	return e, nil
}

// Close releases the socket, and waits for the running callbacks. Every session must have been closed.
func (e *Endpoint) Close() error {
	close(e.closed)
	defer e.goroutines.Wait()
	return e.socket.conn.Close()
}

// GetReceiveBufferBytes returns what the kernel has granted of SocketBufferBytes.
func (e *Endpoint) GetReceiveBufferBytes() int { return e.socket.receiveBufferBytes }

// GetUplink returns the rate of all sessions together, or zero if the link has not been full recently, and the
// time by which that rate has made messages miss their dueAt.
func (e *Endpoint) GetUplink() (bytesPerSecond float64, lateness time.Duration) {
	e.updateEngine(func(now time.Duration) {
		if !e.engine.hasEnoughWitnesses {
			return
		}
		if lateness = max(0, e.engine.lateUntil-now); e.engine.aggregate.IsCongested(now) {
			bytesPerSecond = e.engine.aggregate.GetRate()
		}
	})
	return bytesPerSecond, lateness
}

// updateEngine runs update under the lock, and then starts the work that update has caused.
func (e *Endpoint) updateEngine(update func(now time.Duration)) {
	e.mutex.Lock()
	previousWakeAt := e.engine.wakeAt
	update(e.getUptime())
	tasks, isEarlier := e.engine.tasks, e.engine.wakeAt < previousWakeAt
	e.engine.tasks = nil
	e.mutex.Unlock()
	if isEarlier {
		select {
		case e.wakeSignal <- struct{}{}:
		default:
		}
	}
	for _, task := range tasks {
		e.runTask(task)
	}
}

func (e *Endpoint) sendPackets() {
	batch, timer := &sendBatch{}, time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-e.wakeSignal:
		case <-e.closed:
			return
		}
		var wakeAt time.Duration
		e.updateEngine(func(now time.Duration) {
			e.engine.writeBatch(batch, now)
			wakeAt = e.engine.wakeAt
		})
		e.engine.metrics.sendErrors.Add(float64(e.socket.writeBatch(batch)))
		timer.Reset(wakeAt - e.getUptime())
	}
}

// maxSocketDelay bounds the effect of a step of the wall clock, which the kernel's timestamps follow.
const maxSocketDelay = 200 * time.Millisecond

func (e *Endpoint) receivePackets() {
	var runs []receivedRun
	for {
		var err error
		// An unconnected UDP socket has no other permanent error.
		if runs, err = e.socket.readBatch(runs[:0]); errors.Is(err, net.ErrClosed) {
			return
		}
		// In this order, a pause between the two readings makes an arrival later, which the minimum over a sample ignores.
		wallTime, readAt := time.Now(), e.getUptime()
		for _, run := range runs {
			receivedAt := readAt
			if !run.receivedAt.IsZero() {
				receivedAt -= min(max(wallTime.Sub(run.receivedAt), 0), maxSocketDelay)
			}
			e.updateEngine(func(now time.Duration) {
				for packet := range slices.Chunk(run.data, run.packetSizeBytes) {
					e.engine.handlePacket(packet, receivedAt, now)
				}
			})
		}
	}
}

// OpenSession returns a session in StatePassive. The caller must close it.
func (e *Endpoint) OpenSession(config SessionConfig) (session *Session, err error) {
	e.updateEngine(func(now time.Duration) {
		if session, err = e.engine.openSession(config, now); err == nil {
			session.endpoint = e
		}
	})
	return session, err
}

// Close passes the unacknowledged messages to SessionConfig.HandleFallback, and does not wait for callbacks.
func (s *Session) Close() {
	s.endpoint.updateEngine(func(time.Duration) { s.engine.closeSession(s) })
}

// SetSending starts to probe the path, or returns the session to StatePassive.
func (s *Session) SetSending(isEnabled bool) {
	if isEnabled == (s.GetState() == StatePassive) {
		s.endpoint.updateEngine(func(now time.Duration) { s.setSending(isEnabled, now) })
	}
}

// SetAddress replaces SessionConfig.Address. A path that is blocked is probed at once.
func (s *Session) SetAddress(address netip.AddrPort) {
	s.endpoint.updateEngine(func(now time.Duration) {
		if address != s.config.Address && s.GetState() == StateBlocked {
			s.probingStartsAt = now
			s.scheduleControl(now)
		}
		s.config.Address = address
	})
}

// ResetBackoff ends the hold time of a blocked path, so that it is probed at probeInterval, and forgets its earlier failures.
func (s *Session) ResetBackoff() {
	s.endpoint.updateEngine(func(now time.Duration) {
		if s.GetState() == StateBlocked {
			s.probingStartsAt, s.holdTime = now, 0
			s.scheduleControl(now)
		}
	})
}

// SendMessage queues message without blocking, or returns ErrInactive or ErrQueueFull. Of the messages that
// are not urgent, the one with the earliest dueAt leaves first.
func (s *Session) SendMessage(message *Message, dueAt time.Time) (err error) {
	prepared := s.prepareMessage(message)
	prepared.rank = dueAt.Sub(s.engine.startTime)
	s.endpoint.updateEngine(func(now time.Duration) { err = s.queueMessage(prepared, now) })
	return err
}

// GetTimeSinceAck returns how long ago the peer last showed that the path works in both directions. It takes no lock.
func (s *Session) GetTimeSinceAck() time.Duration {
	return s.endpoint.getUptime() - time.Duration(s.lastAckAtNs.Load())
}

func (s *Session) deliverMessages(class Class) {
	for {
		s.endpoint.mutex.Lock()
		message := s.takeDelivery(class)
		s.endpoint.mutex.Unlock()
		if message == nil {
			return
		}
		s.config.HandleMessage(class, message.decodePayload())
	}
}
