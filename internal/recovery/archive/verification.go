package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// A file can come from a ledger of the same genesis that has ended differently, such as the one before a loss of every disk.
// So in each run, a chunk's closing frontier is compared with the node's own ledger before its first use.

// useVerifiedChunk is chunkDirectory.useChunk after verifyChunk.
func (s *Store) useVerifiedChunk(directory *chunkDirectory, position uint64, use func(*chunk) error) error {
	if err := s.verifyChunk(directory, position); err != nil {
		return err
	}
	return directory.useChunk(position, use)
}

// verifyChunk discards the chunk that has position, and returns errNotHeld, if the ledger contradicts it. The chunk stays
// unverified if no known frontier follows it in its segment, since it may be the last copy.
func (s *Store) verifyChunk(directory *chunkDirectory, position uint64) error {
	if position >= s.getLedgerSize() {
		return errNotHeld
	} else if directory.isVerified(position) {
		return nil
	}
	var positions Range
	if err := directory.useChunk(position, func(found *chunk) error {
		positions = Range{found.First, min(found.End, s.getLedgerSize())}
		return nil
	}); err != nil {
		return err
	}
	expected, err := s.readTrustedFrontier(positions.End)
	if isMissing(err) {
		expected, err = s.readFollowingFrontier(positions.End, err)
	}
	if isMissing(err) {
		return nil
	} else if err != nil {
		return err
	}
	return directory.useChunk(position, func(found *chunk) error {
		if found.First != positions.First || found.End < positions.End { // A download has replaced it.
			return nil
		}
		actual, err := s.readChunkFrontier(found, positions.End)
		if err == nil && !slices.Equal(actual, expected) {
			err = fmt.Errorf("%w: the entries of %s up to position %d are not those of this ledger", durablefile.ErrCorrupt, found.path, positions.End-1)
		} else if err == nil && positions.End == found.End { // A chunk that reaches beyond the ledger is compared at each use.
			directory.markVerified(positions)
		}
		return err
	})
}

// verifyChunks calls verifyChunk for each chunk in positions.
func (s *Store) verifyChunks(positions Range) error {
	for _, directory := range []*chunkDirectory{&s.chunks, &s.cores} {
		for position := positions.First; ; {
			remaining := s.getChunkRanges(directory).intersectRanges(Range{position, positions.End})
			if remaining = remaining.subtractRanges(directory.getVerifiedRanges()...); len(remaining) == 0 {
				break
			}
			position = remaining[0].First + 1
			if err := s.useVerifiedChunk(directory, remaining[0].First, func(found *chunk) error {
				position = found.End
				return nil
			}); err != nil && !errors.Is(err, errNotHeld) {
				return err
			}
		}
	}
	return nil
}

// isUnverified reports whether a read of position uses a chunk that verifyChunk could not decide.
func (s *Store) isUnverified(position uint64) bool {
	for _, directory := range []*chunkDirectory{&s.chunks, &s.cores} {
		if directory.getHeldRanges().HasPosition(position) {
			return !directory.isVerified(position)
		}
	}
	return false
}

// readFollowingFrontier returns the frontier at ledgerSize from the verified chunk that continues there, or else missingErr.
func (s *Store) readFollowingFrontier(ledgerSize uint64, missingErr error) (frontier []protocol.Hash, _ error) {
	held, isHeld := s.getChunkRanges(&s.chunks, &s.cores).intersectRanges(getSegmentRange(s.Network.Timing, ledgerSize-1)).findRange(ledgerSize)
	if !isHeld {
		return nil, missingErr
	} else if _, err := s.readTrustedFrontier(held.End); err != nil {
		return nil, err
	}
	for _, directory := range []*chunkDirectory{&s.chunks, &s.cores} {
		err := s.useVerifiedChunk(directory, ledgerSize, func(found *chunk) (err error) {
			frontier, err = s.readChunkFrontier(found, ledgerSize)
			return err
		})
		if !errors.Is(err, errNotHeld) && (err != nil || directory.isVerified(ledgerSize)) {
			return frontier, err
		}
	}
	return nil, missingErr
}

// readTrustedFrontier returns the frontier at ledgerSize without reading a chunk.
func (s *Store) readTrustedFrontier(ledgerSize uint64) ([]protocol.Hash, error) {
	return collectSubtreeHashes(0, ledgerSize, s.readTrustedHash)
}

func (s *Store) readTrustedHash(level int, index uint64) (protocol.Hash, error) {
	if hash, isFound := s.tree.findNode(level, index); isFound {
		return hash, nil
	}
	return s.State.ReadMerkleHash(level, index)
}

// readChunkFrontier returns the frontier that found states for a ledgerSize from its First to its End.
func (s *Store) readChunkFrontier(found *chunk, ledgerSize uint64) ([]protocol.Hash, error) {
	return collectSubtreeHashes(0, ledgerSize, func(level int, index uint64) (protocol.Hash, error) { return s.readChunkHash(found, level, index) })
}

// collectSubtreeHashes returns the roots of the fewest perfect subtrees that cover [first, end), from left to right.
func collectSubtreeHashes(first, end uint64, readHash func(level int, index uint64) (protocol.Hash, error)) (hashes []protocol.Hash, _ error) {
	for _, node := range statestore.ListSubtrees(first, end) {
		hash, err := readHash(int(node.Level), node.Index)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, hash)
	}
	return hashes, nil
}
