package outbox

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxProvenSizeBytes bounds the attempts behind one batch of markers, unless it has only one. The batch holds each twice.
const maxProvenSizeBytes = 64 << 10

// needsAttemptProof reports whether the node signs its markers with an identity key that must prove their attempts.
func (m *Machine) needsAttemptProof() bool {
	return m.final.Configuration.IsVersion3() && ledger.NeedsAttemptProof(m.final.Configuration, m.config.Self, m.getSigningKey())
}

// renewMarkerRequests follows a new epoch, in which the markers in transit may lack a proof or have a replaced key.
func (m *Machine) renewMarkerRequests() {
	if !m.needsAttemptProof() {
		return
	}
	for key, pending := range m.records {
		if key.Member == m.config.Self {
			pending.markerDeadlineMs = 0
		}
	}
}

// requestProvenMarkers sends the markers of m.unproven. A client-signed attempt is proven by its batch, and any other by a
// new batch under an earlier payment key of the node. Without such a key, the attempt stays pending.
func (m *Machine) requestProvenMarkers() error {
	if len(m.unproven) == 0 {
		return nil
	}
	keys := m.config.Network.ListPaymentKeys(m.final.Configuration, m.config.Self)
	signer := protocol.SelectSigner(m.config.PaymentSigner, keys...)
	canSign := signer != nil && slices.Contains(keys, signer.GetPublicKey())
	var sources []*protocol.Batch
	var unsigned []protocol.Operation
	hashesBySource := map[*protocol.Batch]map[protocol.Hash]bool{}
	for _, passed := range m.unproven {
		switch source := passed.batch; {
		case source != nil:
			if hashesBySource[source] == nil {
				sources, hashesBySource[source] = append(sources, source), map[protocol.Hash]bool{}
			}
			hashesBySource[source][passed.operation.Hash] = true
		case canSign:
			unsigned = append(unsigned, *passed.operation)
		default:
			passed.markerDeadlineMs = untilNextEpochMs
		}
	}
	m.unproven = nil
	for len(unsigned) > 0 {
		count := m.countProvable(unsigned)
		source, err := protocol.SignBatch(m.config.Network.GenesisHash, signer, protocol.Reference{}, unsigned[:count])
		if err != nil {
			return err
		}
		sources, unsigned = append(sources, source), unsigned[count:]
	}
	for _, source := range sources {
		if err := m.sendProvenMarkers(source, hashesBySource[source]); err != nil {
			return err
		}
	}
	return nil
}

// sendProvenMarkers sends the markers of the operations of source with hashes, or of all if hashes is nil.
func (m *Machine) sendProvenMarkers(source *protocol.Batch, hashes map[protocol.Hash]bool) error {
	var indexes []int
	var attempts []protocol.Operation
	for index := range source.Operations {
		if hashes == nil || hashes[source.Operations[index].Hash] {
			indexes, attempts = append(indexes, index), append(attempts, source.Operations[index])
		}
	}
	signer := submission.SelectSigner(m.final.Configuration, m.config.Self, m.config.PaymentSigner, m.config.IdentitySigner)
	reference := protocol.Reference{Slot: m.final.Checkpoint.Slot, Block: m.final.Checkpoint.Block}
	for len(indexes) > 0 {
		count := m.countProvable(attempts)
		batch, err := protocol.BuildMarkerBatch(m.config.Network.GenesisHash, signer, reference, source, indexes[:count], m.getProvenMarkerExpiryMs())
		if err != nil {
			return err
		}
		m.effects.Items, indexes, attempts = append(m.effects.Items, Item{batch: batch}), indexes[count:], attempts[count:]
	}
	return nil
}

// getProvenMarkerExpiryMs is within the maximum lifetime of the final block, since the router cannot sign these markers again.
func (m *Machine) getProvenMarkerExpiryMs() int64 {
	return min(m.getLedgerTimes().defaultExpiryMs, m.getFinalTimeMs()+m.config.Network.Timing.MaxLifetimeMs)
}

// countProvable returns how many of the first attempts get their markers in one batch.
func (m *Machine) countProvable(attempts []protocol.Operation) int {
	return max(1, submission.CountMaxBatchCapacity(m.config.Network, func(yield func(*protocol.Operation) bool) {
		for index, sizeBytes := 0, 0; index < len(attempts); index++ {
			if sizeBytes += attempts[index].GetMaxSizeBytes(); sizeBytes > maxProvenSizeBytes || !yield(&attempts[index]) {
				return
			}
		}
	}))
}
