package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// maxLockedOperationCount bounds the work of a bulk request under one hold of the mutex.
const maxLockedOperationCount = 256

// ledgerTimes are the bounds of a new expiry, in Unix milliseconds. None comes from the clock.
type ledgerTimes struct {
	currentMs       int64 // The time of the newest accepted block.
	defaultExpiryMs int64
	maxExpiryMs     int64
}

// SubmitOptions are the conditions of one submission.
type SubmitOptions struct {
	// Refusal, if not nil, is the Err of every operation that would be a new attempt. A repeat still gets its state.
	Refusal error
	// WaitTimeout is how long to wait for terminal states. With zero, the answer follows the fsync.
	WaitTimeout time.Duration
}

// Submit stores operations of the node's member, whose memos are sealed, and returns after the
// fsync with one result for each. An ExpiresAtMs of 0 selects the default. The outcomes are those of
// the order of operations.
func (s *Service) Submit(ctx context.Context, operations []protocol.Operation, options SubmitOptions) []Result {
	refusal := options.Refusal
	s.mutex.Lock()
	times := s.getLedgerTimesLocked()
	if refusal == nil {
		refusal = s.checkDelayLocked()
	}
	s.mutex.Unlock()
	if refusal == nil && times.currentMs > times.maxExpiryMs {
		refusal = fmt.Errorf("%w: the last checkpoint is older than the maximum lifetime", ErrOverloaded)
	}
	results := make([]Result, len(operations))
	var lastGroup *writeGroup
	var request *orderedRequest
	if len(operations) > 1 {
		request = &orderedRequest{rows: make([]*record, 0, len(operations))}
	}
	for start := 0; start < len(operations); start += maxLockedOperationCount {
		end := min(len(operations), start+maxLockedOperationCount)
		for index := start; index < end; index++ {
			results[index].Operation, results[index].Err = s.normalizeOperation(operations[index], times)
		}
		s.mutex.Lock()
		now := time.Now()
		for index := start; index < end; index++ {
			result := &results[index]
			if result.Err != nil {
				continue
			}
			attempt := &record{operation: result.Operation, holder: request}
			*result = s.admitOperationLocked(now, attempt, operations[index].ExpiresAtMs, times, refusal)
			lastGroup = getLaterGroup(lastGroup, result.record)
			if errors.Is(result.Err, ErrOverloaded) || errors.Is(result.Err, ErrHistoryGap) {
				refusal = result.Err // A later row must not execute before the repeat of this one.
			}
			if request != nil {
				request.addRow(attempt, result.record)
			}
		}
		s.mutex.Unlock()
	}
	if request != nil {
		request.group = lastGroup
		s.startRequest(request)
	}
	return s.finishSubmission(ctx, results, lastGroup, options.WaitTimeout)
}

func (s *Service) getLedgerTimesLocked() ledgerTimes {
	network, finalSlot := s.config.Network, s.final.Checkpoint.Slot
	times := ledgerTimes{
		currentMs:   network.GetSlotTimeMs(max(finalSlot, protocol.Slot(s.newestSlot.Load()))),
		maxExpiryMs: network.GetSlotTimeMs(finalSlot) + network.Timing.MaxLifetimeMs,
	}
	times.defaultExpiryMs = min(times.currentMs+s.final.Configuration.Parameters.DefaultLifetimeMs, times.maxExpiryMs)
	return times
}

// normalizeOperation returns a copy that has its expiry and hash and shares no memory with the
// caller. It checks what a producer checks, so that one operation cannot invalidate a whole batch.
func (s *Service) normalizeOperation(operation protocol.Operation, times ledgerTimes) (*protocol.Operation, error) {
	switch {
	case operation.Member != s.config.Self:
		return nil, fmt.Errorf("%w: the operation's member is %d, and this node's is %d", ErrUnauthorized, operation.Member, s.config.Self)
	case operation.ExpiresAtMs < 0:
		return nil, checkExpiry(operation.ExpiresAtMs, times.currentMs, times.maxExpiryMs)
	case operation.ExpiresAtMs == 0:
		operation.ExpiresAtMs = times.defaultExpiryMs
	}
	normalized, err := codec.Decode(operation.AppendTo(make([]byte, 0, operation.GetMaxSizeBytes())), protocol.ReadOperation)
	if err == nil && normalized.Kind == protocol.KindExchange {
		err = s.verifyCounterLeg(&normalized)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidOperation, err)
	}
	return &normalized, nil
}

