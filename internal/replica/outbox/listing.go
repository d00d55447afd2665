package outbox

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// ListPendingTransfers returns the transfers of the node's member that the outbox holds, in no order.
func (m *Machine) ListPendingTransfers() (transfers []*protocol.Operation) {
	for key, pending := range m.records {
		if attempt := pending.operation.GetAttempt(); key.Member == m.config.Self && attempt.Kind == protocol.KindTransfer {
			transfers = append(transfers, attempt)
		}
	}
	return transfers
}
