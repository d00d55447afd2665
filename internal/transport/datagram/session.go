package datagram

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/transport/ratecontrol"
)

// Class selects a message's priority, and the goroutine that handles it.
type Class uint8

// The classes.
const (
	ClassControl Class = iota // If it is small, it precedes all other messages.
	ClassBulk
	// ClassHistory takes at most half of a session's queue. The recipient gets it as ClassBulk.
	ClassHistory
	classCount = ClassHistory // The number of classes in packets.
)

// State tells whether a session sends messages. It receives them in every state but StateClosed.
type State uint32

// The states.
const (
	StatePassive State = iota // Session.SetSending has not enabled it.
	StateProbing              // No packet of the full size has been acknowledged yet.
	StateActive
	StateBlocked // The path has failed, or the first probes were lost. Probes continue.
	StateClosed
)

// SessionConfig holds a session's peer and callbacks. Each handler runs on its own goroutine, and may block.
type SessionConfig struct {
	// Export must belong to a connection for which no session has been opened before: a second one would repeat nonces.
	Export      Exporter
	IsTLSClient bool
	// Peer is that of uplink.Delivery.
	Peer int
	// Address is the only destination of the session's packets, until Session.SetAddress. The source address of a received packet is ignored.
	Address netip.AddrPort
	// HasRole reports whether the peer signs or produces. Only then do its reports measure the link that all sessions share. It must not block.
	HasRole func() bool
	// HandleMessage owns payload. It gets the messages of one class one at a time, each at most once, in any order.
	HandleMessage func(class Class, payload []byte)
	// HandleFallback gets each unacknowledged message when the session leaves StateActive. The peer may have received it.
	HandleFallback func(class Class, payload []byte)
	// HandleError reports that the session has ended, because the peer has violated the protocol.
	HandleError func(err error)
}

// Session exchanges messages with one peer. Its methods are safe for concurrent use.
type Session struct {
	endpoint *Endpoint
	engine   *engine
	config   SessionConfig

	state         atomic.Uint32
	lastAckAtNs   atomic.Int64
	windowBytes   atomic.Int64
	lossRatioBits atomic.Uint64 // The float64 for layout.computeParityCount.

	// Endpoint.mutex guards the rest.
	sendKeys, receiveKeys *keySchedule
	controller            *ratecontrol.Controller
	// controlDueAt is when writeControlPackets must run, and bulkDueAt when the queues that are not urgent can continue.
	controlDueAt, bulkDueAt time.Duration
	sender
	recovery
	delayHistory
	pathMonitor
	receiver
	assembler
}

// maxInitialNumber bounds the random first packet number. A peer that does not receive at its address cannot acknowledge it.
const maxInitialNumber = 1 << (generationBits - 1)

func (e *engine) openSession(config SessionConfig, now time.Duration) (*Session, error) {
	s := &Session{engine: e, config: config, controller: ratecontrol.NewPathController()}
	s.controlDueAt, s.bulkDueAt, s.minQueueDelay = unscheduled, unscheduled, unknownDelay
	var err error
	if s.sendKeys, err = newKeySchedule(config.Export, config.IsTLSClient); err != nil {
		return nil, err
	}
	if s.receiveKeys, err = newKeySchedule(config.Export, !config.IsTLSClient); err != nil {
		return nil, err
	}
	if e.sessionsByID[s.receiveKeys.sessionID] != nil {
		return nil, fmt.Errorf("session ID %016x is already in use", s.receiveKeys.sessionID)
	}
	s.nextNumber, s.ackDueAt = 1+e.random.Uint64N(maxInitialNumber), unscheduled
	s.firstNumber, s.packetAllowance, s.incomplete = s.nextNumber, maxPacketBurstCount, map[uint64]*reassembly{}
	s.drawSkippedNumber()
	s.publishEstimates(now)
	e.sessionsByID[s.receiveKeys.sessionID], e.sessions = s, append(e.sessions, s)
	return s, nil
}

// GetState takes no lock.
func (s *Session) GetState() State { return State(s.state.Load()) }

// GetWindowBytes returns the bytes that the session carries in one round trip. It takes no lock.
func (s *Session) GetWindowBytes() int { return int(s.windowBytes.Load()) }

func (s *Session) scheduleControl(dueAt time.Duration) {
	s.controlDueAt, s.engine.wakeAt = min(s.controlDueAt, dueAt), min(s.engine.wakeAt, dueAt)
}

func (s *Session) scheduleQueues(now time.Duration) {
	for index := range s.queues {
		switch {
		case len(s.queues[index]) == 0:
		case index < retransmissionQueue:
			s.scheduleControl(max(now, s.queues[index][0].dueAt))
		case s.bulkDueAt > now+maxPacingWait:
			s.bulkDueAt = min(s.bulkDueAt, max(now, s.queues[index][0].dueAt))
			s.engine.wakeAt = min(s.engine.wakeAt, s.bulkDueAt)
		}
	}
}

func (s *Session) handleFrame(number uint64, plaintext []byte, receivedAt, now time.Duration) error {
	received, err := parseFrame(plaintext)
	switch {
	case err != nil:
	case received.frameType == ackFrame:
		s.packetAllowance -= ackPacketCount - 1
		err = s.handleAck(&received.ack, receivedAt, now)
	case received.frameType == symbolFrame:
		if !s.hasMemoryFor(received.header) {
			s.engine.metrics.memoryLimitedPackets.Inc()
			return nil
		}
		err = s.addSymbol(received.header, received.symbol, now)
	}
	if err == nil {
		s.recordArrival(number, &received, receivedAt, now)
	}
	return err
}

// abortSession leaves s in engine.sessions, over which a caller may be iterating, until Close.
func (s *Session) abortSession(cause error) {
	s.stopSession()
	s.engine.tasks = append(s.engine.tasks, func() { s.config.HandleError(cause) })
}

func (s *Session) stopSession() {
	if s.GetState() == StateClosed {
		return
	}
	s.stopSending(StateClosed)
	for _, message := range s.incomplete {
		s.dropReassembly(message)
	}
	s.ackDueAt = unscheduled
	delete(s.engine.sessionsByID, s.receiveKeys.sessionID)
}

func (e *engine) closeSession(s *Session) {
	s.stopSession()
	e.sessions = slices.DeleteFunc(e.sessions, func(other *Session) bool { return other == s })
}
