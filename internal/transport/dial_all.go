package transport

import (
	"math/rand/v2"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// DialUnconnectedPeers starts a dial to each peer that is not live, so that GetRoundTripTime soon tells
// whether it is reachable. A connection that nothing uses closes after the idle timeout.
func (t *Transport) DialUnconnectedPeers() {
	for _, p := range t.membership.Load().peers {
		if p != nil {
			p.dialUnlessLive()
		}
	}
}

// DialPeer is DialUnconnectedPeers for one node.
func (t *Transport) DialPeer(node protocol.MemberIndex) {
	if p := t.membership.Load().findPeer(node); p != nil {
		p.dialUnlessLive()
	}
}

// DialUnconnectedSigners is DialUnconnectedPeers for up to maxDialCount random signers.
func (t *Transport) DialUnconnectedSigners(maxDialCount int) {
	members := t.membership.Load()
	for _, index := range rand.Perm(len(members.epoch.Signers)) {
		if p := members.findPeer(members.epoch.Signers[index]); p != nil && maxDialCount > 0 && p.dialUnlessLive() {
			maxDialCount--
		}
	}
}

func (p *peer) dialUnlessLive() (isStarted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.transport.getUptime()
	if p.isClosed || p.liveRoundTripNs.Load() != 0 || !p.canDialLocked(LaneControl, now) {
		return false
	}
	p.startDialLocked(LaneControl, now)
	return true
}
