package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// SubmitBatch is Submit for a client-signed batch of any member, whose signatures are verified. The
// batch is sent unchanged or not at all, and the service retains it.
func (s *Service) SubmitBatch(ctx context.Context, batch *protocol.Batch, options SubmitOptions) []Result {
	s.mutex.Lock()
	head := s.config.Store.GetHead()
	results, newIndexes, obstacle := s.classifyBatchLocked(batch, head)
	if len(newIndexes) > 0 {
		if err := cmp.Or(s.checkBatchLocked(batch, head, newIndexes, options.Refusal), obstacle); err != nil {
			for _, index := range newIndexes {
				results[index] = Result{Err: err}
			}
		} else {
			s.storeBatchLocked(batch, newIndexes, results)
		}
	}
	var lastGroup *writeGroup
	for index := range results {
		lastGroup = getLaterGroup(lastGroup, results[index].record)
	}
	s.mutex.Unlock()
	return s.finishSubmission(ctx, results, lastGroup, options.WaitTimeout)
}

// storeBatchLocked starts the attempts of batch at indexes, and sets their results.
func (s *Service) storeBatchLocked(batch *protocol.Batch, indexes []int, results []Result) {
	s.appendItemLocked(logItem{batch: batch, indexes: indexes})
	now := time.Now()
	for _, index := range indexes {
		added := s.addRecordLocked(now, &record{operation: &batch.Operations[index], batch: batch, sizeBytes: len(batch.Encoded) / len(indexes), group: s.openGroup})
		results[index] = Result{State: State{Operation: added.operation}, record: added}
	}
}

// classifyBatchLocked answers the repeats and the invalid operations of batch, and returns the
// indexes of the new attempts. obstacle is set if sending batch could apply an answered operation
// against its answer.
func (s *Service) classifyBatchLocked(batch *protocol.Batch, head statestore.Head) (results []Result, newIndexes []int, obstacle error) {
	network := s.config.Network
	// The final time is the lower bound: until then, a copy sent through another node can still apply.
	minExpiryMs := s.getFinalTimeMsLocked()
	maxExpiryMs := network.GetSlotTimeMs(batch.Reference.Slot) + network.Timing.MaxLifetimeMs
	results = make([]Result, len(batch.Operations))
	hasAuthority := submission.HasAuthority(head.Configuration, batch)
	firstAttempts := map[protocol.OperationID]*protocol.Operation{}
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		expiryErr := checkExpiry(operation.ExpiresAtMs, minExpiryMs, maxExpiryMs)
		result, isAttempt := s.classifyRequestLocked(operation, operation.ExpiresAtMs)
		// A comparison of plaintexts would let any key confirm a guessed memo. checkBatchLocked refuses the attempt.
		isCompared := errors.Is(result.Err, ErrConflict) || (result.Operation != nil && result.Operation.Hash != operation.Hash)
		isAttempt = isAttempt || (isCompared && !hasAuthority)
		if first := firstAttempts[operation.ID]; first != nil && isAttempt && hasAuthority {
			result = Result{Err: s.compareContent(operation, first)}
			isAttempt = result.Err == nil
		}
		// The debtor's node adopts an attempt that expired elsewhere, to confirm that with a marker.
		isAdopted := batch.Member == s.config.Self && operation.ExpiresAtMs < minExpiryMs
		switch {
		case isAttempt && (expiryErr == nil || isAdopted):
			newIndexes, firstAttempts[operation.ID] = append(newIndexes, index), operation
		case isAttempt:
			results[index].Err = expiryErr
		default:
			results[index] = result
			if expiryErr == nil && result.record == nil && obstacle == nil && len(batch.Operations) > 1 && !s.isLedgerDuplicateLocked(operation) {
				obstacle = fmt.Errorf("%w: operation %d reuses the id %s; sign a batch without it", ErrBatchRefused, index, operation.ID)
			}
		}
	}
	return results, newIndexes, obstacle
}

// isLedgerDuplicateLocked reports whether execution would discard operation as a duplicate at any
// time up to its expiry.
func (s *Service) isLedgerDuplicateLocked(operation *protocol.Operation) bool {
	stored, _, err := s.findAttemptLocked(operation.GetKey())
	network := s.config.Network
	return err == nil && stored.Status.HasPosition() && operation.ExpiresAtMs-network.GetSlotTimeMs(stored.Slot) <= network.Timing.DuplicateWindowMs
}

// checkBatchLocked returns the reason, if any, to refuse the new attempts of batch.
func (s *Service) checkBatchLocked(batch *protocol.Batch, head statestore.Head, newIndexes []int, refusal error) error {
	// A node that is behind cannot judge the key or the reference, so refusal comes first.
	if refusal != nil {
		return refusal
	}
	if s.err != nil {
		return fmt.Errorf("%w: %w", ErrInterrupted, s.err)
	}
	canExecute := slices.ContainsFunc(newIndexes, func(index int) bool { return !s.isPassedLocked(&batch.Operations[index]) })
	hasPayment := slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.Kind != protocol.KindGovernance })
	switch {
	case batch.Reference.Slot > head.Checkpoint.Slot:
		return fmt.Errorf("%w: reference slot %d is after this node's final slot %d", ErrReferenceAhead, batch.Reference.Slot, head.Checkpoint.Slot)
	case !submission.HasAuthority(head.Configuration, batch):
		return fmt.Errorf("%w: key %s cannot sign these operations of member %d in epoch %d", ErrUnauthorized, batch.Key, batch.Member, head.Configuration.Number)
	case canExecute && !s.config.Store.HasChainBlock(batch.Reference):
		return fmt.Errorf("%w: block %s of slot %d is not a final block within the maximum lifetime", ErrUnknownReference, batch.Reference.Block, batch.Reference.Slot)
	case !hasPayment && int(s.governanceCounts[batch.Member])+len(batch.Operations) <= reservedGovernanceCount:
		return nil
	}
	return cmp.Or(s.checkDelayLocked(), s.checkCapacityLocked(len(batch.Operations), len(batch.Encoded)))
}
