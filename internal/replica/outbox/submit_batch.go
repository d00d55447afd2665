package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// AdmitBatch stores or refuses a client-signed batch of any member, whose signatures are verified. The
// batch is sent whole or not at all, and the machine retains it. RequestSync must follow.
func (m *Machine) AdmitBatch(batch *protocol.Batch, refusal error, authorize Authorizer) []Result {
	return m.AdmitBatchOf("", batch, refusal, authorize)
}

// AdmitBatchOf is AdmitBatch with SubmitOptions.Requester.
func (m *Machine) AdmitBatchOf(requester string, batch *protocol.Batch, refusal error, authorize Authorizer) []Result {
	head := m.config.Store.GetHead()
	batch = m.renewReference(batch, head)
	results, newIndexes, obstacle := m.ids.classifyBatch(batch, head)
	if len(newIndexes) > 0 {
		err, requesters := m.checkBatch(batch, head, newIndexes, refusal), &m.limiter.requesters
		// The load limits are the last checks.
		if requesters.hasReserve(m.config.GetTime(), requester, len(batch.Operations), len(batch.Encoded)) && refusal == nil && errors.Is(err, ErrOverloaded) {
			err = m.limiter.checkReserve(len(batch.Encoded), batch.Operations...)
		}
		if err = cmp.Or(err, obstacle); err == nil {
			err = m.checkPromotionOrder(batch, head, newIndexes)
		}
		if err == nil {
			err = authorize.authorizeAttempts(newIndexes...)
		}
		if err != nil {
			for _, index := range newIndexes {
				results[index] = Result{Err: err}
			}
		} else {
			m.storeBatch(batch, newIndexes, results)
			requesters.chargeOperations(requester, len(batch.Operations), len(batch.Encoded))
		}
	}
	m.metrics.countRefusals(results)
	return results
}

// storeBatch starts the attempts of batch at indexes, and sets their results.
func (m *Machine) storeBatch(batch *protocol.Batch, indexes []int, results []Result) {
	m.writes.appendItem(Item{batch: batch, indexes: indexes})
	if slices.ContainsFunc(batch.Operations, isCharged) {
		m.limiter.chargeAdmission(len(batch.Operations), len(batch.Encoded))
	}
	for _, index := range indexes {
		added := m.table.addRecord(&record{operation: &batch.Operations[index], batch: batch, sizeBytes: len(batch.Encoded) / len(indexes), group: m.writes.openGroup})
		results[index] = Result{State: State{Operation: added.operation.GetAttempt()}, record: added, submitted: &batch.Operations[index]}
	}
}

