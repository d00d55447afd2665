package statestore

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// FindFirstPosition returns a position that separates the member's entries before slot from its others.
func (s *ledgerReader) FindFirstPosition(slot protocol.Slot) (uint64, error) {
	return s.findFirstPosition(s.GetHead(), slot)
}
