package outbox

import (
	"crypto/sha256"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A marker of protocol version 1 cancels no attempt, and no attempt of that version can name one. So the node itself tells the
// attempts that it accepted after a marker from those that an old backup brings back: earlier releases logged a copy of the marker before the former.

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

// sweepAndResume is sweepRecords, and then sends the rows that were restored from the log.
func (m *Machine) sweepAndResume(checksAll bool) error {
	request := m.restoredRequest
	canResume := request != nil
	if err := m.sweepRecords(checksAll || canResume); err != nil {
		return err
	}
	if canResume {
		m.restoredRequest = nil
		m.startRequest(request)
	}
	return nil
}
