package outboxservice

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// FindRestoredEnvelope is outbox.Machine.FindRestoredEnvelope. It takes no lock.
func (s *Service) FindRestoredEnvelope(operation *protocol.Operation) []byte {
	return s.machine.FindRestoredEnvelope(operation)
}
