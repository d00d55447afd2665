package outbox

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A marker of protocol version 1 cancels no attempt, and no attempt of that version can name one. So the node itself tells the
// attempts that it accepted after a marker from those that an old backup brings back: it logs a copy of the marker before the former.

// hasVersion1Marker reports whether a new attempt of key follows a marker, final or in transit, that it cannot name. That takes an explicit expiry.
func (m *Machine) hasVersion1Marker(key protocol.OperationKey, explicitExpiryMs int64) bool {
	if explicitExpiryMs == 0 || m.final.Configuration.IsVersion2() {
		return false
	}
	entries, _ := m.readEntries(key) // An error has stopped the machine.
	return entries.getLastMarker() != protocol.NoPredecessor || m.awaitsMarker(m.records[key])
}

// isDiscarded reports whether protocol version 2 discards attempt, although no entry or marker has ended it.
func (m *Machine) isDiscarded(attempt *protocol.Operation, entries *idEntries) bool {
	return m.final.Configuration.IsVersion2() && isEndedBy(attempt, entries.Marker) && entries.Marker.Slot >= m.final.GetWindowStart(m.config.Network.Timing)
}

// checkVersion1Marker withholds pending, which has not ended, if it may precede its ID's marker. If it follows the marker,
// it gets the predecessor that protocol version 2 requires.
func (m *Machine) checkVersion1Marker(pending *record, entries *idEntries) {
	operation := pending.operation
	if entries.getLastMarker() <= operation.GetPredecessor() {
		return
	}
	if pending.batch != nil { // No node can sign it again, and protocol version 2 discards it.
		pending.isWithheld = !pending.followsMarker && !m.final.Configuration.IsVersion2()
		return
	}
	pending.isWithheld = !pending.followsMarker
	if pending.isWithheld || !m.isDiscarded(operation, entries) {
		return
	}
	named := new(*operation)
	named.SetPredecessor(entries.getLastMarker())
	named.Hash = sha256.Sum256(named.AppendTo(nil))
	m.addRecord(&record{operation: named, group: m.openGroup, submitter: pending.submitter})
	m.appendItem(Item{operation: named, isHeld: pending.holder != nil})
}

// sweepAndResume is sweepRecords, and then sends the rows of the log and the client batches that the router lacks. In protocol
// version 1, that waits until the node knows the markers that were written while it was down or behind.
func (m *Machine) sweepAndResume(checksAll bool) error {
	request := m.restoredRequest
	canResume := request != nil && (len(request.rows) == 0 || m.final.Configuration.IsVersion2() || m.isCurrent(m.config.Self))
	staleBatchCount := m.router.getStatus().StaleBatchCount
	canResumeBatches := (m.hasUnsentBatches || staleBatchCount != m.staleBatchCount) && (m.final.Configuration.IsVersion2() || m.isCurrent(m.config.Self))
	if err := m.sweepRecords(checksAll || canResume || canResumeBatches); err != nil {
		return err
	}
	if canResumeBatches {
		m.hasUnsentBatches, m.staleBatchCount = false, staleBatchCount
		m.resumeBatches()
	}
	if canResume {
		m.restoredRequest = nil
		m.startRequest(request)
	}
	return nil
}

// restoreBatch gives the router item, a client batch of the log, unless that must wait for resumeBatches.
func (m *Machine) restoreBatch(item Item) {
	if m.final.Configuration.IsVersion2() || !submission.CanPrecedeMarker(item.batch) {
		m.effects.Items = append(m.effects.Items, item)
	} else {
		m.hasUnsentBatches = true
	}
}

// resumeBatches gives the router each durable client batch that has no withheld operation.
func (m *Machine) resumeBatches() {
	batches := map[*protocol.Batch]bool{}
	for _, pending := range m.records {
		if pending.batch != nil && pending.group.isDurable() {
			batches[pending.batch] = true
		}
	}
	isWithheld := func(operation protocol.Operation) bool {
		pending := m.records[operation.GetKey()]
		return pending != nil && pending.isWithheld && !m.isPassed(&operation)
	}
	// The order of the effects must not depend on that of the map.
	for _, batch := range slices.SortedFunc(maps.Keys(batches), func(a, b *protocol.Batch) int { return bytes.Compare(a.Digest[:], b.Digest[:]) }) {
		if !slices.ContainsFunc(batch.Operations, isWithheld) {
			m.effects.Items = append(m.effects.Items, Item{batch: batch})
		}
	}
}
