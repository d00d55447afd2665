package transport

import "time"

// BBR doubles its rate in each round trip only during its startup. With random loss and bursts of blocks it ends the startup
// at about the mean load, and then gains a quarter per eight round trips. It also sends almost nothing for two or three round trips in
// every 10 s, to drain a queue. Both delay blocks by seconds on a long path, so the node restarts BBR while the path shows no
// congestion (journal/bugs/crashed-third-with-real-loss.md).
const (
	// minManagedRoundTrip excludes the paths on which BBR adapts quickly enough.
	minManagedRoundTrip = 50 * time.Millisecond
	// minRestartInterval bounds the bursts at a bottleneck whose queue is too brief to be sampled.
	minRestartInterval = 2 * time.Second
	// BBR drains the path 10 s after its start. A restart during a loss recovery discards the window that the end of the
	// recovery would restore, so it waits from regularRestartInterval until maxRestartInterval for a better time.
	regularRestartInterval = 5 * time.Second
	maxRestartInterval     = 9 * time.Second
	// The state is read every stateCheckInterval, until maxCheckedIdleTime after the connection's last message.
	stateCheckInterval = 500 * time.Millisecond
	maxCheckedIdleTime = 10 * time.Second
	// drainWindowSegments is BBR's window while it drains the path. A restart would keep that window.
	drainWindowSegments = 4
	// A path is congested if its round trip exceeds congestedRoundTripPercent of the minimum, or if congestedLossPercent
	// of at least lossSampleSegments were retransmissions. BBR then runs unchanged for congestionHoldTime.
	congestedRoundTripPercent = 150
	congestedLossPercent      = 12
	lossSampleSegments        = 200
	congestionHoldTime        = 30 * time.Second
)

// tcpState is what the kernel reports about the sending side of a socket.
type tcpState struct {
	roundTrip, minRoundTrip time.Duration
	windowSegments          int
	segmentSizeBytes        int
	// The counts are totals of data segments, and wrap around.
	sentCount, retransmittedCount, deliveredCount uint32
	// hasUndeliveredData is set while data is unsent or unacknowledged.
	hasUndeliveredData   bool
	isRecovering         bool
	usesBBR, isInStartup bool
}

// restartPolicy decides when the congestion control of one connection restarts.
type restartPolicy struct {
	checkedAt, restartedAt, congestedUntil time.Duration
	// sentCount and retransmittedCount are those at the start of the current loss sample.
	sentCount, retransmittedCount uint32
}

// recordState reports whether a restart is due at now.
func (p *restartPolicy) recordState(now time.Duration, state tcpState) (isRestartDue bool) {
	isCongested := state.roundTrip > state.minRoundTrip*congestedRoundTripPercent/100
	if sentCount := state.sentCount - p.sentCount; sentCount >= lossSampleSegments {
		isCongested = isCongested || state.retransmittedCount-p.retransmittedCount >= sentCount*congestedLossPercent/100
		p.sentCount, p.retransmittedCount = state.sentCount, state.retransmittedCount
	}
	if isCongested {
		p.congestedUntil = now + congestionHoldTime
	}
	if !state.usesBBR || now < p.congestedUntil || state.windowSegments <= drainWindowSegments {
		return false
	}
	interval := minRestartInterval
	if state.isInStartup && state.isRecovering {
		interval = maxRestartInterval
	} else if state.isInStartup {
		interval = regularRestartInterval
	}
	if now-p.restartedAt < interval {
		return false
	}
	p.restartedAt = now
	return true
}

// maintainCongestionControlLocked selects the path, publishes the send window, and restarts BBR if that is due.
func (c *connection) maintainCongestionControlLocked(now time.Duration) {
	isIdle := !c.isWriting && now-time.Duration(c.lastMessageAtNs.Load()) > maxCheckedIdleTime
	if isIdle || now-c.restartPolicy.checkedAt < stateCheckInterval {
		return
	}
	c.restartPolicy.checkedAt = now
	state, isKnown := c.peer.readTCPState(c.socket.Conn)
	if !isKnown {
		return
	}
	if c.selectPathLocked(state); state.minRoundTrip < minManagedRoundTrip {
		return
	}
	// The window is only briefly that of a drain.
	if c.lane == LaneBlock && (!state.usesBBR || state.windowSegments > drainWindowSegments) {
		c.peer.sendWindowBytes.Store(int64(state.windowSegments * state.segmentSizeBytes))
	}
	if c.restartPolicy.recordState(now, state) {
		restartCongestionControl(c.socket.Conn)
	}
}
