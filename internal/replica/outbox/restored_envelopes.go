package outbox

import (
	"bytes"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// After a loss of every disk, the log may have the only envelope of an operation that is final in another member's backup.
// So the machine offers the envelopes of the log until the node has caught up and its history has no gap.

// restoredEnvelopes has the detachable envelopes of each ID's attempts. It is immutable after restoreRecords.
type restoredEnvelopes struct {
	byKey     map[protocol.OperationKey][][]byte
	sizeBytes int
}

// addRestoredEnvelope keeps the envelope of a logged attempt. After a start from a snapshot, the entry of one that has ended can be in a gap.
func (m *Machine) addRestoredEnvelope(attempt *protocol.Operation, isPending bool) {
	if !attempt.IsDetachable() || attempt.LacksEnvelope() || (!isPending && m.config.Store.CountGaps() == 0) {
		return
	}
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
