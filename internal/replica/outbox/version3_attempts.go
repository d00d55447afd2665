package outbox

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A file's row that was admitted in protocol version 3 has no fingerprint. Execution recognizes such a transfer by a batch that
// cites a block of that version, so the router cites no later one while any is pending. See journal/bug-row-pending-at-activation.md.

// MarkAsVersion3 applies SubmitOptions.MayPredateVersion4 to s, before the first PrepareRows. The operations are then admitted as
// in version 3, even if the activation precedes that.
func (m *Machine) MarkAsVersion3(s *Submission) {
	s.mayPredateVersion4 = true
	if lastSlot := m.config.Store.GetLastVersion3Block().Slot; lastSlot > 0 {
		s.times.maxExpiryMs = min(s.times.maxExpiryMs, m.config.Network.GetSlotTimeMs(lastSlot)+m.config.Network.Timing.MaxLifetimeMs)
		s.times.defaultExpiryMs = min(s.times.defaultExpiryMs, s.times.maxExpiryMs)
	}
}

// setAttemptVersion sets record.isVersion4 of a new attempt of s.
func (m *Machine) setAttemptVersion(attempt *record, s *Submission) {
	attempt.isVersion4 = m.final.Configuration.IsVersion4() && !s.mayPredateVersion4
	if !attempt.isVersion4 && attempt.operation.Kind == protocol.KindTransfer {
		m.router.hasVersion3Attempts.Store(true)
	}
}

// checkVersion3Attempts clears Router.hasVersion3Attempts once no transfer from before the activation can pay.
func (m *Machine) checkVersion3Attempts() {
	if !m.final.Configuration.IsVersion4() || !m.router.hasVersion3Attempts.Load() {
		return
	}
	for _, pending := range m.records {
		if pending.batch == nil && !pending.isVersion4 && pending.operation.Kind == protocol.KindTransfer && !m.isPassed(pending.operation) {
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
