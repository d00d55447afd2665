package outbox

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A removed or replaced node can neither send its pending attempts nor learn their outcomes. Once they have expired, it forwards
// them to its member's other nodes, which record the expiry of those that are unpaid, or pass another member's batch to its debtor.
// It gets no response, so it repeats that.

const (
	// minHandoffIntervalMs is the first interval between two handoffs of an attempt.
	minHandoffIntervalMs = 5000
	// maxHandoffDoublingCount bounds the growth of that interval.
	maxHandoffDoublingCount = 7
	// maxHandoffAttemptCount bounds the attempts of one call.
	maxHandoffAttemptCount = 128
	// maxHandoffBatchCount bounds the batches of one call, so that they fit a ForwardQueue.
	maxHandoffBatchCount = maxQueuedForwardCount / 4
)

// TakeHandoffBatches returns batches with the attempts that have expired by the node's clock and are due for a handoff.
// It returns none unless the final ledger has removed this secondary node, or the recipient has stated that it isReplaced.
func (m *Machine) TakeHandoffBatches(isReplaced bool) (batches []*protocol.Batch, _ error) {
	if isReplaced {
		m.replacedIn = m.final
	}
	if !isReplaced && (!m.config.IsSecondary || m.config.IdentitySigner == nil || m.isListed(m.final.Configuration)) {
		return nil, nil
	}
	nowMs := m.config.GetTime().UnixMilli()
	var due []*record
	for _, pending := range m.table.records {
		canSign := pending.batch != nil || m.config.PaymentSigner != nil
		if needsMarker(pending.operation.Kind) && canSign && max(pending.operation.ExpiresAtMs, pending.nextHandoffMs) < nowMs {
			due = append(due, pending)
		}
	}
	slices.SortFunc(due, func(a, b *record) int {
		return cmp.Or(cmp.Compare(a.nextHandoffMs, b.nextHandoffMs), bytes.Compare(a.operation.ID[:], b.operation.ID[:]))
	})
	var unsigned []*record
	for _, pending := range due[:min(len(due), maxHandoffAttemptCount)] {
		switch {
		case pending.batch == nil:
			unsigned = append(unsigned, pending)
		case slices.Contains(batches, pending.batch):
		case len(batches) == maxHandoffBatchCount:
			continue
		default:
			batches = append(batches, pending.batch)
		}
		pending.nextHandoffMs = nowMs + minHandoffIntervalMs<<min(pending.handoffCount, maxHandoffDoublingCount)
		pending.handoffCount++
	}
	for len(unsigned) > 0 {
		count := max(1, submission.CountMaxBatchCapacity(m.config.Network, iterateOperations(unsigned)))
		operations := make([]protocol.Operation, count)
		for index, pending := range unsigned[:count] {
			operations[index] = *pending.operation
		}
		signer := protocol.SelectSigner(m.config.PaymentSigner, m.config.Network.ListPaymentKeys(m.final.Configuration, m.config.Self)...)
		// No block has this reference, so the batch cannot pay even if the node's clock is ahead.
		batch, err := protocol.SignBatch(m.config.Network.GenesisHash, signer, protocol.Reference{}, operations)
		if err != nil {
			return nil, err
		}
		batches, unsigned = append(batches, batch), unsigned[count:]
	}
	return batches, nil
}

// IsForwarded reports whether a peer's verified batch may have expired operations of the node's member that need entries.
// A retired key may be stolen, so it gets none. It is safe for concurrent use.
func (m *Machine) IsForwarded(batch *protocol.Batch) bool {
	if batch.Member != m.config.Self {
		return false
	}
	nowMs := m.config.GetTime().UnixMilli()
	return slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.ExpiresAtMs < nowMs }) &&
		m.hasOwnPaymentKey(batch, m.config.Store.GetHead())
}

// hasOwnPaymentKey reports whether batch has and needs the registered payment key of the node's member, which may be suspended.
func (v *ledgerView) hasOwnPaymentKey(batch *protocol.Batch, head *ledger.Summary) bool {
	return batch.Member == v.config.Self && ledger.HasAuthority(head.Configuration, batch.Member, batch.Key, protocol.KindFence) &&
		batch.IsValidIn(head.Configuration) &&
		!slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.Kind == protocol.KindGovernance })
}

// adoptForwarded stores the passed attempts of the forwarded batches.
func (m *Machine) adoptForwarded(forwarded []*protocol.Batch) {
	for _, batch := range forwarded {
		head := m.config.Store.GetHead()
		results, indexes, obstacle := m.ids.classifyBatch(batch, head)
		// The router sends and attests the whole batch, whose sender may be faulty.
		if (obstacle != nil && ledger.NeedsAttestation(m.config.Network, head.Configuration, batch)) || m.hasUncheckedOperation(batch) {
			continue
		}
		indexes = slices.DeleteFunc(indexes, func(index int) bool { return !m.isPassed(&batch.Operations[index]) })
		if len(indexes) > 0 && m.checkBatch(batch, head, indexes, nil) == nil {
			m.storeBatch(batch, indexes, results)
		}
	}
}

// hasUncheckedOperation reports whether batch has an ID of a preceding ledger, or a returned total that can still take effect.
// The API checks both for a request.
func (m *Machine) hasUncheckedOperation(batch *protocol.Batch) bool {
	return slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool {
		return (ledger.StatesReturnedTotal(&operation) && !m.isPassed(&operation)) ||
			(m.config.CheckPredecessorID != nil && m.config.CheckPredecessorID(operation.ID) != nil)
	})
}
