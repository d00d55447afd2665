package datagram

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/transport/ratecontrol"
)

const (
	// maxRoundTrip is the longest round trip of a supported network.
	maxRoundTrip = 2 * time.Second
	// keepAliveInterval keeps the state of firewalls, and finds a failure of an idle path.
	keepAliveInterval = 5 * time.Second
	// tailPingDelay follows the last symbol of a message, so that the acknowledgment reveals a loss at its end.
	tailPingDelay = 3 * reorderingWindow
	// A probe is a ping of the full size. A path that is not active gets one per probeInterval, and per keepAliveInterval
	// after probingTimeout. An active path with overdue acknowledgments gets one per minRecoveryProbeInterval at most.
	probeInterval            = 250 * time.Millisecond
	probingTimeout           = maxRoundTrip + 4*probeInterval
	minRecoveryProbeInterval = 100 * time.Millisecond
	// failureMargin is the time that probes have beyond two round trips. It exceeds a usual outage.
	failureMargin = 600 * time.Millisecond
	// A failed path is not probed for a hold time. That doubles with each failure, unless the path was active for maxHoldTime.
	minHoldTime = time.Second
	maxHoldTime = time.Minute
)

// pathMonitor decides whether a session's packets reach its peer.
type pathMonitor struct {
	// failingSince is the send time of a lost packet of failingSizeBytes after which none as large has arrived. Small
	// packets thus cannot hide an MTU black hole. failingSizeBytes is zero if there is no such packet.
	failingSince     time.Duration
	failingSizeBytes int
	hasExcessiveLoss bool // A message has exceeded maxRetransmissionFactor.
	needsTailPing    bool
	// lastProbeAt is the send time of the latest packet of the full size, since any such packet serves as a probe.
	lastProbeAt time.Duration

	probingStartsAt, activatedAt, holdTime time.Duration
}

func (s *Session) setSending(isEnabled bool, now time.Duration) {
	switch state := s.GetState(); {
	case state == StateClosed:
	case !isEnabled:
		s.stopSending(StatePassive)
	case state == StatePassive:
		s.state.Store(uint32(StateProbing))
		s.probingStartsAt = now
		s.scheduleControl(now)
	}
}

func (s *Session) recordPathOutcome(packet *sentPacket, isLost bool, now time.Duration) {
	switch {
	case isLost && s.failingSizeBytes == 0:
		s.failingSince, s.failingSizeBytes = packet.sentAt, packet.sizeBytes
	case !isLost && packet.sizeBytes >= s.failingSizeBytes:
		s.failingSizeBytes = 0
		if s.GetState() != StateActive { // Such a session sends only probes.
			s.state.Store(uint32(StateActive))
			s.activatedAt = now
		}
	}
}

func (s *Session) getAckTimeout() time.Duration { return s.roundTrip + s.roundTrip/8 + 2*maxAckDelay }

// getUnconfirmedSince returns the send time of the oldest packet for which an active path still has to show that it works.
func (s *Session) getUnconfirmedSince() (sentAt time.Duration, isUnconfirmed bool) {
	if s.failingSizeBytes != 0 {
		return s.failingSince, true
	}
	if len(s.unresolved) > 0 {
		return s.unresolved[0].sentAt, true
	}
	return 0, false
}

// getProbeTime returns when the next probe is due.
func (s *Session) getProbeTime() time.Duration {
	switch state := s.GetState(); {
	case state == StatePassive || state == StateClosed:
	case state == StateActive:
		if sentAt, isUnconfirmed := s.getUnconfirmedSince(); isUnconfirmed {
			return max(sentAt+s.getAckTimeout(), s.lastProbeAt+max(minRecoveryProbeInterval, s.roundTrip/4))
		}
	case s.lastProbeAt <= s.probingStartsAt:
		return s.probingStartsAt + 1
	case s.lastProbeAt < s.probingStartsAt+probingTimeout:
		return s.lastProbeAt + probeInterval
	default:
		return s.lastProbeAt + keepAliveInterval
	}
	return unscheduled
}

// getPingTime returns when the next ping of any size is due.
func (s *Session) getPingTime() time.Duration {
	interval := keepAliveInterval
	switch {
	case s.GetState() != StateActive:
		return s.getProbeTime()
	case s.needsTailPing:
		interval = tailPingDelay
	case s.isPeerBacklogged: // Only an acknowledgment ends the pause.
		interval = minRecoveryProbeInterval
	}
	return min(s.getProbeTime(), s.lastSentAt+interval)
}

// checkPath changes the state of a path that does not work, and returns when it must run again.
func (s *Session) checkPath(now time.Duration) time.Duration {
	if state := s.GetState(); state != StateActive {
		s.discardPackets(now - probingTimeout)
		s.controller.UpdateRate(now)
		if state == StateProbing && now >= s.probingStartsAt+probingTimeout {
			s.state.Store(uint32(StateBlocked))
		}
		return unscheduled
	}
	failsAt := unscheduled
	if sentAt, isUnconfirmed := s.getUnconfirmedSince(); isUnconfirmed {
		failsAt = min(max(sentAt, s.engine.resumedAt), sentAt+maxRoundTrip) + 2*s.getAckTimeout() + failureMargin
	}
	// Behind a firewall that throttles UDP, TCP may be much faster.
	if now < failsAt && !s.hasExcessiveLoss && !s.controller.IsThrottled() {
		return failsAt
	}
	if now-s.activatedAt >= maxHoldTime {
		s.holdTime = 0
	}
	s.holdTime = min(max(2*s.holdTime, minHoldTime), maxHoldTime)
	s.stopSending(StateBlocked)
	s.probingStartsAt, s.acknowledgedBytes = now+s.holdTime, 0
	if s.controller.IsThrottled() {
		s.probingStartsAt, s.controller = now+maxHoldTime, ratecontrol.NewPathController()
	}
	s.engine.metrics.pathFailures.Inc()
	return unscheduled
}

// writeControlPackets runs the timers, writes the acknowledgment, the urgent symbols and the ping that are due, and
// returns when it must run again.
func (s *Session) writeControlPackets(batch *sendBatch, now time.Duration) time.Duration {
	dueAt := min(s.checkPath(now), s.dropStaleMessages(now))
	if now >= s.ackDueAt {
		s.writeAck(batch, now)
	}
	dueAt = min(dueAt, s.writeSymbols(batch, now, urgentQueue, retransmissionQueue))
	if now >= s.getProbeTime() {
		s.writePing(batch, now, fullPacketSizeBytes-packetOverheadBytes, nil)
	} else if now >= s.getPingTime() {
		s.writePing(batch, now, 0, nil)
	}
	return min(dueAt, s.ackDueAt, s.getPingTime())
}
