package statestore

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// FindFinalization returns the certificate that was committed with the chain block of slot, or nil if none is held.
func (s *ledgerReader) FindFinalization(slot protocol.Slot) (*protocol.Certificate, error) {
	headHeight := s.GetHead().Height
	return readCovered(s.finalState, func(coverage *Coverage) (*protocol.Certificate, error) {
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

// ReadBoundingFinalizations returns, in ascending order, the nearest held finalizations before and after each entry from
// position first on, until end or about maxCount of them. It returns ErrOutOfRange or a PrunedError if it lacks the entries.
func (s *ledgerReader) ReadBoundingFinalizations(first, end uint64, maxCount int) ([]*protocol.Certificate, error) {
	return readCovered(s.finalState, func(coverage *Coverage) (certificates []*protocol.Certificate, _ error) {
		coverage, head, err := s.selectHeldRange(coverage, first, end, end)
		if err != nil {
			return nil, err
		} else if first < coverage.FirstPosition {
			return nil, coverage.newError()
		}
		for position := first; position < end && len(certificates) < maxCount; {
			height, err := s.searchHeights(coverage.BaseHeight+1, head.Height, func(entry heightEntry) bool { return entry.ledgerSize > position })
			var lower, upper *protocol.Certificate
			for candidate := height - 1; err == nil && lower == nil && candidate > coverage.BaseHeight; candidate-- {
				lower, err = s.readHeldCertificate(candidate)
			}
			for candidate := height; err == nil && upper == nil && candidate <= head.Height; candidate++ {
				upper, err = s.readHeldCertificate(candidate)
			}
			if upper == nil {
				return nil, err
			}
			if lower != nil && (len(certificates) == 0 || certificates[len(certificates)-1].Checkpoint != lower.Checkpoint) {
				certificates = append(certificates, lower)
			}
			certificates, position = append(certificates, upper), upper.Checkpoint.LedgerSize
		}
		return certificates, nil
	})
}

func (s *ledgerReader) readHeldCertificate(height uint64) (*protocol.Certificate, error) {
	record, err := s.readHeldChainRecord(height)
	return record.Certificate, err
}
