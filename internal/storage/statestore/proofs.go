package statestore

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The Merkle file holds the nodes from ledger.StoredMerkleLevel up, in the order in which appends
// complete them. That is the tlog layout of a tree whose leaves are the nodes of that level.

func getMerkleFileIndex(level int, index uint64) uint64 {
	return uint64(tlog.StoredHashIndex(level-ledger.StoredMerkleLevel, int64(index)))
}

func countStoredMerkleNodes(ledgerSize uint64) uint64 {
	return uint64(tlog.StoredHashCount(int64(ledgerSize >> ledger.StoredMerkleLevel)))
}

// orderMerkleNodes returns the hashes that diff appends to the Merkle file.
func orderMerkleNodes(diff *ledger.Diff) ([]protocol.Hash, error) {
	firstIndex := countStoredMerkleNodes(diff.FirstPosition)
	hashes := make([]protocol.Hash, countStoredMerkleNodes(diff.Checkpoint.LedgerSize)-firstIndex)
	if len(diff.MerkleNodes) != len(hashes) {
		return nil, fmt.Errorf("height %d has %d Merkle nodes, expected %d", diff.Height, len(diff.MerkleNodes), len(hashes))
	}
	for _, node := range diff.MerkleNodes {
		hashes[getMerkleFileIndex(int(node.Level), node.Index)-firstIndex] = node.Hash
	}
	return hashes, nil
}

// ProveInclusion returns the RFC 6962 audit path of position in the ledger of ledgerSize entries.
func (s *Store) ProveInclusion(position, ledgerSize uint64) ([]protocol.Hash, error) {
	if headSize := s.GetHead().Checkpoint.LedgerSize; position >= ledgerSize || ledgerSize > headSize {
		return nil, fmt.Errorf("%w: expected position %d < ledger size %d <= committed size %d", ErrOutOfRange, position, ledgerSize, headSize)
	}
	return convertProof(tlog.ProveRecord(int64(ledgerSize), int64(position), tlog.HashReaderFunc(s.readMerkleHashes)))
}

// ProveConsistency returns the RFC 6962 proof that the ledger of newSize entries extends that of
// oldSize entries. It is empty if oldSize is zero or newSize.
func (s *Store) ProveConsistency(oldSize, newSize uint64) ([]protocol.Hash, error) {
	if headSize := s.GetHead().Checkpoint.LedgerSize; oldSize > newSize || newSize > headSize {
		return nil, fmt.Errorf("%w: expected old size %d <= new size %d <= committed size %d", ErrOutOfRange, oldSize, newSize, headSize)
	}
	if oldSize == 0 {
		return []protocol.Hash{}, nil
	}
	return convertProof(tlog.ProveTree(int64(newSize), int64(oldSize), tlog.HashReaderFunc(s.readMerkleHashes)))
}

func convertProof(proof []tlog.Hash, err error) ([]protocol.Hash, error) {
	if err != nil {
		return nil, err
	}
	hashes := make([]protocol.Hash, len(proof))
	for index, hash := range proof {
		hashes[index] = protocol.Hash(hash)
	}
	return hashes, nil
}

func (s *Store) readMerkleHashes(storedIndexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(storedIndexes))
	for resultIndex, storedIndex := range storedIndexes {
		level, index := tlog.SplitStoredHashIndex(storedIndex)
		var err error
		if hashes[resultIndex], err = s.readMerkleHash(level, uint64(index)); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

func (s *Store) readMerkleHash(level int, index uint64) (tlog.Hash, error) {
	if level >= ledger.StoredMerkleLevel {
		encoded, err := s.merkleNodes.Read(getMerkleFileIndex(level, index), 1)
		if err != nil {
			return tlog.Hash{}, err
		}
		return tlog.Hash(encoded), nil
	}
	entries, err := s.ReadEntries(index<<level, 1<<level)
	if err != nil {
		return tlog.Hash{}, err
	}
	return hashPerfectSubtree(entries), nil
}

func hashPerfectSubtree(entries []ledger.Entry) tlog.Hash {
	if len(entries) == 1 {
		return tlog.Hash(protocol.HashEntry(entries[0].Position, entries[0].Operation.Hash, entries[0].Outcome))
	}
	return tlog.NodeHash(hashPerfectSubtree(entries[:len(entries)/2]), hashPerfectSubtree(entries[len(entries)/2:]))
}
