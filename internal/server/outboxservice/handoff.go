package outboxservice

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// TakeHandoffBatches is outbox.Machine.TakeHandoffBatches. The batches that an external signer fails to sign wait for their next handoff.
func (s *Service) TakeHandoffBatches(isReplaced bool) (batches []*protocol.Batch, err error) {
	s.runStep(func() { batches, err = s.machine.TakeHandoffBatches(isReplaced) })
	return s.signBatches(batches), err
}

// CountPending is outbox.Machine.CountPending.
func (s *Service) CountPending() (count int) {
	s.runStep(func() { count = s.machine.CountPending() })
	return count
}
