package promisecheck

import (
	"context"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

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
