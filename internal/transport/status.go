package transport

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
)

// PeerStatus describes a peer that is connected or that this node tries to keep connected.
type PeerStatus struct {
	Member protocol.MemberIndex
	IsLive bool
	Path   Path
	// RoundTripTime and ClockOffset are zero unless IsLive. ClockOffset is the peer's reported time minus
	// the local wall clock, and is meaningful if HasClockOffset.
	RoundTripTime, ClockOffset time.Duration
	HasClockOffset             bool
	ConnectionCount            int
	QueuedBytes                int
	// LastError is the latest failure of a dial or connection since the last successful handshake.
	LastError string
}

// GetRoundTripTime implements protocol.PeerView without taking a lock. It returns false for Self.
func (t *Transport) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	p := t.membership.Load().findPeer(member)
	if p == nil {
		return 0, false
	}
	roundTrip := time.Duration(p.liveRoundTripNs.Load())
	return roundTrip, roundTrip != 0
}

// GetJitter implements protocol.JitterView.
func (t *Transport) GetJitter(member protocol.MemberIndex) time.Duration {
	p := t.membership.Load().findPeer(member)
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.samples.computeJitter()
}

// GetSendWindow implements protocol.SendWindowView without taking a lock.
func (t *Transport) GetSendWindow(member protocol.MemberIndex) int {
	if p := t.membership.Load().findPeer(member); p != nil {
		if session := p.findActiveSession(); session != nil {
			return session.GetWindowBytes()
		}
		return int(p.sendWindowBytes.Load())
	}
	return 0
}

// IsKeptConnected reports whether a connection to member stays open while it is idle.
func (t *Transport) IsKeptConnected(member protocol.MemberIndex) bool {
	p := t.membership.Load().findPeer(member)
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.links[LaneControl].isWarm || p.links[LaneBlock].isWarm
}

// WasHeardWithin reports whether an open connection to member has received anything in the last duration. It also
// holds for the time that a live peer needs to connect again after a change of either node's identity key or address.
func (t *Transport) WasHeardWithin(member protocol.MemberIndex, duration time.Duration) bool {
	p, now := t.membership.Load().findPeer(member), t.getUptime()
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.wasHeardWithinLocked(now, duration) || now < time.Duration(p.reconnectsUntilNs.Load())
}

// GetCapabilities returns what member advertised in its latest handshake, without taking a lock. It
// returns false for a peer that has not connected yet. For Self, it returns this build's capabilities.
func (t *Transport) GetCapabilities(member protocol.MemberIndex) (protocol.Capabilities, bool) {
	if member == t.config.Self {
		return t.capabilities, true
	}
	if p := t.membership.Load().findPeer(member); p != nil {
		if capabilities := p.capabilities.Load(); capabilities != nil {
			return *capabilities, true
		}
	}
	return protocol.Capabilities{}, false
}

// GetPeers returns, in ascending order, the peers that are connected or should be.
func (t *Transport) GetPeers() []PeerStatus {
	var statuses []PeerStatus
	for _, p := range t.membership.Load().peers {
		if p == nil || p.isRemoved {
			continue
		}
		if status, isRelevant := p.getStatus(); isRelevant {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

func (p *peer) getStatus() (status PeerStatus, isRelevant bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status = PeerStatus{Member: p.index, IsLive: p.liveRoundTripNs.Load() != 0, Path: p.getPath()}
	if status.IsLive {
		status.RoundTripTime, status.HasClockOffset = p.samples.roundTrip, p.samples.hasClockOffset
	}
	if status.HasClockOffset {
		status.ClockOffset = time.Until(p.transport.config.Clock.GetReferenceTime().Add(p.samples.clockOffset))
	}
	if p.lastError != nil {
		status.LastError = p.lastError.Error()
	}
	for lane := range laneCount {
		l := &p.links[lane]
		status.QueuedBytes += l.queue.sizeBytes
		if l.active != nil {
			status.ConnectionCount++
		}
		isRelevant = isRelevant || l.isWarm || l.active != nil
	}
	return status, isRelevant
}

// ListClockSamples returns the clock measurement of each live peer that has one.
func (t *Transport) ListClockSamples() []clock.Sample {
	var samples []clock.Sample
	for _, p := range t.membership.Load().peers {
		if p == nil || p.liveRoundTripNs.Load() == 0 {
			continue
		}
		p.mutex.Lock()
		if p.samples.hasClockOffset {
			samples = append(samples, clock.Sample{Member: p.index, Offset: p.samples.clockOffset, MaxError: p.samples.roundTrip / 2})
		}
		p.mutex.Unlock()
	}
	return samples
}

func (t *Transport) countLivePeers() int {
	count := 0
	for _, p := range t.membership.Load().peers {
		if p != nil && p.liveRoundTripNs.Load() != 0 {
			count++
		}
	}
	return count
}
