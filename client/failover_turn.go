package client

import (
	"context"
	"errors"
	"time"
)

// failoverTurnDuration is how long a stream stays at one of several unverified nodes, whose heartbeats do not prove that
// it withholds no event. It doubles after a turn that was too short to verify an event, so that slow links suffice too.
// That event must have a receipt, since a node could otherwise lengthen its turns while the member has no event.
const failoverTurnDuration = 6 * time.Second

// failoverTurn ends a connection to an unverified node once the node has had its time and another one responds.
// Only the consumer's time does not count, so the node cannot extend the turn by delaying any response.
type failoverTurn struct {
	timer             *time.Timer
	remainingDuration time.Duration
	resumedAt         time.Time
	isExpired         bool
	// successorIndex is set before the connection is canceled with errFailoverTurnEnded.
	successorIndex int
}

func (c *Client) startFailoverTurn(ctx context.Context, endpointIndex int, leftOwnNodeAt time.Time, duration time.Duration, cancelConnection context.CancelCauseFunc) *failoverTurn {
	turn := &failoverTurn{remainingDuration: duration, resumedAt: time.Now()}
	turn.timer = time.AfterFunc(duration, func() {
		select {
		case turn.successorIndex = <-c.findResponsiveSuccessor(ctx, endpointIndex, leftOwnNodeAt):
			cancelConnection(errFailoverTurnEnded)
		case <-ctx.Done():
		}
	})
	return turn
}

func (t *failoverTurn) pauseTimer() {
	t.isExpired = !t.timer.Stop()
	t.remainingDuration -= time.Since(t.resumedAt)
}

func (t *failoverTurn) resumeTimer() {
	if t.resumedAt = time.Now(); !t.isExpired {
		t.timer.Reset(t.remainingDuration)
	}
}

// finishTurn takes the result of the connection with ctx. If the turn's end caused it, the stream moves to the successor.
func (s *eventStream) finishTurn(ctx context.Context, err error) error {
	turn := s.turn
	turn.pauseTimer()
	if s.turn = nil; err == nil || errors.Is(err, errFailoverEnded) || !errors.Is(context.Cause(ctx), errFailoverTurnEnded) {
		return err
	}
	if errors.Is(err, ErrUnverified) && s.verifiers[s.endpointIndex].hasProvenEvent {
		s.interruptedTurnCount++
	}
	s.endpointIndex = turn.successorIndex
	return errFailoverTurnEnded
}

// findResponsiveSuccessor returns a channel that gets the index of the own node if that is back, or else of the first
// failover node after currentIndex that follows the ledger. It probes them until one does or ctx ends.
func (c *Client) findResponsiveSuccessor(ctx context.Context, currentIndex int, leftOwnNodeAt time.Time) <-chan int {
	successor, failoverCount := make(chan int, 1), len(c.endpoints)-1
	go func() {
		for ticks := time.Tick(ownNodeProbeInterval); ctx.Err() == nil; <-ticks {
			if c.isOwnNodeBack(leftOwnNodeAt) {
				successor <- 0
				return
			}
			for offset := range failoverCount - 1 {
				index := (currentIndex+offset)%failoverCount + 1
				if _, err := c.fetchOnce(ctx, c.endpoints[index], request{path: "/readyz"}, failoverResponseTimeout); isCurrentProbe(err) {
					successor <- index
					return
				}
			}
		}
	}()
	return successor
}