// classifyBatch resolves the repeats and the invalid operations of batch, and returns the
// indexes of the new attempts. obstacle is set if sending batch could apply a resolved operation
// against its result.
func (c *idClassifier) classifyBatch(batch *protocol.Batch, head *ledger.Summary) (results []Result, newIndexes []int, obstacle error) {
	network := c.config.Network
	// The final time is the lower bound: until then, a copy sent through another node can still apply.
	minExpiryMs := c.getFinalTimeMs()
	maxExpiryMs := network.GetSlotTimeMs(batch.Reference.Slot) + network.Timing.MaxLifetimeMs
	results = make([]Result, len(batch.Operations))
	hasAuthority := submission.HasAuthorityAt(head.Configuration, batch, minExpiryMs)
	firstAttempts := map[protocol.OperationID]*protocol.Operation{}
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		expiryErr := c.checkIDTime(head, operation.ID, maxExpiryMs)
		// An operation that has expired still needs its entry. In protocol version 3, only the debtor's node can write that.
		if operation.ExpiresAtMs >= min(minExpiryMs, maxExpiryMs+1) || (!head.Configuration.IsVersion4() && batch.Member != c.config.Self) {
			expiryErr = cmp.Or(checkExpiry(operation.ExpiresAtMs, minExpiryMs, maxExpiryMs), expiryErr)
		}
		// A comparison of plaintexts would let any key confirm a guessed memo.
		result, isAttempt, needsComparison := Result{}, true, true
		if hasAuthority || !c.differsFromStored(operation) {
			result, isAttempt = c.classifyRequest(operation, true)
			needsComparison = errors.Is(result.Err, ErrConflict) || (result.Operation != nil && result.Operation.Hash != operation.Hash)
			isAttempt = isAttempt || c.replacesBatch(batch, operation, result.record) || c.signsCancellation(batch, operation, result.record)
		}
		if needsComparison && !hasAuthority { // checkBatch admits a passed operation without authority, although its ID is used.
			isAttempt, obstacle = true, cmp.Or(obstacle, describeMissingAuthority(batch, head))
		}
		if first := firstAttempts[operation.ID]; first != nil && isAttempt && hasAuthority {
			result = Result{Err: c.compareContent(operation, first)}
			isAttempt = result.Err == nil
		}
		if isAttempt && !head.Configuration.IsVersion4() && firstAttempts[operation.GetKey().ToggleExpiryMarker().ID] != nil {
			result, isAttempt = Result{Err: fmt.Errorf("id %s: %w", operation.ID, ErrIDCollision)}, false
		}
		// The node signs such an operation itself. One that its own reference does not cover was refused, and keeps its ID.
		isHandedOff := batch.Reference == protocol.Reference{} && operation.ExpiresAtMs < minExpiryMs && c.canSignExpiry(operation) &&
			!c.hasPrematureID(operation, c.getLedgerTimes().maxExpiryMs)
		// After the activation of protocol version 4, a replay of batch gives an expired operation an entry.
		mayGetEntry := expiryErr == nil || (!head.Configuration.IsVersion4() && operation.ExpiresAtMs <= maxExpiryMs)
		// For one lifetime after it, execution also admits an ID that is dated ahead.
		mayGetEntry = mayGetEntry || (ledger.IsDatedAhead(operation.ID, maxExpiryMs) && operation.ExpiresAtMs <= maxExpiryMs && !c.hasPrematureID(operation, maxExpiryMs))
		switch {
		case isAttempt && (expiryErr == nil || isHandedOff):
			newIndexes, firstAttempts[operation.ID] = append(newIndexes, index), operation
		case isAttempt:
			if results[index].Err = expiryErr; mayGetEntry {
				obstacle = cmp.Or(obstacle, describeUnsendable(index, operation))
			}
		default:
			results[index] = result
			if mayGetEntry && result.record == nil && obstacle == nil && len(batch.Operations) > 1 && !c.isLedgerDuplicate(batch, operation) {
				obstacle = describeUnsendable(index, operation)
				if errors.Is(result.Err, ErrUndetermined) {
					obstacle = fmt.Errorf("operation %d of the batch: %w", index, result.Err)
				}
			}
		}
	}
	return results, newIndexes, obstacle
}

func describeUnsendable(index int, operation *protocol.Operation) error {
	return fmt.Errorf("%w: operation %d with the id %s cannot be sent; sign a batch without it", ErrBatchRefused, index, operation.ID)
}

// differsFromStored reports whether the ID of operation has a known attempt with other bytes.
func (c *idClassifier) differsFromStored(operation *protocol.Operation) bool {
	stored, _, err := c.findAttempt(operation.GetKey())
	return err == nil && stored.Operation != nil && stored.Operation.Hash != operation.Hash
}

// isLedgerDuplicate reports whether execution would discard operation as a duplicate at any
// time at which a replay of batch can give it an entry.
func (c *idClassifier) isLedgerDuplicate(batch *protocol.Batch, operation *protocol.Operation) bool {
	entries, err := c.readEntries(operation.GetKey())
	source := entries.GetDecidingEntry()
	isAdmissible := operation.Kind == protocol.KindExpiryMarker || entries.Missing != nil || !entries.hasEnded(operation)
	network := c.config.Network
	lastTimeMs := max(operation.ExpiresAtMs, ledger.GetLateDeadlineMs(network, batch.Reference))
	return err == nil && !isAdmissible && lastTimeMs-network.GetSlotTimeMs(source.Slot) <= network.Timing.DuplicateWindowMs
}

