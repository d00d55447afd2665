package statestore

import (
	"cmp"
	"fmt"
	"math"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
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
func (s *ledgerReader) ProveInclusion(position, ledgerSize uint64) ([]protocol.Hash, error) {
	if headSize := s.GetHead().Checkpoint.LedgerSize; position >= ledgerSize || ledgerSize > headSize {
		return nil, fmt.Errorf("%w: expected position %d < ledger size %d <= committed size %d", ErrOutOfRange, position, ledgerSize, headSize)
	}
	return s.buildProof(ledgerSize, func(reader tlog.HashReader) ([]tlog.Hash, error) {
		return tlog.ProveRecord(int64(ledgerSize), int64(position), reader)
	})
}

// ProveHeldEntry is ProveInclusion, and also proves an own entry that precedes the base.
func (s *ledgerReader) ProveHeldEntry(position, ledgerSize uint64) ([]protocol.Hash, error) {
	return s.buildProof(ledgerSize, func(held tlog.HashReader) ([]tlog.Hash, error) {
		return tlog.ProveRecord(int64(ledgerSize), int64(position), s.addArchivedHashes(held))
	})
}

// addArchivedHashes returns a reader that takes from the archive each node that held reports as pruned.
func (s *ledgerReader) addArchivedHashes(held tlog.HashReader) tlog.HashReader {
	return newHashReader(func(level int, index uint64) (tlog.Hash, error) {
		hashes, heldErr := held.ReadHashes([]int64{tlog.StoredHashIndex(level, int64(index))})
		if heldErr == nil {
			return hashes[0], nil
		} else if !IsPruned(heldErr) {
			return tlog.Hash{}, heldErr
		}
		hash, isFound, err := readFirstValue(&s.archive, getMerkleKey(level, index), nil, protocol.ReadHash)
		if err == nil && !isFound {
			err = heldErr
		}
		return tlog.Hash(hash), err
	})
}

// ProveInHead returns the proof of a held entry in the latest log, as a return carries it.
func (s *ledgerReader) ProveInHead(entry ledger.Entry) (*protocol.EntryProof, error) {
	ledgerSize, leafSlot := s.GetHead().Checkpoint.LedgerSize, s.GetLogFormat().GetLeafSlot(entry.Position, entry.Slot)
	path, err := s.ProveHeldEntry(entry.Position, ledgerSize)
	return &protocol.EntryProof{Operation: *entry.Operation, Position: entry.Position, LeafSlot: leafSlot, LedgerSize: ledgerSize, InclusionPath: path}, err
}

// buildProof calls prove with the Merkle nodes of the held range in which the ledger of ledgerSize entries ends.
func (s *ledgerReader) buildProof(ledgerSize uint64, prove func(tlog.HashReader) ([]tlog.Hash, error)) ([]protocol.Hash, error) {
	return readCovered(s.finalState, func(coverage *Coverage) ([]protocol.Hash, error) {
		coverage, _ = coverage.selectRange(ledgerSize-1, Head{})
		return convertProof(prove(newHashReader(func(level int, index uint64) (tlog.Hash, error) { return s.readMerkleHash(coverage, level, index) })))
	})
}

// EntryProof is an entry with its audit path to the checkpoint of a finalization.
type EntryProof struct {
	Entry         ledger.Entry
	InclusionPath []protocol.Hash
	Certificate   *protocol.Certificate
}

// ProveEntry proves the entry at position in the head, or an entry before the base in an earlier checkpoint.
func (s *ledgerReader) ProveEntry(position uint64) (EntryProof, error) {
	return readCovered(s.finalState, func(coverage *Coverage) (proof EntryProof, err error) {
		coverage, head := coverage.selectRange(position, s.GetHead())
		if proof.Entry, err = s.readEntry(head, position); err != nil {
			return proof, err
		}
		if position < coverage.FirstPosition {
			proof.InclusionPath, proof.Certificate, err = s.archive.proveInclusion(position)
			return proof, err
		}
		proof.Certificate = head.Certificate
		proof.InclusionPath, err = s.ProveInclusion(position, head.Checkpoint.LedgerSize)
		return proof, err
	})
}

// ProveConsistency returns the RFC 6962 proof that the ledger of newSize entries extends that of
// oldSize entries. It is empty if oldSize is zero or newSize.
func (s *ledgerReader) ProveConsistency(oldSize, newSize uint64) ([]protocol.Hash, error) {
	if headSize := s.GetHead().Checkpoint.LedgerSize; oldSize > newSize || newSize > headSize {
		return nil, fmt.Errorf("%w: expected old size %d <= new size %d <= committed size %d", ErrOutOfRange, oldSize, newSize, headSize)
	}
	if oldSize == 0 {
		return []protocol.Hash{}, nil
	}
	return s.buildProof(newSize, func(reader tlog.HashReader) ([]tlog.Hash, error) {
		return tlog.ProveTree(int64(newSize), int64(oldSize), reader)
	})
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

func newHashReader(readHash func(level int, index uint64) (tlog.Hash, error)) tlog.HashReaderFunc {
	return func(storedIndexes []int64) (hashes []tlog.Hash, err error) {
		hashes = make([]tlog.Hash, len(storedIndexes))
		for resultIndex, storedIndex := range storedIndexes {
			level, index := tlog.SplitStoredHashIndex(storedIndex)
			if hashes[resultIndex], err = readHash(level, uint64(index)); err != nil {
				return nil, err
			}
		}
		return hashes, nil
	}
}

// readMerkleHash returns a node that ends after the base of coverage or is on its frontier, or a PrunedError.
func (s *ledgerReader) readMerkleHash(coverage *Coverage, level int, index uint64) (tlog.Hash, error) {
	switch {
	case (index+1)<<level <= coverage.FirstPosition:
		for _, node := range coverage.listFrontierNodes() {
			if int(node.Level) == level && node.Index == index {
				return tlog.Hash(node.Hash), nil
			}
		}
		return tlog.Hash{}, coverage.newError()
	case level >= ledger.StoredMerkleLevel:
		encoded, err := s.merkleNodes.Read(getMerkleFileIndex(level, index), 1)
		if err != nil {
			return tlog.Hash{}, err
		}
		return tlog.Hash(encoded), nil
	case index<<level < coverage.FirstPosition:
		left, leftErr := s.readMerkleHash(coverage, level-1, 2*index)
		right, rightErr := s.readMerkleHash(coverage, level-1, 2*index+1)
		return tlog.NodeHash(left, right), cmp.Or(leftErr, rightErr)
	}
	leaves, err := s.readLeaves(coverage, index<<level, (index+1)<<level)
	if err != nil {
		return tlog.Hash{}, err
	}
	return hashPerfectSubtree(leaves), nil
}

// GetLogFormat returns the format of the committed log.
func (s *ledgerReader) GetLogFormat() protocol.LogFormat {
	if s.config.Network.Configuration.IsVersion2() {
		return protocol.LogFormat{}
	}
	for _, transition := range s.GetTransitions() {
		if transition.Configuration.IsVersion2() {
			return protocol.LogFormat{UntimedEntryCount: transition.Certificate.Checkpoint.LedgerSize}
		}
	}
	return protocol.LogFormat{UntimedEntryCount: math.MaxUint64}
}

func hashPerfectSubtree(leaves []tlog.Hash) tlog.Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	return tlog.NodeHash(hashPerfectSubtree(leaves[:len(leaves)/2]), hashPerfectSubtree(leaves[len(leaves)/2:]))
}
