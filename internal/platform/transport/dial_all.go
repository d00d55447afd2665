package transport

// DialUnconnectedPeers starts a dial to each peer that is not live, so that GetRoundTripTime soon tells
// whether it is reachable. A connection that nothing uses closes after the idle timeout.
func (t *Transport) DialUnconnectedPeers() {
	for _, p := range t.membership.Load().peers {
		if p == nil || p.liveRoundTripNs.Load() != 0 {
			continue
		}
		p.mutex.Lock()
		if now := t.getUptime(); !p.isClosed && p.canDialLocked(LaneControl, now) {
			p.startDialLocked(LaneControl, now)
		}
		p.mutex.Unlock()
	}
}
