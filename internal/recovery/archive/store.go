// Package archive keeps the ledger's whole entries beyond the retention period. The log is divided into segments, each of which
// has assigned keepers, and a node deletes a range only after those have confirmed it. docs/storage.md has an overview.
//
// The members of a region pass new entries along a binary tree, so signers and producers send them to each region once.
// Downloads use only a part of the measured link, pause while the node is syncing or short of disk space, and never affect
// readiness. Every node keeps the Merkle nodes above the segments, against which it verifies each downloaded page.
package archive

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// maxReadEntryCount bounds one read from the state store.
const maxReadEntryCount = 4096

// coreDirectoryName is in StoreConfig.Directory.
const coreDirectoryName = "cores"

// StoreConfig locates a Store.
type StoreConfig struct {
	FS        vfs.FS
	Directory string
	// FilteredRangesPath is the file that lists where the state store lacks envelopes. It must be copied and removed with that store.
	FilteredRangesPath string
	Network            *protocol.Network
	State              *statestore.Store
	// IsBlockFiltered reports whether a block of State lacks an envelope. Only a Service needs it.
	IsBlockFiltered func(protocol.Hash) (bool, error)
	Logger          *slog.Logger
}

// Store reads the history that the state store and the chunks hold together. It is safe for concurrent use.
// A read of missing history returns a statestore.PrunedError or statestore.ErrOutOfRange.
type Store struct {
	StoreConfig
	claimTracker
	// chunks has whole entries. cores has the pruned entries that lacked envelopes while no quorum of keepers had them whole.
	chunks, cores chunkDirectory
	tree          upperTree
}

// newStore returns a store that has read no file.
func newStore(config StoreConfig) *Store {
	s := &Store{StoreConfig: config}
	s.chunks = chunkDirectory{fs: s.FS, path: s.Directory, network: s.Network, logger: s.Logger}
	s.cores = chunkDirectory{fs: s.FS, path: s.FS.PathJoin(s.Directory, coreDirectoryName), network: s.Network, logger: s.Logger}
	s.tree.segmentLevel = bits.TrailingZeros64(s.Network.Timing.GetSegmentEntryCount())
	return s
}

// OpenStore opens the store. It writes nothing, so it works on a full disk. It must precede the first commit.
func OpenStore(config StoreConfig) *Store {
	s := newStore(config)
	s.tree.storedHashes = readOptionalFile(s, s.FS.PathJoin(s.Directory, treeFileName), readTreeHashes)
	_ = s.walkTree() // The first updateTree repeats it, and reports the error.
	s.loadClaims()
	return s
}

// readOptionalFile returns the zero value if the file is absent or not intact.
func readOptionalFile[T any](s *Store, path string, read func(*codec.Reader) T) (value T) {
	decoded, err := durablefile.DecodeFile(s.FS, path, read)
	if err == nil {
		return decoded
	} else if !errors.Is(err, os.ErrNotExist) {
		s.Logger.Warn("ignoring a file of the archive, whose content is recovered from the ledger and from peers", "error", err)
	}
	return value
}

func (s *Store) getLedgerSize() uint64 { return s.State.GetHead().Checkpoint.LedgerSize }

func isMissing(err error) bool {
	return statestore.IsPruned(err) || errors.Is(err, statestore.ErrOutOfRange)
}

// ReadEntries returns at least one and at most all of the entries in [first, end), from first on. They are whole where the node has them whole.
func (s *Store) ReadEntries(first, end uint64) (entries []ledger.Entry, err error) {
	err = s.readFromChunkOrState(first, end, func(found *chunk, end uint64) (err error) {
		entries, err = found.readEntries(first, end)
		return err
	}, func(end uint64) (err error) {
		entries, err = s.State.ReadEntryPrefix(first, int(end-first))
		return err
	})
	return entries, err
}

// readFromChunkOrState calls the function for the source of the entry at first, with the end up to which it may read.
func (s *Store) readFromChunkOrState(first, end uint64, readChunk func(_ *chunk, end uint64) error, readState func(end uint64) error) error {
	ledgerSize := s.getLedgerSize()
	if end = min(end, ledgerSize); first >= end {
		return fmt.Errorf("%w: expected first position %d < end position %d and ledger size %d", statestore.ErrOutOfRange, first, end, ledgerSize)
	}
	use := func(found *chunk) error { return readChunk(found, min(end, found.End)) }
	if err := s.useVerifiedChunk(&s.chunks, first, use); !errors.Is(err, errNotHeld) {
		return err
	}
	stateEnd := min(end, first+maxReadEntryCount)
	if later := s.chunks.getHeldRanges().intersectRanges(Range{first + 1, stateEnd}); len(later) > 0 {
		stateEnd = later[0].First
	}
	stateErr := readState(stateEnd)
	if statestore.IsPruned(stateErr) { // Pruning may have moved the entry into a chunk meanwhile.
		for _, directory := range []*chunkDirectory{&s.chunks, &s.cores} {
			if err := s.useVerifiedChunk(directory, first, use); !errors.Is(err, errNotHeld) {
				return err
			}
			end = stateEnd // A later whole entry is not read from a core.
		}
	}
	return stateErr
}

