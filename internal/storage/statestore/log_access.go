package statestore

import (
	"fmt"
	"iter"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IterateHeldRanges yields the first and end position of each range in which the store holds every member's entries, in ascending order.
func (s *ledgerReader) IterateHeldRanges() iter.Seq2[uint64, uint64] {
	return func(yield func(first, end uint64) bool) {
		coverage := s.GetCoverage()
		for _, earlier := range coverage.earlierRanges {
			if !yield(earlier.FirstPosition, earlier.head.Checkpoint.LedgerSize) {
				return
			}
		}
		yield(coverage.FirstPosition, s.GetHead().Checkpoint.LedgerSize)
	}
}

// ReadMerkleHash returns a node of the log that ends in a held range or is on the frontier at the start of one.
// Otherwise it returns a PrunedError or ErrOutOfRange.
func (s *ledgerReader) ReadMerkleHash(level int, index uint64) (protocol.Hash, error) {
	end := (index + 1) << level
	if headSize := s.GetHead().Checkpoint.LedgerSize; end > headSize {
		return protocol.Hash{}, fmt.Errorf("%w: Merkle node %d of level %d ends beyond ledger size %d", ErrOutOfRange, index, level, headSize)
	}
	return readCovered(s.finalState, func(coverage *Coverage) (protocol.Hash, error) {
		for _, earlier := range coverage.earlierRanges {
			if end <= earlier.head.Checkpoint.LedgerSize {
				if hash, err := s.readMerkleHash(earlier.Coverage, level, index); !IsPruned(err) {
					return protocol.Hash(hash), err
				}
			}
		}
		hash, err := s.readMerkleHash(coverage, level, index)
		return protocol.Hash(hash), err
	})
}
