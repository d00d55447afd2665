package statestore

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// HasPermanentOutcome reports whether the final ledger is known to have consumed key within the duplicate window. It is false
// before protocol version 4, in which an unpaid ID can be retried, and after a failed read.
func (s *Store) HasPermanentOutcome(key protocol.OperationKey) bool {
	_, isConsumed, err := s.FindConsumption(key)
	return err == nil && isConsumed && s.GetHead().Configuration.IsVersion4()
}
