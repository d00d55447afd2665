package statestore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ErrOtherLedger reports a store of the same genesis whose entries this ledger does not have: one from before a loss of every
// disk, or from a rehearsal.
var ErrOtherLedger = errors.New("it has entries that this node's ledger lacks, so it is from a ledger that was abandoned or copied")

// CompareLedger reports whether the Merkle nodes of both stores prove that the ledger of source is a prefix of this one.
// It returns ErrOtherLedger if they, or the ends of the epochs, show the opposite.
func (s *ledgerReader) CompareLedger(source *Store) (isPrefix bool, _ error) {
	ends := &protocol.ProvenEpochs{}
	for _, transition := range s.GetTransitions() {
		ends.Ends = append(ends.Ends, transition.Certificate.Checkpoint)
	}
	sourceHead := source.GetHead()
	for _, transition := range append(slices.Clone(source.GetTransitions()), Transition{Certificate: sourceHead.Certificate}) {
		if transition.Certificate == nil {
			continue
		} else if err := ends.CheckFinalization(transition.Certificate.Statement); err != nil {
			return false, fmt.Errorf("%w: %w", ErrOtherLedger, err)
		}
	}
	sourceSize, headSize := sourceHead.Checkpoint.LedgerSize, s.GetHead().Checkpoint.LedgerSize
	for _, ledgerSize := range []uint64{sourceSize, headSize, s.GetCoverage().FirstPosition} {
		isComplete, err := s.compareNodes(source, ListSubtrees(0, ledgerSize), min(sourceSize, headSize))
		if err != nil || (isComplete && ledgerSize == sourceSize) {
			return err == nil, err
		}
	}
	return false, nil
}

// compareNodes returns ErrOtherLedger if the stores have different hashes for one of nodes, and reports whether both have all.
// Both ledgers have commonSize entries.
func (s *ledgerReader) compareNodes(source *Store, nodes []ledger.MerkleNode, commonSize uint64) (isComplete bool, _ error) {
	isComplete = true
	for _, node := range nodes {
		first, end := node.Index<<node.Level, (node.Index+1)<<node.Level
		if end > commonSize {
			return false, nil
		}
		expected, ownErr := s.readAnyHash(node)
		actual, sourceErr := source.readAnyHash(node)
		for _, err := range []error{ownErr, sourceErr} {
			if err != nil && !IsPruned(err) {
				return false, err
			}
		}
		if ownErr != nil || sourceErr != nil {
			isComplete = false
		} else if actual != expected {
			return false, fmt.Errorf("%w: the positions %d to %d differ", ErrOtherLedger, first, end-1)
		}
	}
	return isComplete, nil
}

// readAnyHash is ReadMerkleHash that also uses the audit paths of the member's pruned entries.
func (s *ledgerReader) readAnyHash(node ledger.MerkleNode) (protocol.Hash, error) {
	hash, heldErr := s.ReadMerkleHash(int(node.Level), node.Index)
	if !IsPruned(heldErr) {
		return hash, heldErr
	}
	hash, isFound, err := readFirstValue(&s.archive, getMerkleKey(int(node.Level), node.Index), nil, protocol.ReadHash)
	if err == nil && !isFound {
		err = heldErr
	}
	return hash, err
}
