package outbox

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// SubmitBatch is Submit for a client-signed batch of any member, whose signatures are verified. The
// batch is sent unchanged or not at all, and the service retains it.
func (s *Service) SubmitBatch(ctx context.Context, batch *protocol.Batch, options SubmitOptions) []Result {
	s.mutex.Lock()
	results, newIndexes, obstacle := s.classifyBatchLocked(batch)
	if len(newIndexes) > 0 {
		err := cmp.Or(s.checkBatchLocked(batch, options.Refusal), obstacle)
		if err == nil {
			s.appendItemLocked(logItem{batch: batch, indexes: newIndexes})
		}
		now := time.Now()
		for _, index := range newIndexes {
			if operation := &batch.Operations[index]; err != nil {
				results[index] = Result{Err: err}
			} else {
				record := s.addRecordLocked(now, operation, len(batch.Encoded)/len(newIndexes), s.openGroup)
				results[index] = Result{State: State{Operation: record.operation}, record: record}
			}
		}
	}
	var lastGroup *writeGroup
	for index := range results {
		lastGroup = getLaterGroup(lastGroup, results[index].record)
	}
	s.mutex.Unlock()
	return s.finishSubmission(ctx, results, lastGroup, options.WaitTimeout)
}

// classifyBatchLocked answers the repeats and the invalid operations of batch, and returns the
// indexes of the new attempts. obstacle is set if sending batch could apply an answered operation
// against its answer.
func (s *Service) classifyBatchLocked(batch *protocol.Batch) (results []Result, newIndexes []int, obstacle error) {
	network := s.config.Network
	// The final time is the lower bound: until then, a copy sent through another node can still apply.
	minExpiryMs := network.GetSlotTimeMs(s.final.Checkpoint.Slot)
	maxExpiryMs := network.GetSlotTimeMs(batch.Reference.Slot) + network.Timing.MaxLifetimeMs
	results = make([]Result, len(batch.Operations))
	firstAttempts := map[protocol.OperationID]*protocol.Operation{}
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		expiryErr := checkExpiry(operation.ExpiresAtMs, minExpiryMs, maxExpiryMs)
		result, isRepeat := s.answerRepeatLocked(operation, true)
		if first := firstAttempts[operation.ID]; first != nil && !isRepeat {
			result.Err = s.compareContent(operation, first)
			isRepeat = result.Err != nil
		}
		// A signed copy with a later expiry extends the attempt: it can apply after the first expires.
		extendsAttempt := result.record != nil && expiryErr == nil && operation.ExpiresAtMs > result.record.operation.ExpiresAtMs
		switch {
		case extendsAttempt, !isRepeat && expiryErr == nil:
			newIndexes, firstAttempts[operation.ID] = append(newIndexes, index), operation
		case !isRepeat:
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
func (s *Service) checkBatchLocked(batch *protocol.Batch, refusal error) error {
	// A node that is behind cannot judge the key or the reference, so refusal comes first.
	if refusal != nil {
		return refusal
	}
	if s.err != nil {
		return fmt.Errorf("%w: %w", ErrInterrupted, s.err)
	}
	head := s.config.Store.GetHead()
	switch {
	case batch.Reference.Slot > head.Checkpoint.Slot:
		return fmt.Errorf("%w: reference slot %d is after this node's final slot %d", ErrReferenceAhead, batch.Reference.Slot, head.Checkpoint.Slot)
	case !submission.HasAuthority(head.Configuration, batch):
		return fmt.Errorf("%w: key %s cannot sign these operations of member %d in epoch %d", ErrUnauthorized, batch.Key, batch.Member, head.Configuration.Number)
	case !s.config.Store.HasChainBlock(batch.Reference):
		return fmt.Errorf("%w: block %s of slot %d is not a final block within the maximum lifetime", ErrUnknownReference, batch.Reference.Block, batch.Reference.Slot)
	}
	return cmp.Or(s.checkDelayLocked(), s.backlog.checkCapacity(len(batch.Operations), len(batch.Encoded)))
}
