package outboxservice

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ListPendingOperations is outbox.Machine.ListPendingOperations. Only GetState confirms that one is durable.
func (s *Service) ListPendingOperations() (attempts []*protocol.Operation) {
	s.runStep(func() { attempts = s.machine.ListPendingOperations() })
	return attempts
}

// ListPendingTransfers returns the transfers among ListPendingOperations.
func (s *Service) ListPendingTransfers() []*protocol.Operation {
	return slices.DeleteFunc(s.ListPendingOperations(), func(attempt *protocol.Operation) bool { return attempt.Kind != protocol.KindTransfer })
}
