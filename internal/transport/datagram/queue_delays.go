package datagram

import (
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/transport/ratecontrol"
)

const (
	// comparisonInterval is the time over which the peers' queue delays are compared.
	comparisonInterval = time.Second
	// minSharedQueueDelay exceeds the jitter of a path.
	minSharedQueueDelay = 10 * time.Millisecond
	// exclusionDuration is how long the aggregate controller ignores a peer's delays.
	exclusionDuration = 10 * time.Second
	// A delay whose minimum stays within maxRouteJitter for routeIntervalCount intervals is that of the route.
	maxRouteJitter     = 3 * time.Millisecond
	routeIntervalCount = 3
	unknownDelay       = time.Duration(math.MaxInt64)
)

// delayHistory describes the queue delays that a session's peer has reported.
type delayHistory struct {
	// minQueueDelay is that of the current comparisonInterval.
	minQueueDelay, hidesQueueUntil time.Duration
	// The latest constantIntervalCount intervals had a minQueueDelay of about constantDelay.
	constantDelay         time.Duration
	constantIntervalCount int
}

// compareQueueDelays sets Session.hidesQueueUntil for the peers that denied a queue which most others had throughout.
// The aggregate controller takes the lowest delay, so one such peer would keep it from yielding to other traffic.
func (e *engine) compareQueueDelays(now time.Duration) {
	if now < e.comparisonDueAt {
		return
	}
	e.comparisonDueAt = now + comparisonInterval
	var delays []time.Duration
	activeCount, sharedDelay := 0, time.Duration(0)
	for _, s := range e.sessions {
		if s.isWitness() {
			if activeCount++; s.minQueueDelay != unknownDelay {
				delays = append(delays, s.minQueueDelay)
			}
		}
	}
	e.hasEnoughWitnesses = activeCount > e.getMaxFaultyCount()
	slices.Sort(delays)
	if index := len(delays) - 1 - max(len(delays)/2, activeCount/3); index >= 0 {
		sharedDelay = delays[index]
	}
	for _, s := range e.sessions {
		if sharedDelay >= minSharedQueueDelay && s.minQueueDelay < sharedDelay/2 {
			s.hidesQueueUntil = now + exclusionDuration
		}
		if s.minQueueDelay != unknownDelay {
			s.detectLongerRoute(now)
		}
		s.minQueueDelay = unknownDelay
	}
}

// detectLongerRoute forgets the path's minimum delays if its apparent queue is constant while the node has nothing to send.
// Other traffic's queues vary.
func (s *Session) detectLongerRoute(now time.Duration) {
	if (s.minQueueDelay - s.constantDelay).Abs() > maxRouteJitter {
		s.constantDelay, s.constantIntervalCount = s.minQueueDelay, 0
	}
	s.constantIntervalCount++
	isIdle := len(s.queues[bulkQueue]) == 0 && s.engine.pacer.IsIdle(s.engine.startTime.Add(now))
	if isIdle && s.constantIntervalCount >= routeIntervalCount && s.constantDelay > maxRouteJitter {
		s.oneWayFilter, s.roundTripFilter, s.constantIntervalCount = ratecontrol.DelayFilter{}, ratecontrol.DelayFilter{}, 0
	}
}
