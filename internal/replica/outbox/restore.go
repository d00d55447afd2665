package outbox

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// After a start, the ledger can be older than the log: it then lacks the entries of paid attempts, the references that their
// expiries need, and the cutoffs that they follow. So nothing restored is signed, sent or cancelled before the node is current.

// readinessCheckInterval is how often the machine asks whether the node is ready, while it holds restored attempts.
const readinessCheckInterval = 50 * time.Millisecond

// restoredLog holds the attempts of the log until releaseRestoredIfCurrent.
type restoredLog struct {
	// request holds every operation that has an order. It is nil after the release.
	request *orderedRequest
	// unordered are the token revocations and the records of clients' batches.
	unordered []*record
	// currentHeight, if isReady, is that of the store when the node was first seen ready.
	isReady       bool
	currentHeight uint64
	nextCheckTime time.Time
	// wasVersion3 is set if the ledger preceded protocol version 4 at the start.
	wasVersion3 bool
	// decisions are the rows of request that may still have to overtake its payments.
	decisions []*record
}

func (r *restoredLog) isHeld() bool { return r.request != nil }

// restoreRecords adds a record for every logged attempt that is not terminal.
func (m *Machine) restoreRecords(scanLog LogScanner) error {
	m.restored.request, m.restored.wasVersion3 = &orderedRequest{}, !m.final.Configuration.IsVersion4()
	err := scanLog(func(segment uint32, payload []byte) error {
		items, err := decodeLogRecord(payload)
		if err != nil {
			return err
		}
		m.table.lastSegment = segment
		for _, item := range items {
			m.restoreItem(item)
		}
		return m.err
	})
	if err != nil {
		return err
	}
	if err = m.resolver.sweepRecords(true); err == nil {
		m.checkUncheckedRows()
	}
	if len(m.table.records) == 0 {
		m.restored = restoredLog{}
	}
	m.metrics.setBacklog(&m.table.backlog, &m.table.blocked)
	return err
}

func (m *Machine) restoreItem(item Item) {
	if operation, request := item.operation, m.restored.request; item.batch == nil {
		logged := &record{operation: operation, sizeBytes: operation.GetMaxSizeBytes(), knownCutoffMs: item.knownCutoffMs}
		logged.holder = request.selectHolder(operation)
		restored := m.restoreRecord(logged)
		m.addRestoredEnvelope(operation, restored != nil)
		request.addRow(logged, restored)
		switch {
		case restored == nil || restored.operation != operation:
		case logged.holder == nil:
			m.restored.unordered = append(m.restored.unordered, restored)
		case restored.holder == nil: // It replaces a client's batch.
			restored.holder = request
			m.table.assignBacklog(restored)
		}
	}
	for _, index := range item.indexes {
		operation := &item.batch.Operations[index]
		restored := m.restoreRecord(&record{operation: operation, batch: item.batch, sizeBytes: len(item.batch.Encoded) / len(item.indexes)})
		if m.addRestoredEnvelope(operation, restored != nil); restored != nil {
			m.restored.unordered = append(m.restored.unordered, restored)
		}
	}
}

// restoreRecord returns nil unless logged is still pending. It leaves a failure in m.err.
func (m *Machine) restoreRecord(logged *record) *record {
	operation := logged.operation
	if operation.Kind == protocol.KindExpiryMarker { // Earlier releases logged markers, which are no attempts.
		return nil
	}
	expired, isFound, err := m.findExpiry(operation.GetKey())
	if err != nil || (isFound && !isLaterAttempt(operation, expired.Operation) && !m.ids.needsConfirmation(expired)) {
		return nil
	}
	if !m.isLedgerAuthentic() {
		return m.table.addRecord(logged)
	}
	if entries, err := m.readEntries(operation.GetKey()); err != nil || entries.hasEnded(operation) {
		return nil
	}
	return m.table.addRecord(logged)
}

// releaseRestoredIfCurrent releases the restored attempts once the machine has applied a ledger with which the node was ready.
// ApplyCommit has then resolved each one that has an entry.
func (m *Machine) releaseRestoredIfCurrent() {
	held := &m.restored
	if !held.isHeld() {
		return
	}
	if now := m.config.GetTime(); !now.Before(held.nextCheckTime) {
		held.nextCheckTime = now.Add(readinessCheckInterval)
	}
	if !held.isReady && m.config.IsReady() {
		held.isReady, held.currentHeight = true, m.config.Store.GetHead().Height
	}
	if !held.isReady || m.final.Height < held.currentHeight || !m.isLedgerAuthentic() {
		return
	}
	request, unordered := held.request, held.unordered
	m.endRevokedRows(request, held.wasVersion3)
	*held = restoredLog{decisions: slices.DeleteFunc(slices.Clone(request.rows), func(row *record) bool { return !row.operation.Kind.IsDecision() })}
	m.cancelCutOffRecords()
	// The log does not say which of the member's batches a request follows or repeats, so its rows follow all of them.
	request.rows = append(m.sendUnordered(unordered), request.rows...)
	request.isRestored = true
	m.sequencer.startRequest(request)
	m.sequencer.releaseRows() // New requests may wait for those rows.
	m.metrics.setBacklog(&m.table.backlog, &m.table.blocked)
}

// sendUnordered releases the pending attempts of records, and returns those that are in batches of the node's member.
func (m *Machine) sendUnordered(records []*record) (ownSigned []*record) {
	isSent := map[*protocol.Batch]bool{}
	for _, pending := range records {
		switch batch := pending.batch; {
		case pending.isResolved:
		case batch == nil:
			if pending.operation.Kind.RevokesToken() { // Any other has been replaced since, and has its own item.
				m.effects.Items = append(m.effects.Items, Item{operation: pending.operation})
			}
		case !isSent[batch] && m.config.IsBatchOutdated != nil && m.config.IsBatchOutdated(batch):
		default:
			if !isSent[batch] {
				m.effects.Items, isSent[batch] = append(m.effects.Items, Item{batch: batch}), true
			}
			if batch.Member == m.config.Self && pending.holder == nil {
				ownSigned = append(ownSigned, pending)
			}
		}
	}
	return ownSigned
}

// copyRestoredDecisions sends the restored decisions without their order once the member is over its byte quota. The
// payments before them can then wait for longer than the reservations last.
func (m *Machine) copyRestoredDecisions() {
	decisions := slices.DeleteFunc(m.restored.decisions, func(row *record) bool { return !m.sequencer.isSendable(row) })
	if len(decisions) > 0 && m.config.GetTime().Before(m.router.getStatus().allowance.OverQuotaUntil) {
		for _, row := range decisions {
			m.effects.Items = append(m.effects.Items, Item{operation: row.operation})
		}
		decisions = nil
	}
	m.restored.decisions = decisions
}
