package outbox

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// minSharedRecordCount is the size of the outbox from which a look-up per operation is worth the memory that it saves.
const minSharedRecordCount = maxBacklogCount / 8

// ShareOperations makes the records of a large outbox refer to the equal operations in batches, which the router
// holds until they are terminal. That frees a third of the outbox's memory.
func (m *Machine) ShareOperations(batches []*protocol.Batch) {
	if len(m.table.records) < minSharedRecordCount {
		return
	}
	for _, batch := range batches {
		for index := range batch.Operations {
			signed := &batch.Operations[index]
			if pending := m.table.records[signed.GetKey()]; pending != nil && pending.operation.Hash == signed.Hash {
				pending.operation = signed
			}
		}
	}
}
