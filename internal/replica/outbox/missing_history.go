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
	return member == m.config.Self
}

// needsMissingHistory reports whether the ID of operation, of which the node holds nothing, is known to depend on entries that
// the node lacks. The first use of an ID does not: see checkForeignID.
func (m *Machine) needsMissingHistory(operation *protocol.Operation, entries *idEntries) bool {
	return entries.Missing != nil && (entries.HasUnknownOutcome || entries.MissingEntry != protocol.NoPredecessor ||
		(entries.MissingMarker != protocol.NoPredecessor && needsMarker(operation.Kind)) ||
		(m.isPassed(operation) && !entries.CoversLifetime(m.config.Network, operation)))
}

// describeMissingHistory returns the response to a request that needsMissingHistory. It is retryable if the history can
// be recovered, unless the ID is known to be consumed.
func (m *Machine) describeMissingHistory(entries *idEntries) error {
	if m.canRecoverHistory(entries.Key.Member) && (entries.MissingEntry == protocol.NoPredecessor || entries.IsMissingEntryRetriable) {
		return fmt.Errorf("id %s: %w", entries.Key.ID, ErrHistoryGap)
	}
	return entries.Missing
}