// ReadMemberEntries returns all entries of member in [first, coveredEnd), where first < coveredEnd <= end. They are at most maxCount, and may be none.
func (s *Store) ReadMemberEntries(member protocol.MemberIndex, first, end uint64, maxCount int) (entries []ledger.Entry, coveredEnd uint64, err error) {
	err = s.readFromChunkOrState(first, end, func(found *chunk, end uint64) error {
		entries, coveredEnd = nil, end
		for _, position := range found.listPositions(member) {
			if position < first || position >= end {
				continue
			} else if len(entries) == maxCount || statestore.IsPrefixCut(entries) {
				coveredEnd = position
				break
			}
			read, err := found.readEntries(position, position+1)
			if err != nil {
				return err
			}
			entries = append(entries, read...)
		}
		return nil
	}, func(end uint64) (err error) {
		entries, err = s.State.ReadEntryPrefix(first, int(end-first))
		coveredEnd = first + uint64(len(entries))
		entries = slices.DeleteFunc(entries, func(entry ledger.Entry) bool { return !memberhistory.IsParty(member, entry.Operation) })
		return err
	})
	if len(entries) > maxCount {
		entries, coveredEnd = entries[:maxCount], entries[maxCount].Position
	}
	return entries, coveredEnd, err
}

// ReadMerkleHash returns the root of the perfect subtree over the positions from index << level on.
func (s *Store) ReadMerkleHash(level int, index uint64) (protocol.Hash, error) {
	hash, stateErr := s.readTrustedHash(level, index)
	if !statestore.IsPruned(stateErr) {
		return hash, stateErr
	}
	// A node ends in a chunk, or is on the frontier of a chunk that starts in its right sibling.
	end := (index + 1) << level
	for _, directory := range []*chunkDirectory{&s.chunks, &s.cores} {
		for _, held := range directory.getHeldRanges().intersectRanges(Range{end - 1, end + 1<<level}) {
			err := s.useVerifiedChunk(directory, held.First, func(found *chunk) (err error) {
				hash, err = s.readChunkHash(found, level, index)
				return err
			})
			if !errors.Is(err, errNotHeld) {
				return hash, err
			}
		}
	}
	return hash, stateErr
}

func (s *Store) readChunkHash(found *chunk, level int, index uint64) (protocol.Hash, error) {
	hash, isFound := found.findStoredNode(level, index)
	switch end := (index + 1) << level; {
	case isFound:
		return hash, nil
	case end <= found.First:
		return hash, errNotHeld
	case level > 0:
		left, leftErr := s.readChunkHash(found, level-1, 2*index)
		right, rightErr := s.readChunkHash(found, level-1, 2*index+1)
		return ledger.HashChildren(left, right), cmp.Or(leftErr, rightErr)
	}
	entries, err := found.readEntries(index, index+1)
	if err != nil {
		return hash, err
	}
	return entries[0].ComputeLeafHash(s.State.GetLogFormat()), nil
}

// ReadSubtreeHashes returns the roots of the fewest perfect subtrees that cover [first, end), from left to right.
func (s *Store) ReadSubtreeHashes(first, end uint64) ([]protocol.Hash, error) {
	return collectSubtreeHashes(first, end, s.ReadMerkleHash)
}

// proveEntries returns consecutive entries with their proof in the ledger of ledgerSize entries.
func (s *Store) proveEntries(entries []ledger.Entry, ledgerSize uint64) (statestore.ProvenPage, error) {
	before, beforeErr := s.ReadSubtreeHashes(0, entries[0].Position)
	after, afterErr := s.ReadSubtreeHashes(entries[len(entries)-1].Position+1, ledgerSize)
	return statestore.ProvenPage{Entries: entries, Hashes: append(before, after...)}, cmp.Or(beforeErr, afterErr)
}