func (s *Service) verifyCounterLeg(operation *protocol.Operation) error {
	leg, err := protocol.DecodeCounterLeg(operation.Payload)
	if err == nil {
		checks := protocol.SignatureChecks{Network: s.config.Network}
		checks.Add(leg.Key, protocol.DomainExchange, protocol.GetExchangeTerms(operation, &leg), leg.Signature)
		err = checks.Verify()
	}
	if err != nil {
		return fmt.Errorf("counter leg: %w", err)
	}
	return nil
}

func (s *Service) admitOperationLocked(now time.Time, attempt *record, explicitExpiryMs int64, times ledgerTimes, refusal error) Result {
	operation := attempt.operation
	known, isAttempt := s.classifyRequestLocked(operation, explicitExpiryMs)
	if !isAttempt {
		return known
	}
	attempt.sizeBytes, attempt.group = operation.GetMaxSizeBytes(), s.openGroup
	err := cmp.Or(s.checkAuthorityLocked(operation.Kind), refusal,
		checkExpiry(operation.ExpiresAtMs, times.currentMs, times.maxExpiryMs), s.checkCapacityLocked(1, attempt.sizeBytes))
	if err != nil {
		return Result{Err: err}
	}
	added := s.addRecordLocked(now, attempt)
	s.appendItemLocked(logItem{operation: operation, isHeld: added.holder != nil})
	return Result{State: State{Operation: operation}, record: added}
}

// checkAuthorityLocked returns an ErrUnauthorized unless the node can sign an operation of kind.
func (s *Service) checkAuthorityLocked(kind protocol.OperationKind) error {
	if s.config.PaymentSigner == nil {
		return ErrNoPaymentKey
	}
	if !ledger.HasAuthority(s.final.Configuration, s.config.Self, s.getPaymentKeyLocked(), kind) {
		return fmt.Errorf("%w: this node's payment key cannot sign an operation of type %s in epoch %d", ErrUnauthorized, kind, s.final.Configuration.Number)
	}
	return nil
}

func checkExpiry(expiresAtMs, minExpiryMs, maxExpiryMs int64) error {
	formatTime := func(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339Nano) }
	if expiresAtMs < minExpiryMs {
		return fmt.Errorf("%w: expires_at %s is before the ledger time %s", ErrInvalidExpiry, formatTime(expiresAtMs), formatTime(minExpiryMs))
	}
	if expiresAtMs > maxExpiryMs {
		return fmt.Errorf("%w: expires_at %s is beyond the maximum lifetime, which ends at %s", ErrInvalidExpiry, formatTime(expiresAtMs), formatTime(maxExpiryMs))
	}
	return nil
}

// finishSubmission waits until lastGroup, and so every record in results, is durable, and then
// until the results are terminal or waitTimeout has passed.
func (s *Service) finishSubmission(ctx context.Context, results []Result, lastGroup *writeGroup, waitTimeout time.Duration) []Result {
	deadline := time.Now().Add(waitTimeout)
	if lastGroup != nil {
		if err := s.waitForSync(ctx, lastGroup, waitTimeout > maxSyncDeferral); err != nil {
			for index := range results {
				if results[index].record != nil {
					results[index] = Result{Err: fmt.Errorf("%w: %w", ErrInterrupted, err)}
				}
			}
		}
	}
	s.metrics.countRefusals(results)
	if waitTimeout > 0 {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		s.WaitUntilTerminal(ctx, results)
	}
	return results
}
