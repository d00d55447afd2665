package outbox

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// historyState changes whenever the store has recovered history for which a record may wait.
type historyState struct {
	gapCount      int
	hasHistoryGap bool
}

// canRecoverHistory reports whether the node expects a backfill to supply every missing entry of member.
func (m *Machine) canRecoverHistory(member protocol.MemberIndex) bool {
	return member == m.config.Self && !m.config.AcceptsUnverifiableIDs
}

// needsMissingHistory reports whether the response to operation depends on entries that the node lacks. latest is
// idFacts.latest, and isAttempt the result of decideRequest. The first use of an ID does not: see not_sent_before.
func (m *Machine) needsMissingHistory(operation *protocol.Operation, stored Result, entries *idEntries, latest protocol.Predecessor, isAttempt bool) bool {
	predecessor := operation.GetPredecessor()
	switch {
	case entries.Missing == nil:
		return false
	case stored.record != nil:
		return !isAttempt && m.checkKnown(stored, entries) != nil
	case entries.HasUnknownOutcome:
		return true
	case entries.MissingEntry != protocol.NoPredecessor && (!entries.IsMissingEntryRetriable || predecessor < entries.MissingEntry):
		return true
	case predecessor > latest:
		return predecessor <= protocol.Predecessor(entries.FirstKnownPosition)
	case stored.Operation != nil && (!isAttempt || operation.Member != m.config.Self):
		return m.checkKnown(stored, entries) != nil
	}
	return m.isPassed(operation) && !entries.CoversLifetime(m.config.Network, operation)
}

// describeMissingHistory returns the response to a request that needsMissingHistory. It is retryable if the history can
// be recovered, unless the ID is known to be consumed.
func (m *Machine) describeMissingHistory(entries *idEntries) error {
	if m.canRecoverHistory(entries.Key.Member) && (entries.MissingEntry == protocol.NoPredecessor || entries.IsMissingEntryRetriable) {
		return fmt.Errorf("id %s: %w", entries.Key.ID, ErrHistoryGap)
	}
	return entries.Missing
}
