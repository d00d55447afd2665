package outboxservice

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// Submit stores operations of the node's member, whose memos are sealed, and returns after the
// fsync with one result for each. An ExpiresAtMs of 0 selects the default. The outcomes are those of
// the order of operations.
func (s *Service) Submit(ctx context.Context, operations []protocol.Operation, options outbox.SubmitOptions) []outbox.Result {
	results, synced := s.admitOperations(ctx, operations, options, true)
	if (len(results) > 1 || options.After != protocol.OperationID{}) && len(s.listOtherNodes()) > 0 {
		s.announceTrailingRepeat(ctx, results, options.After)
	}
	return s.finishSubmission(ctx, results, synced, options.WaitTimeout)
}

// CheckFairShare is that of outbox.Machine. It lets a caller refuse a request before decoding it.
func (s *Service) CheckFairShare() (err error) {
	s.runStep(func() { err = s.machine.CheckFairShare() })
	return err
}

// admitOperations returns the signal of the fsync after which the unresolved results may be reported.
func (s *Service) admitOperations(ctx context.Context, operations []protocol.Operation, options outbox.SubmitOptions, isOrdered bool) ([]outbox.Result, outbox.Signal) {
	var submission *outbox.Submission
	refusal := cmp.Or(options.Refusal, s.waitForStoredEpoch(ctx))
	if refusal == nil && isOrdered && options.After != (protocol.OperationID{}) {
		refusal = s.checkRowLinks(options.After)
	}
	s.runStep(func() {
		if submission = s.machine.BeginSubmission(operations, refusal); options.MayPredateVersion4 {
			s.machine.MarkAsVersion3(submission)
		}
		s.machine.SetRequester(submission, options.Requester)
	})
	if !isOrdered {
		submission.IgnoreRowOrder()
	} else if options.After != (protocol.OperationID{}) {
		mayLackEarlierRows := s.mayLackRowsBefore(options.After)
		s.runStep(func() { s.machine.FollowOperation(submission, options.After, mayLackEarlierRows) })
	}
	var synced outbox.Signal
	submission.Authorize, submission.LimitDefaultExpiry = options.Authorize, options.LimitDefaultExpiry
	submission.IsRetryable, submission.Postponement = options.IsRetryable, options.Postponement
	for index, err := range options.RowErrors {
		submission.Results[index].Err = err
	}
	for !submission.IsComplete() {
		submission.PrepareRows()
		s.runStep(func() {
			s.machine.AdmitRows(submission)
			if submission.IsComplete() {
				synced = s.machine.RequestSync(submission.Results, options.WaitTimeout)
			}
		})
	}
	endAdmission(options)
	return submission.Results, synced
}

// SubmitBatch is Submit for a client-signed batch of any member, whose signatures are verified. The
// batch is sent unchanged or not at all, and the service retains it.
func (s *Service) SubmitBatch(ctx context.Context, batch *protocol.Batch, options outbox.SubmitOptions) []outbox.Result {
	var results []outbox.Result
	var synced outbox.Signal
	summaryStore{s.config.Store}.ScreenIDs(batch.Operations)
	refusal := cmp.Or(options.Refusal, s.waitForStoredEpoch(ctx))
	s.runStep(func() {
		results = s.machine.AdmitBatchOf(options.Requester, batch, refusal, options.Authorize)
		synced = s.machine.RequestSync(results, options.WaitTimeout)
	})
	endAdmission(options)
	return s.finishSubmission(ctx, results, synced, options.WaitTimeout)
}

func endAdmission(options outbox.SubmitOptions) {
	if options.EndAdmission != nil {
		options.EndAdmission()
	}
}

// finishSubmission waits until the results are terminal or waitTimeout has passed, and then for synced. In this
// order a request wakes once.
func (s *Service) finishSubmission(ctx context.Context, results []outbox.Result, synced outbox.Signal, waitTimeout time.Duration) []outbox.Result {
	if waitTimeout > 0 {
		timer := time.NewTimer(waitTimeout) // A derived context costs several times as much.
		defer timer.Stop()
		s.WaitUntilTerminal(ctx, results, timer.C)
	}
	if err := s.waitForSync(ctx, synced); err != nil {
		outbox.InterruptResults(results, err)
	}
	return results
}

