package promisecheck

import (
	"context"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// uncoveredAmount exceeds every balance, in minor units.
const uncoveredAmount = 1e17

// expireAndRepeat lets an attempt expire, at one of the member's nodes or signed by the client at any node. Half of the
// sessions make a second attempt. All repeat the ID after later faults.
func (s session) expireAndRepeat(ctx context.Context) {
	sent := s.buildSubmission(1)
	sent.expiresAt = computeExpiry(time.Duration(s.random.Int64N(300)) * time.Millisecond)
	first, node := sent, s.pickOwnNode()
	if s.random.IntN(2) == 0 {
		first, node = s.signSubmission(sent), s.pickAnyNode()
	}
	s.submitUntilResolved(ctx, first, func() int { return node })
	if s.lookUpTransfer(ctx, node, sent.transfers[0], "").status != client.StatusExpired {
		return
	}
	sent.expiresAt = time.Time{}
	s.submitTransfers(ctx, s.pickOwnNode(), sent, "")
	if s.random.IntN(2) == 0 {
		sent.expiresAt = computeExpiry(secondAttemptLifetime)
		s.submitUntilResolved(ctx, sent, s.pickOwnNode)
	}
	s.sleepWithinLoad(ctx)
	s.lookUpTransfer(ctx, node, sent.transfers[0], "")
	s.submitUntilResolved(ctx, sent, s.pickOwnNode)
}

// followRetry starts a second attempt after a lack of funds or an expiry, and looks it up with retry_of at several nodes.
func (s session) followRetry(ctx context.Context) {
	if !s.isVersion2.Load() {
		return
	}
	sent, node := s.buildSubmission(1), s.pickOwnNode()
	if s.random.IntN(2) == 0 {
		sent.expiresAt = computeExpiry(50 * time.Millisecond)
	} else {
		sent.transfers[0].amount = uncoveredAmount
	}
	s.submitUntilResolved(ctx, sent, func() int { return node })
	switch first := s.lookUpTransfer(ctx, node, sent.transfers[0], ""); first.status {
	case client.StatusRejected:
		sent.retryOf, sent.expiresAt = new(uint64(first.position)), time.Time{}
	case client.StatusExpired:
		sent.expiresAt = computeExpiry(time.Duration(s.random.Int64N(int64(2 * time.Second))))
	default:
		return
	}
	s.submitTransfers(ctx, node, sent, "")
	lookup := response{request: sent.transfers[0], requestedPredecessor: s.lookUpTransfer(ctx, node, sent.transfers[0], "").predecessor}
	if lookup.requestedPredecessor == 0 {
		return
	}
	parameter := fmt.Sprintf("retry_of=%d", lookup.requestedPredecessor-1)
	for _, target := range append(s.listNodes(s.member), s.pickAnyNode()) {
		s.recordLookup(ctx, target, lookup, "?"+parameter)
	}
	s.recordLookup(ctx, s.pickAnyNode(), lookup, waitQuery+"&"+parameter)
	s.sleepWithinLoad(ctx)
	s.recordLookup(ctx, s.pickAnyNode(), lookup, "?"+parameter)
	s.lookUpTransfer(ctx, s.pickAnyNode(), lookup.request, "")
}

// repeatAfterStarts runs the life cycle of an ID around a backup or disk copy of node, which then holds the first attempt
// as pending. It repeats the second attempt as soon as the node responds after each later start.
func (s session) repeatAfterStarts(ctx context.Context, node int, copiedAt time.Time) {
	_ = devnet.Sleep(ctx, time.Until(copiedAt.Add(-2*time.Second))) // The next request fails if ctx has ended.
	s.sleepUpTo(ctx, 2*time.Second)
	sent, getNode := s.buildSubmission(1), func() int { return node }
	sent.expiresAt = computeExpiry(50 * time.Millisecond)
	s.submitUntilResolved(ctx, sent, getNode)
	sent.expiresAt = computeExpiry(secondAttemptLifetime)
	s.submitUntilResolved(ctx, sent, s.pickOwnNode)
	for _, downtime := range buildSchedules(&s.record)[node].downtimes {
		err := devnet.Sleep(ctx, time.Until(downtime.end))
		for ; err == nil && time.Since(downtime.end) < 2*time.Second; err = devnet.Sleep(ctx, 100*time.Millisecond) {
			s.submitTransfers(ctx, node, sent, "")
		}
	}
}
