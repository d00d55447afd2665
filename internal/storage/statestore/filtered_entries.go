package statestore

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// FindFilteredRange returns the positions in [first, end) of the first chain block that lacks an envelope, or an empty range at end.
// [first, end) lies in one held range, or the result is a PrunedError. isBlockFiltered spares it the blocks' bodies.
func (s *ledgerReader) FindFilteredRange(first, end uint64, isBlockFiltered func(protocol.Hash) (bool, error)) (memberhistory.Range, error) {
	return readCovered(s.finalState, func(coverage *Coverage) (_ memberhistory.Range, err error) {
		coverage, head := coverage.selectRange(first, s.GetHead())
		if first < coverage.FirstPosition {
			return memberhistory.Range{}, coverage.newErrorAt(first)
		}
		for height, position := coverage.BaseHeight, first; position < end; {
			if height, err = s.searchHeights(height+1, head.Height, func(entry heightEntry) bool { return entry.ledgerSize > position }); err != nil {
				return memberhistory.Range{}, err
			}
			record, err := s.readHeldChainRecord(height)
			if err != nil {
				return memberhistory.Range{}, err
			}
			positions := memberhistory.Range{FirstPosition: position, EndPosition: min(end, record.Checkpoint.LedgerSize)}
			if isFiltered, err := record.isFiltered(isBlockFiltered); isFiltered || err != nil {
				return positions, err
			}
			position = positions.EndPosition
		}
		return memberhistory.Range{FirstPosition: end, EndPosition: end}, nil
	})
}

func (r *ChainRecord) isFiltered(isBlockFiltered func(protocol.Hash) (bool, error)) (bool, error) {
	for _, hash := range r.Blocks {
		if isFiltered, err := isBlockFiltered(hash); isFiltered || err != nil {
			return isFiltered, err
		}
	}
	for _, resumed := range r.resumed {
		batch, err := protocol.DecodeFilteredBatch(resumed.encoded)
		if err != nil {
			return false, fmt.Errorf("%w: a resumed batch before position %d: %w", ErrCorrupt, r.Checkpoint.LedgerSize, err)
		} else if !batch.IsWhole() {
			return true, nil
		}
	}
	return false, nil
}
