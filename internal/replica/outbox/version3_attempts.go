package outbox

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Execution recognizes a file's row of protocol version 3 by a batch that cites a block of that version. So the router cites no later
// block while such a row may be pending, and a client's batch gets a later one. See journal/decisions/payments/operations-across-the-activation.md.

// MarkAsVersion3 applies SubmitOptions.MayPredateVersion4 to s, before the first PrepareRows. The operations are then admitted as
// in version 3, even if the activation precedes that.
func (m *Machine) MarkAsVersion3(s *Submission) {
	s.mayPredateVersion4 = true
	if lastSlot := m.config.Store.GetLastVersion3Block().Slot; lastSlot > 0 {
		s.times.maxExpiryMs = min(s.times.maxExpiryMs, m.config.Network.GetSlotTimeMs(lastSlot)+m.config.Network.Timing.MaxLifetimeMs)
		s.times.defaultExpiryMs = min(s.times.defaultExpiryMs, s.times.maxExpiryMs)
	}
}

// trackUncheckedRow sets Router.hasVersion3Attempts if the new attempt operation needs it.
func (m *Machine) trackUncheckedRow(operation *protocol.Operation, s *Submission) {
	if s.mayPredateVersion4 && ledger.MayBeUncheckedRow(operation, s.times.maxExpiryMs) {
		m.router.hasVersion3Attempts.Store(true)
	}
}

// checkUncheckedRows clears Router.hasVersion3Attempts once the node has no transfer to sign that may be an unchecked row.
func (m *Machine) checkUncheckedRows() {
	if !m.final.Configuration.IsVersion4() || !m.router.hasVersion3Attempts.Load() {
		return
	}
	maxVersion3ExpiryMs := m.final.GetMaxVersion3ExpiryMs(m.config.Network)
	for _, pending := range m.table.records {
		if pending.batch == nil && ledger.MayBeUncheckedRow(pending.operation, maxVersion3ExpiryMs) && !m.isPassed(pending.operation) {
			return
		}
	}
	m.router.hasVersion3Attempts.Store(false)
}

// renewReference returns a client's batch with the reference head, if it cites a block of protocol version 3 and the node holds its key.
// A token that may submit has just sent it, so its transfers are no rows from before the activation. The operations and their hashes
// stay equal. A batch that cannot pay as it is stays unchanged.
func (m *Machine) renewReference(batch *protocol.Batch, head *ledger.Summary) *protocol.Batch {
	network, lastVersion3Slot := m.config.Network, m.config.Store.GetLastVersion3Block().Slot
	if batch.Reference.Slot > lastVersion3Slot || lastVersion3Slot == 0 || head.Checkpoint.Slot <= lastVersion3Slot ||
		batch.Member != m.config.Self || m.config.PaymentSigner == nil || batch.Extensions != nil || !m.config.Store.HasChainBlock(batch.Reference) {
		return batch
	}
	signer, referenceTimeMs := protocol.SelectSigner(m.config.PaymentSigner, batch.Key), network.GetSlotTimeMs(batch.Reference.Slot)
	maxExpiryMs := referenceTimeMs + network.Timing.MaxLifetimeMs
	isIneligible := func(operation protocol.Operation) bool {
		return !operation.Kind.IsRevocable() || operation.ExpiresAtMs > maxExpiryMs || head.IsCutOff(&operation, referenceTimeMs) ||
			ledger.IsDatedAhead(operation.ID, maxExpiryMs)
	}
	if signer.GetPublicKey() != batch.Key || slices.ContainsFunc(batch.Operations, isIneligible) {
		return batch
	}
	renewed, err := protocol.SignNodeBatch(head.Configuration, network.GenesisHash, signer, protocol.Reference{Slot: head.Checkpoint.Slot, Block: head.Checkpoint.Block}, nil, batch.Operations)
	if err != nil { // The longer slot exceeds protocol.MaxBatchSizeBytes.
		return batch
	}
	return renewed
}

// HandleCommit is that of submission.Router.
func (r *Router) HandleCommit(now time.Time, diffs []*ledger.Diff) {
	for _, diff := range diffs {
		if r.lastVersion3Block.Slot == 0 && diff.Configuration.IsVersion4() {
			r.lastVersion3Block = protocol.Reference{Slot: diff.Checkpoint.Slot, Block: diff.Checkpoint.Block}
		}
	}
	r.Router.HandleCommit(now, diffs)
}

func (r *Router) selectReference(final protocol.Reference) protocol.Reference {
	if r.hasVersion3Attempts.Load() && r.lastVersion3Block.Slot > 0 && r.lastVersion3Block.Slot < final.Slot {
		return r.lastVersion3Block
	}
	return final
}
