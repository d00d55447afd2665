package outbox

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Execution recognizes an unattributed operation by a batch that cites a block of protocol version 3, so the router cites no later
// block while any is pending. The node's other operations state a credential. See journal/operations-across-the-activation.md.

// MarkAsVersion3 applies SubmitOptions.MayPredateVersion4 to s, before the first PrepareRows. The operations are then admitted as
// in version 3, even if the activation precedes that.
func (m *Machine) MarkAsVersion3(s *Submission) {
	s.mayPredateVersion4 = true
	if lastSlot := m.config.Store.GetLastVersion3Block().Slot; lastSlot > 0 {
		s.times.maxExpiryMs = min(s.times.maxExpiryMs, m.config.Network.GetSlotTimeMs(lastSlot)+m.config.Network.Timing.MaxLifetimeMs)
		s.times.defaultExpiryMs = min(s.times.defaultExpiryMs, s.times.maxExpiryMs)
	}
}

// trackUnattributed sets Router.hasVersion3Attempts if the new attempt operation needs it.
func (m *Machine) trackUnattributed(operation *protocol.Operation, s *Submission) {
	if s.mayPredateVersion4 && ledger.MayBeUnattributed(operation, s.times.maxExpiryMs) {
		m.router.hasVersion3Attempts.Store(true)
	}
}

// checkUnattributed clears Router.hasVersion3Attempts once the node has no unattributed operation to sign.
func (m *Machine) checkUnattributed() {
	if !m.final.Configuration.IsVersion4() || !m.router.hasVersion3Attempts.Load() {
		return
	}
	maxVersion3ExpiryMs := m.final.GetMaxVersion3ExpiryMs(m.config.Network)
	for _, pending := range m.table.records {
		if pending.batch == nil && ledger.MayBeUnattributed(pending.operation, maxVersion3ExpiryMs) && !m.isPassed(pending.operation) {
			return
		}
	}
	m.router.hasVersion3Attempts.Store(false)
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