// waitForSignal returns nil once signal, which may be nil, has occurred. timeout may be nil.
func (s *Service) waitForSignal(ctx context.Context, signal outbox.Signal, timeout <-chan time.Time) error {
	if signal == nil {
		return nil
	}
	var err error
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-timeout:
		return context.DeadlineExceeded // It fires only once, so the caller must learn of it.
	case <-s.stopped:
		err = s.err
	}
	select {
	case <-signal:
		return nil
	default:
		return err
	}
}

// GetState returns the state of any member's operation: from the final ledger, the outbox, the
// stored expiries or the tentative chain. Its results are those of outbox.Machine.FindState.
func (s *Service) GetState(key protocol.OperationKey) (_ outbox.State, isFound bool, err error) {
	var result outbox.Result
	var synced outbox.Signal
	s.runStep(func() {
		result, isFound, err = s.machine.FindState(key)
		synced = s.machine.RequestSync([]outbox.Result{result}, 0)
	})
	return result.State, isFound, cmp.Or(err, s.waitForSync(context.Background(), synced))
}

// WaitForKey is GetState, but it waits until the key is known and terminal, or until ctx ends.
func (s *Service) WaitForKey(ctx context.Context, key protocol.OperationKey) (outbox.State, bool, error) {
	for {
		commitSignal := s.GetCommitSignal()
		state, isFound, err := s.GetState(key)
		// An operation that may be in missing history may also be about to arrive.
		pruned, isPruned := errors.AsType[*statestore.PrunedError](err)
		canChange := errors.Is(err, outbox.ErrUndetermined) || (isPruned && pruned.EntryPosition == nil)
		if (err != nil && !canChange) || state.Status.IsTerminal() || ctx.Err() != nil {
			return state, isFound, err
		}
		select {
		case <-commitSignal:
		case <-ctx.Done():
		case <-s.stopped:
		}
	}
}

// GetCommitSignal returns a channel that closes when the service has applied the next commit,
// including its expiries.
func (s *Service) GetCommitSignal() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.commitSignal
}

// ReadExpiries returns up to limit expiries of the node's member whose Sequence is above
// afterSequence, in ascending order.
func (s *Service) ReadExpiries(afterSequence uint64, limit int) ([]outbox.Expiry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return nil, s.err
	}
	return s.expiries.readOwn(afterSequence, limit)
}

// WaitUntilTerminal updates results, which Submit or SubmitBatch returned, until each is terminal
// or has an error. If ctx ends or timeout fires first, the others have their current state.
func (s *Service) WaitUntilTerminal(ctx context.Context, results []outbox.Result, timeout <-chan time.Time) {
	var err error
	for chunk := range slices.Chunk(results, outbox.MaxStepOperationCount) {
		for index := 0; index < len(chunk); {
			var resolved outbox.Signal
			s.runStep(func() { index, resolved = s.machine.CopyResolutions(chunk, index) })
			if err == nil {
				err = s.waitForSignal(ctx, resolved, timeout)
			}
			if err != nil {
				s.runStep(func() { s.machine.RefreshResults(chunk[index:]) })
				break
			}
		}
	}
	for err == nil && slices.ContainsFunc(results, func(result outbox.Result) bool { return result.IsTentativeElsewhere() }) {
		var commitSignal outbox.Signal
		s.runStep(func() { commitSignal = s.commitSignal })
		if s.refreshTentative(results) {
			err = s.waitForSignal(ctx, commitSignal, timeout)
		}
	}
}

// refreshTentative updates the results that are tentative attempts of other nodes, and reports whether any remains.
func (s *Service) refreshTentative(results []outbox.Result) (hasRemainder bool) {
	for index := range results {
		if result := &results[index]; result.IsTentativeElsewhere() {
			s.runStep(func() { s.machine.RefreshTentative(result) })
			hasRemainder = hasRemainder || result.IsTentativeElsewhere()
		}
	}
	return hasRemainder
}
