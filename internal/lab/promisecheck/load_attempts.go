package promisecheck

import (
	"context"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// uncoveredAmount exceeds every balance, in minor units.
const uncoveredAmount = 1e17

// expireAndRepeat lets an attempt expire, at one of the member's nodes or signed by the client at any node. Half of the
// sessions repeat it with a later expiry. All repeat the ID after later faults.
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

// newRetry returns the submission of transfer under the retry_id of its outcome.
func newRetry(transfer content, outcome state) submission {
	transfer.id = outcome.retryID
	return submission{transfers: []content{transfer}}
}

// followRetry retries a lack of funds or an expiry, with retry_of and under its retry_id. It looks both IDs up at several nodes.
func (s session) followRetry(ctx context.Context) {
	sent, node := s.buildSubmission(1), s.pickOwnNode()
	if s.random.IntN(2) == 0 {
		sent.expiresAt = computeExpiry(50 * time.Millisecond)
	} else {
		sent.transfers[0].amount = uncoveredAmount
	}
	s.submitUntilResolved(ctx, sent, func() int { return node })
	first := s.lookUpTransfer(ctx, node, sent.transfers[0], "")
	if first.status == client.StatusRejected {
		sent.retryOf, sent.expiresAt = new(uint64(first.position)), time.Time{}
		s.submitTransfers(ctx, node, sent, "")
	}
	if first.retryID == uuid.Nil {
		return
	}
	retry := newRetry(sent.transfers[0], first)
	if first.status == client.StatusExpired {
		retry.expiresAt = computeExpiry(time.Duration(s.random.Int64N(int64(2 * time.Second))))
	}
	s.submitTransfers(ctx, node, retry, "")
	lookUpBoth := func(target int, query string) {
		s.lookUpTransfer(ctx, target, retry.transfers[0], query)
		s.lookUpTransfer(ctx, target, sent.transfers[0], query)
	}
	for _, target := range append(s.listNodes(s.member), s.pickAnyNode()) {
		lookUpBoth(target, "")
	}
	lookUpBoth(s.pickAnyNode(), waitQuery)
	s.sleepWithinLoad(ctx)
	lookUpBoth(s.pickAnyNode(), "")
}

// cancelTransfer races a transfer with its cancellation at any of the member's nodes, and repeats both after later faults.
func (s session) cancelTransfer(ctx context.Context) {
	sent := s.buildSubmission(1)
	transfer := sent.transfers[0]
	submissions := []submission{sent, {transfers: []content{transfer.buildCancellation()}}}
	if s.random.IntN(3) == 0 {
		slices.Reverse(submissions)
	}
	s.submitTransfers(ctx, s.pickOwnNode(), submissions[0], "")
	s.submitUntilResolved(ctx, submissions[1], s.pickOwnNode)
	s.verifyReceipt(ctx, s.pickAnyNode(), transfer)
	s.sleepWithinLoad(ctx)
	s.lookUpTransfer(ctx, s.pickAnyNode(), transfer, "")
	for _, repeat := range submissions {
		s.submitUntilResolved(ctx, repeat, s.pickOwnNode)
	}
}

// repeatAfterStarts runs the life cycle of an ID around a backup or disk copy of node, which then holds the first attempt
// as pending. It repeats it with a later expiry as soon as the node responds after each later start.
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
