package outbox

import (
	"bytes"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// After a loss of every disk, the log may have the only envelope of an operation that is final in another member's backup.
// So the machine offers the envelopes of the log until the node has caught up and its history has no gap.

// maxEnvelopeSegmentCount bounds the earlier log segments that stay only for their envelopes, because a gap may never be filled.
// With segments of 8 MiB, that is maxBacklogSizeBytes.
const maxEnvelopeSegmentCount = 16

// restoredEnvelopes has the detachable envelopes of each ID's attempts. It is immutable once the machine runs.
type restoredEnvelopes struct {
	byKey     map[protocol.OperationKey][][]byte
	sizeBytes int
	// firstNeededSegment, unless nil, is the first segment with the envelope of an attempt whose entry may be in a gap.
	firstNeededSegment *uint32
}

// addRestoredEnvelope keeps the envelope of a logged attempt. After a start from a snapshot, the entry of one that has ended can be in a gap.
func (m *Machine) addRestoredEnvelope(attempt *protocol.Operation, isPending bool) {
	if !hasDetachableEnvelope(attempt) {
		return
	}
	hasGap := m.config.Store.CountGaps() > 0
	if isPending || hasGap {
		m.storeEnvelope(attempt, isPending)
	}
	if envelopes := m.restoredEnvelopes.Load(); hasGap && envelopes.firstNeededSegment == nil {
		if entries, err := m.readEntries(attempt.GetKey()); err == nil && entries.Entry.Operation == nil {
			envelopes.firstNeededSegment = new(m.table.lastSegment)
		}
	}
}

// AddUnauthenticatedEnvelope keeps the envelope of an attempt that anyone may have altered, and nothing else of it. FindRestoredEnvelope
// returns it only for a descriptor with its hash. Call it before the machine runs.
func (m *Machine) AddUnauthenticatedEnvelope(attempt *protocol.Operation) {
	if hasDetachableEnvelope(attempt) {
		m.storeEnvelope(attempt, false)
	}
}

func hasDetachableEnvelope(attempt *protocol.Operation) bool {
	return attempt.IsDetachable() && !attempt.LacksEnvelope()
}

// storeEnvelope omits the envelopes beyond maxBacklogSizeBytes, except those that a pending record holds anyway.
func (m *Machine) storeEnvelope(attempt *protocol.Operation, isPending bool) {
	m.restoredEnvelopes.CompareAndSwap(nil, &restoredEnvelopes{byKey: map[protocol.OperationKey][][]byte{}})
	envelopes, envelope := m.restoredEnvelopes.Load(), attempt.Memo
	if !isPending {
		if envelopes.sizeBytes += len(envelope); envelopes.sizeBytes > maxBacklogSizeBytes {
			return
		}
		envelope = bytes.Clone(envelope) // It would retain its whole log record.
	}
	envelopes.byKey[attempt.GetKey()] = append(envelopes.byKey[attempt.GetKey()], envelope)
}

// getFirstEnvelopeSegment returns the segment from which the next start must read the envelopes of entries in a gap.
func (m *Machine) getFirstEnvelopeSegment() uint32 {
	envelopes, lastSegment := m.restoredEnvelopes.Load(), m.table.lastSegment
	if envelopes == nil || envelopes.firstNeededSegment == nil {
		return lastSegment
	}
	return max(*envelopes.firstNeededSegment, lastSegment-min(lastSegment, maxEnvelopeSegmentCount))
}

func (m *Machine) dropRestoredEnvelopesIfCurrent() {
	if m.restoredEnvelopes.Load() != nil && m.config.IsReady() && m.config.Store.CountGaps() == 0 {
		m.restoredEnvelopes.Store(nil)
	}
}

// FindRestoredEnvelope returns the envelope whose descriptor operation has, if the log had it at the start, or nil. It may run
// concurrently with the other methods.
func (m *Machine) FindRestoredEnvelope(operation *protocol.Operation) []byte {
	if envelopes := m.restoredEnvelopes.Load(); envelopes != nil {
		for _, envelope := range envelopes.byKey[operation.GetKey()] {
			if operation.HasEqualEnvelope(&protocol.Operation{Memo: envelope}) {
				return envelope
			}
		}
	}
	return nil
}
