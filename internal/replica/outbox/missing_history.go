package outbox

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// historyState changes whenever the store has recovered history for which a record may wait.
type historyState struct {
	gapCount      int
	hasHistoryGap bool
}

// canRecoverHistory reports whether the node expects a backfill to supply every missing entry of member.
func (v *ledgerView) canRecoverHistory(member protocol.MemberIndex) bool {
	return member == v.config.Self
}

// needsMissingHistory reports whether the ID of operation, of which the node holds nothing, is known to depend on entries that
// the node lacks. The first use of an ID does not: see checkForeignID.
func (c *idClassifier) needsMissingHistory(operation *protocol.Operation, entries *idEntries) bool {
	return entries.Missing != nil && (entries.HasUnknownOutcome || entries.MissingEntry != protocol.NoPredecessor ||
		(entries.MissingMarker != protocol.NoPredecessor && needsMarker(operation.Kind)) ||
		(c.isPassed(operation) && !entries.CoversLifetime(c.config.Network, operation)))
}

// describeMissingHistory returns the response to a request that needsMissingHistory. It is retryable if the history can
// be recovered, unless the ID is known to be consumed.
func (c *idClassifier) describeMissingHistory(entries *idEntries) error {
	if c.canRecoverHistory(entries.Key.Member) && (entries.MissingEntry == protocol.NoPredecessor || entries.IsMissingEntryRetriable) {
		return fmt.Errorf("id %s: %w", entries.Key.ID, ErrHistoryGap)
	}
	return entries.Missing
}

// checkOutcomeKnown returns ErrOutcomeUnknown if the attempt of the ID of entries waits for history that the node still lacks.
func (c *idClassifier) checkOutcomeKnown(entries *idEntries, hasHistoryGap bool) error {
	pending := c.table.records[entries.Key]
	if pending == nil || !pending.awaitsHistory || entries.IsConsumed() || (entries.Missing == nil && !hasHistoryGap) {
		return nil
	}
	return fmt.Errorf("id %s: %w", entries.Key.ID, ErrOutcomeUnknown)
}

// maxRewrittenBytesPerSegment bounds the mean cost of rewriteAwaitingRecords. It is far below the size of a log segment.
const maxRewrittenBytesPerSegment = 1 << 20

// rewriteAwaitingRecords logs the records that await history again. Their gap may never be filled, and would
// otherwise prevent every truncation of the log.
func (m *Machine) rewriteAwaitingRecords() {
	var awaiting []*record
	firstSegment := m.table.lastSegment
	for _, pending := range m.table.records {
		if pending.awaitsHistory {
			awaiting, firstSegment = append(awaiting, pending), min(firstSegment, pending.firstSegment)
		}
	}
	slices.SortFunc(awaiting, func(a, b *record) int { return bytes.Compare(a.operation.ID[:], b.operation.ID[:]) })
	items, sizeBytes := m.table.buildLogItems(awaiting)
	if sizeBytes > int(m.table.lastSegment-firstSegment)*maxRewrittenBytesPerSegment {
		return
	}
	for _, item := range items {
		m.writes.appendItem(item)
	}
	m.writes.openGroup.rewritten = awaiting
}

// buildLogItems returns the items that restore records. The router gets none of them.
func (t *recordTable) buildLogItems(records []*record) (items []Item, sizeBytes int) {
	hasItem := map[*protocol.Batch]bool{}
	for _, pending := range records {
		if batch := pending.batch; batch == nil {
			items = append(items, Item{operation: pending.operation, knownCutoffMs: pending.knownCutoffMs, isHeld: true})
			sizeBytes += pending.operation.GetMaxSizeBytes()
		} else if !hasItem[batch] {
			item := Item{batch: batch, isHeld: true}
			for index := range batch.Operations {
				if row := t.records[batch.Operations[index].GetKey()]; row != nil && row.batch == batch {
					item.indexes = append(item.indexes, index)
				}
			}
			items, sizeBytes, hasItem[batch] = append(items, item), sizeBytes+len(batch.Encoded), true
		}
	}
	return items, sizeBytes
}
