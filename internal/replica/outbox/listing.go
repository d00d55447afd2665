package outbox

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// ListPendingOperations returns the attempts of the node's member that the outbox holds, in no order.
func (m *Machine) ListPendingOperations() (attempts []*protocol.Operation) {
	for key, pending := range m.table.records {
		if key.Member == m.config.Self {
			attempts = append(attempts, pending.operation.GetAttempt())
		}
	}
	return attempts
}