// checkBatch returns the reason, if any, to refuse the new attempts of batch.
func (m *Machine) checkBatch(batch *protocol.Batch, head *ledger.Summary, newIndexes []int, refusal error) error {
	// A node that is behind cannot judge the key or the reference, so refusal comes first.
	if refusal != nil {
		return refusal
	}
	if m.err != nil {
		return fmt.Errorf("%w: %w", ErrInterrupted, m.err)
	}
	if err := m.checkNodeIsListed(); err != nil {
		return err
	}
	canExecute := slices.ContainsFunc(newIndexes, func(index int) bool { return !m.isPassed(&batch.Operations[index]) })
	hasPayment := slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.Kind != protocol.KindGovernance })
	maxSignatureCount := head.Configuration.AddBatchRoom(m.config.Network.Timing, head.Configuration.GetBlockLimits(m.config.Network.Timing)).SignatureCount
	switch {
	case batch.CountSignatures() > maxSignatureCount:
		return fmt.Errorf("%w: the batch has %d signatures, and a block holds at most %d", ErrInvalidOperation, batch.CountSignatures(), maxSignatureCount)
	case batch.Reference.Slot > head.Checkpoint.Slot:
		return fmt.Errorf("%w: reference slot %d is after this node's final slot %d", ErrReferenceAhead, batch.Reference.Slot, head.Checkpoint.Slot)
	case !canExecute && m.isSignatureOutdated(batch, &batch.Operations[newIndexes[0]]):
		return ErrOutdatedSignature
	case !submission.HasAuthorityAt(head.Configuration, batch, m.getFinalTimeMs()) && (canExecute || !m.hasOwnPaymentKey(batch, head)):
		return describeMissingAuthority(batch, head)
	case canExecute && !m.config.Store.HasChainBlock(batch.Reference):
		return fmt.Errorf("%w: block %s of slot %d is not a final block within the maximum lifetime", ErrUnknownReference, batch.Reference.Block, batch.Reference.Slot)
	}
	if err := m.checkAttestation(batch, head, maxSignatureCount); err != nil {
		return err
	} else if !hasPayment && int(m.table.governanceCounts[batch.Member])+len(batch.Operations) <= reservedGovernanceCount {
		return nil
	}
	// Only the administration key's cancellations drain the outbox of a member without a payment key, which a thief may have filled.
	if hasPayment && batch.Key == head.Configuration.GetMemberKeys(batch.Member).Administration &&
		!slices.ContainsFunc(newIndexes, func(index int) bool { return m.table.records[batch.Operations[index].GetKey()] == nil }) {
		return nil
	}
	var loadErr error
	if m.limiter.addsBatchLoad(batch) {
		loadErr = m.limiter.checkLoad()
	}
	return cmp.Or(loadErr, m.limiter.checkCapacity(len(batch.Operations), len(batch.Encoded)), m.limiter.checkBatchQuota(batch))
}

func describeMissingAuthority(batch *protocol.Batch, head *ledger.Summary) error {
	return fmt.Errorf("%w: key %s cannot sign these operations of member %d in epoch %d", ErrUnauthorized, batch.Key, batch.Member, head.Configuration.Number)
}

// isSignatureOutdated reports whether batch had authority once, and can no longer get the entry of its passed operation.
func (m *Machine) isSignatureOutdated(batch *protocol.Batch, passed *protocol.Operation) bool {
	configuration := m.final.Configuration
	if batch.Key != configuration.GetMemberKeys(batch.Member).Payment {
		return slices.Contains(m.config.Network.ListPaymentKeys(configuration, batch.Member), batch.Key)
	}
	return m.getFinalTimeMs() >= ledger.GetLateDeadlineMs(m.config.Network, batch.Reference) && !m.canSignExpiry(passed)
}