// ReadProvenPage is statestore.Store.ReadProvenPage for all the history that the node holds.
func (s *Store) ReadProvenPage(first, end, ledgerSize uint64, maxSizeBytes int) (statestore.ProvenPage, error) {
	const stepEntryCount = 256
	if headSize := s.getLedgerSize(); first >= end || end > ledgerSize || ledgerSize > headSize {
		return statestore.ProvenPage{}, fmt.Errorf("%w: expected first position %d < end position %d <= ledger size %d <= held size %d", statestore.ErrOutOfRange, first, end, ledgerSize, headSize)
	}
	last, isHeld := s.GetReadableRanges().findRange(end - 1)
	if first = max(first, last.First); !isHeld {
		first = end - 1 // The read reports the missing entry.
	}
	var entries []ledger.Entry
	var encoded []byte
	for sizeBytes := 0; end > first && sizeBytes < maxSizeBytes; end = entries[0].Position {
		step, err := s.readAllEntries(end-min(stepEntryCount, end-first), end)
		if err != nil {
			return statestore.ProvenPage{}, err
		}
		index := len(step)
		for ; index > 0 && sizeBytes < maxSizeBytes; index-- {
			encoded = ledger.AppendEntry(encoded[:0], step[index-1])
			sizeBytes += len(encoded)
		}
		entries = append(step[index:], entries...)
	}
	return s.proveEntries(entries, ledgerSize)
}

func (s *Store) readAllEntries(first, end uint64) (entries []ledger.Entry, _ error) {
	for position := first; position < end; position = first + uint64(len(entries)) {
		read, err := s.ReadEntries(position, end)
		if err != nil {
			return nil, err
		}
		entries = append(entries, read...)
	}
	return entries, nil
}

// ReadSlotHash is statestore.Store.ReadSlotHash for all the history that the node holds.
func (s *Store) ReadSlotHash(first, end uint64) (protocol.Hash, error) {
	hash, err := s.State.ReadSlotHash(first, end)
	if !statestore.IsPruned(err) {
		return hash, err
	}
	entries, err := s.readAllEntries(first, end)
	if err != nil {
		return protocol.Hash{}, err
	}
	return statestore.HashSlots(entries), nil
}

// copyEntries writes the entries that the state store has in positions to chunks, and checks them against its Merkle nodes.
// Of those that may lack their envelopes, it skips the positions in confirmed.
func (s *Store) copyEntries(positions Range, confirmed Ranges, yield func() error) error {
	for {
		directory, missing := &s.chunks, s.getWholeStateRanges().intersectRanges(positions).subtractRanges(s.chunks.getHeldRanges()...)
		if len(missing) == 0 {
			directory, missing = &s.cores, s.getStateRanges().intersectRanges(positions).subtractRanges(s.getChunkRanges(&s.chunks, &s.cores).addRanges(confirmed...)...)
		}
		if len(missing) == 0 {
			return nil
		}
		if err := s.copyChunk(directory, Range{missing[0].First, min(missing[0].End, s.getChunkEnd(missing[0].First))}, yield); err != nil {
			return err
		}
	}
}

// getChunkEnd returns the position at which a chunk that starts at first ends at the latest.
func (s *Store) getChunkEnd(first uint64) uint64 {
	size := min(chunkEntryCount, s.Network.Timing.GetSegmentEntryCount())
	return first - first%size + size
}

func (s *Store) copyChunk(directory *chunkDirectory, positions Range, yield func() error) error {
	const stepEntryCount = 1024
	frontier, err := s.ReadSubtreeHashes(0, positions.First)
	if err != nil {
		return err
	}
	writer := newChunkWriter(s.Network.GenesisHash, s.State.GetLogFormat(), positions.First, frontier)
	for writer.End < positions.End && !writer.isFull() {
		entries, err := s.State.ReadEntryPrefix(writer.End, int(min(stepEntryCount, positions.End-writer.End)))
		if err = errors.Join(err, yield()); err != nil {
			return err
		}
		copiedCount := len(entries)
		if directory == &s.chunks {
			copiedCount = countWholeEntries(entries)
		}
		if writer.addEntries(entries[:copiedCount]); copiedCount < len(entries) { // A block was replaced by a filtered one since the scan.
			s.markFiltered(Range{writer.End, writer.End + uint64(countPrefix(entries[copiedCount:], true))})
			break
		}
	}
	if frontier, err = s.ReadSubtreeHashes(0, writer.End); err != nil {
		return err
	} else if !slices.Equal(frontier, writer.log.frontier) {
		return fmt.Errorf("%w: the stored entries from position %d to %d do not give their Merkle nodes", statestore.ErrCorrupt, writer.First, writer.End)
	}
	return directory.addChunk(writer)
}

// countWholeEntries returns the number of entries before the first that lacks its envelope.
func countWholeEntries(entries []ledger.Entry) int { return countPrefix(entries, false) }

func countPrefix(entries []ledger.Entry, lacksEnvelope bool) int {
	for index, entry := range entries {
		if entry.Operation.LacksEnvelope() != lacksEnvelope {
			return index
		}
	}
	return len(entries)
}
