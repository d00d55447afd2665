package statestore

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// FindFinalization returns the certificate that was committed with the chain block of slot, or nil if none is held.
func (s *Store) FindFinalization(slot protocol.Slot) (*protocol.Certificate, error) {
	headHeight := s.GetHead().Height
	return readCovered(s, func(coverage *Coverage) (*protocol.Certificate, error) {
		height, err := s.searchHeights(coverage.BaseHeight+1, headHeight, func(entry heightEntry) bool { return entry.Slot >= slot })
		if err != nil || height > headHeight {
			return nil, err
		}
		record, err := s.readHeldChainRecord(height)
		if err != nil || record.Checkpoint.Slot != slot {
			return nil, err
		}
		return record.Certificate, nil
	})
}
