package outboxservice

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// TakeHandoffBatches is outbox.Machine.TakeHandoffBatches.
func (s *Service) TakeHandoffBatches() (batches []*protocol.Batch, err error) {
	s.runStep(func() { batches, err = s.machine.TakeHandoffBatches() })
	return batches, err
}
