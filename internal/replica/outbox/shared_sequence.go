package outbox

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
)

// A row can follow a pending row of another request without waiting for its outcome only if both are in one sequence.
// So while requests repeat each other's pending rows, they share one. See journal/decisions/submission/shared-sequence.md.
const (
	// sharingDuration is how long requests share a sequence after the last such repeat.
	sharingDuration = 5 * time.Second
	// maxSharedRowCount keeps a file from delaying the requests after it.
	maxSharedRowCount = 2000
)

// sharedSequence is the state of that sharing.
type sharedSequence struct {
	sequence  *sequence
	expiresAt time.Time
	// isReleasing is set during releaseRows. isBatchOpen is set if that call has sent the last item of Effects, which is
	// the last batch of sequence. The router has not seen it, so it can take further rows.
	isReleasing, isBatchOpen bool
}

// recordRepeats starts or extends the sharing if a new row of request precedes a pending row of another request. A request
// that is merely sent again has its pending rows first.
func (s *rowSequencer) recordRepeats(request *orderedRequest) {
	newIndex := slices.IndexFunc(request.rows, func(row *record) bool { return row.holder == request })
	if newIndex >= 0 && slices.ContainsFunc(request.rows[newIndex:], func(row *record) bool { return !request.canSend(row) }) {
		s.shared.expiresAt = s.config.GetTime().Add(sharingDuration)
	}
}

// selectSharedSequence returns the sequence that request should join, or nil. Decisions must not wait behind other requests' payments,
// which the byte quota can hold back.
func (s *rowSequencer) selectSharedSequence(request *orderedRequest) *sequence {
	if len(request.rows) > maxSharedRowCount || request.rows[0].operation.Kind.IsDecision() || !s.config.GetTime().Before(s.shared.expiresAt) {
		return nil
	}
	if s.shared.sequence.isFinished() {
		s.shared.sequence, s.shared.isBatchOpen = s.startSequence(request.rows[0]), false
	}
	return s.shared.sequence
}

// extendOpenBatch adds rows to the last batch of target, which spares a signature. It reports whether they fit.
func (s *rowSequencer) extendOpenBatch(target *sequence, rows []*record) bool {
	if !s.shared.isBatchOpen || target != s.shared.sequence {
		return false
	}
	batch := &target.batches[len(target.batches)-1]
	joinedRows := slices.Concat(batch.rows, rows)
	if submission.CountSequenceBatchCapacity(s.config.Network, iterateOperations(joinedRows)) < len(joinedRows) {
		return false
	}
	item := &s.effects.Items[len(s.effects.Items)-1]
	batch.rows, item.rows = joinedRows, s.appendSendable(item.rows, rows)
	return true
}
