package statestore

import (
	"crypto/sha256"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// selectHeldRange returns the held range that has the entry before end and reaches ledgerSize, with its head.
func (s *ledgerReader) selectHeldRange(coverage *Coverage, first, end, ledgerSize uint64) (*Coverage, Head, error) {
	selected, head := coverage.selectRange(end-1, s.GetHead())
	if headSize := head.Checkpoint.LedgerSize; first >= end || end > ledgerSize || ledgerSize > headSize {
		return nil, head, fmt.Errorf("%w: expected first position %d < end position %d <= ledger size %d <= held size %d", ErrOutOfRange, first, end, ledgerSize, headSize)
	}
	if end <= selected.FirstPosition {
		return nil, head, coverage.newError()
	}
	return selected, head, nil
}

// ReadProvenPage returns the last entries of [first, end) that have about maxSizeBytes, proven in the ledger
// of ledgerSize entries. It returns ErrOutOfRange or a PrunedError if the store lacks them.
func (s *ledgerReader) ReadProvenPage(first, end, ledgerSize uint64, maxSizeBytes int) (ProvenPage, error) {
	return readCovered(s.finalState, func(coverage *Coverage) (page ProvenPage, err error) {
		if coverage, _, err = s.selectHeldRange(coverage, first, end, ledgerSize); err != nil {
			return page, err
		}
		first := max(first, coverage.FirstPosition)
		entries, err := s.ReadEntries(first, int(end-first))
		if err != nil {
			return page, err
		}
		var encoded []byte
		for index, sizeBytes := len(entries)-1, 0; index >= 0 && sizeBytes < maxSizeBytes; index-- {
			encoded = ledger.AppendEntry(encoded[:0], entries[index])
			page.Entries, sizeBytes = entries[index:], sizeBytes+len(encoded)
		}
		for _, node := range append(ListSubtrees(0, page.Entries[0].Position), ListSubtrees(end, ledgerSize)...) {
			hash, err := s.readMerkleHash(coverage, int(node.Level), node.Index)
			if err != nil {
				return page, err
			}
			page.Hashes = append(page.Hashes, protocol.Hash(hash))
		}
		return page, nil
	})
}

// ReadFollowingHashes returns the hashes that make a page which ends a gap at end, and is proven in the
// ledger of end entries, one that is proven in the ledger of ledgerSize. It returns a PrunedError if it lacks one.
func (s *ledgerReader) ReadFollowingHashes(end, ledgerSize uint64) ([]protocol.Hash, error) {
	return s.ReadProofHashes(ListSubtrees(end, ledgerSize), ledgerSize)
}

// ReadProofHashes returns the hashes of nodes of the ledger of ledgerSize entries, or a PrunedError. Those on the
// audit paths of the member's entries outlive the history around them.
func (s *ledgerReader) ReadProofHashes(nodes []ledger.MerkleNode, ledgerSize uint64) ([]protocol.Hash, error) {
	var storedIndexes []int64
	for _, node := range nodes {
		storedIndexes = append(storedIndexes, tlog.StoredHashIndex(int(node.Level), int64(node.Index)))
	}
	return s.buildProof(ledgerSize, func(held tlog.HashReader) ([]tlog.Hash, error) {
		return s.addArchivedHashes(held).ReadHashes(storedIndexes)
	})
}

// ReadSlotHash returns HashSlots of the entries in [first, end) without reading them, ErrOutOfRange or a PrunedError.
func (s *ledgerReader) ReadSlotHash(first, end uint64) (protocol.Hash, error) {
	return readCovered(s.finalState, func(coverage *Coverage) (protocol.Hash, error) {
		coverage, head, err := s.selectHeldRange(coverage, first, end, end)
		if err != nil {
			return protocol.Hash{}, err
		} else if first < coverage.FirstPosition {
			return protocol.Hash{}, coverage.newError()
		}
		var encoded []byte
		for height, position := coverage.BaseHeight, first; err == nil && position < end; {
			var block heightEntry
			height, err = s.searchHeights(height+1, head.Height, func(entry heightEntry) bool { return entry.ledgerSize > position })
			if err == nil {
				block, err = s.readHeightEntry(height)
			}
			position = min(block.ledgerSize, end)
			encoded = appendUints(encoded, uint64(block.Slot), position)
		}
		return sha256.Sum256(encoded), err
	})
}

// ReadOwnProvenPage is ReadProvenPage for the member's own entry at position, whose audit path outlives the history
// around it. It returns ErrOutOfRange or a PrunedError if the store lacks the entry or a Merkle node.
func (s *ledgerReader) ReadOwnProvenPage(position, ledgerSize uint64) (ProvenPage, error) {
	if headSize := s.GetHead().Checkpoint.LedgerSize; position >= ledgerSize || ledgerSize > headSize {
		return ProvenPage{}, fmt.Errorf("%w: expected position %d < ledger size %d <= committed size %d", ErrOutOfRange, position, ledgerSize, headSize)
	}
	entry, err := s.ReadOwnEntry(position)
	if err != nil {
		return ProvenPage{}, err
	}
	hashes, err := s.ReadProofHashes(ListProofNodes([]ledger.Entry{entry}, ledgerSize), ledgerSize)
	return ProvenPage{Entries: []ledger.Entry{entry}, Hashes: hashes}, err
}
