package outboxservice

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// ListPendingTransfers is outbox.Machine.ListPendingTransfers. Only GetState confirms that one is durable.
func (s *Service) ListPendingTransfers() (transfers []*protocol.Operation) {
	s.runStep(func() { transfers = s.machine.ListPendingTransfers() })
	return transfers
}
