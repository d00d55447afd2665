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
	"math"
	"math/bits"
	"os"
	"slices"
	"sync"
	"sync/atomic"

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

// StoreConfig locates a Store.
type StoreConfig struct {
	FS        vfs.FS
	Directory string
	// FilteredRangesPath is the file that lists where the state store lacks envelopes. It must be copied and removed with that store.
	FilteredRangesPath string
	Network            *protocol.Network
	State              *statestore.Store
	Logger             *slog.Logger
}

// Store reads the history that the state store and the chunks hold together. It is safe for concurrent use.
// A read of missing history returns a statestore.PrunedError or statestore.ErrOutOfRange.
type Store struct {
	StoreConfig
	chunks chunkDirectory
	tree   upperTree

	// filteredRanges includes every position at which the state store has an entry without its envelope.
	filteredRanges       atomic.Pointer[Ranges]
	filteredMutex        sync.Mutex // Serializes its changes, and guards storedFilteredRanges.
	storedFilteredRanges Ranges
}

// OpenStore opens the store. It writes nothing, so it works on a full disk. It must precede the first commit.
func OpenStore(config StoreConfig) *Store {
	s := &Store{StoreConfig: config}
	s.chunks = chunkDirectory{fs: s.FS, path: s.Directory, network: s.Network, logger: s.Logger}
	s.tree.segmentLevel = bits.TrailingZeros64(s.Network.Timing.GetSegmentEntryCount())
	s.tree.hashes, _ = readOptionalFile(s, s.FS.PathJoin(s.Directory, treeFileName), readTreeHashes)
	filtered, isIntact := readOptionalFile(s, s.FilteredRangesPath, func(reader *codec.Reader) Ranges { return readRanges(reader, math.MaxInt) })
	if !isIntact {
		filtered = Ranges{{0, protocol.MaxPosition}}
	}
	// The file also covers positions that were not committed yet. Once the node has a role, their entries are whole.
	s.storedFilteredRanges = filtered
	s.filteredRanges.Store(new(filtered.intersectRanges(Range{0, s.getLedgerSize()})))
	return s
}

// readOptionalFile returns the zero value if the file is absent or not intact.
func readOptionalFile[T any](s *Store, path string, read func(*codec.Reader) T) (value T, isIntact bool) {
	decoded, err := durablefile.DecodeFile(s.FS, path, read)
	if err == nil {
		return decoded, true
	} else if !errors.Is(err, os.ErrNotExist) {
		s.Logger.Warn("ignoring a file of the archive, whose content is recovered from peers", "error", err)
	}
	return value, errors.Is(err, os.ErrNotExist)
}

func (s *Store) getLedgerSize() uint64 { return s.State.GetHead().Checkpoint.LedgerSize }

func isMissing(err error) bool {
	return statestore.IsPruned(err) || errors.Is(err, statestore.ErrOutOfRange)
}

// PrepareCommit durably records which of diffs lack envelopes. It must precede their commit at the node with the index self.
func (s *Store) PrepareCommit(self protocol.MemberIndex, diffs []*ledger.Diff) error {
	var filtered []Range
	for _, diff := range diffs {
		isFiltered := slices.ContainsFunc(diff.Blocks, func(block *protocol.Block) bool { return !block.IsWhole() }) ||
			slices.ContainsFunc(diff.Resumed, func(resumed ledger.ResumedBatch) bool { return !resumed.IsWhole() })
		if positions := (Range{diff.FirstPosition, diff.Checkpoint.LedgerSize}); isFiltered && positions.First < positions.End {
			if s.Network.GetCurrentEpoch().IsSubscriber(self) { // That costs it one fsync per segment.
				positions.End = getSegmentRange(s.Network.Timing, positions.End).End
			}
			filtered = append(filtered, positions)
		}
	}
	return s.markFiltered(filtered...)
}

func (s *Store) markFiltered(positions ...Range) error {
	s.filteredMutex.Lock()
	defer s.filteredMutex.Unlock()
	next := s.filteredRanges.Load().addRanges(positions...)
	if slices.Equal(s.storedFilteredRanges, next) {
		return nil
	}
	if err := durablefile.ReplaceFrame(s.FS, s.FilteredRangesPath, next.appendTo(nil)); err != nil {
		return err
	}
	s.storedFilteredRanges = next
	s.filteredRanges.Store(&next)
	return nil
}

func (s *Store) getStateRanges() Ranges {
	var held []Range
	for first, end := range s.State.IterateHeldRanges() {
		held = append(held, Range{first, end})
	}
	return newRanges(held...)
}

// getWholeStateRanges returns the positions at which the state store has whole entries.
func (s *Store) getWholeStateRanges() Ranges {
	return s.getStateRanges().subtractRanges(*s.filteredRanges.Load()...)
}

// getReadableRanges returns the positions that ReadEntries serves, with or without their envelopes.
func (s *Store) getReadableRanges() Ranges {
	return s.getStateRanges().addRanges(s.chunks.getHeldRanges()...)
}

// GetWholeRanges returns the positions whose entries the node holds durably and with their envelopes.
func (s *Store) GetWholeRanges() Ranges {
	// Pruning writes a chunk before it removes the range from the state, so this order misses neither.
	return s.getWholeStateRanges().addRanges(s.chunks.getHeldRanges()...)
}

// ReadEntries returns at least one and at most all of the entries in [first, end), from first on. They are whole where the node has them whole.
func (s *Store) ReadEntries(first, end uint64) (entries []ledger.Entry, err error) {
	err = s.readFromChunkOrState(first, end, func(found *chunk, end uint64) (err error) {
		entries, err = found.readEntries(first, end)
		return err
	}, func(end uint64) (err error) {
		entries, err = s.State.ReadEntries(first, int(end-first))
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
	if err := s.chunks.useChunk(first, use); !errors.Is(err, errNotHeld) {
		return err
	}
	stateEnd := min(end, first+maxReadEntryCount)
	if later := s.chunks.getHeldRanges().intersectRanges(Range{first + 1, stateEnd}); len(later) > 0 {
		stateEnd = later[0].First
	}
	stateErr := readState(stateEnd)
	if statestore.IsPruned(stateErr) { // Pruning may have moved the entry into a chunk meanwhile.
		if err := s.chunks.useChunk(first, use); !errors.Is(err, errNotHeld) {
			return err
		}
	}
	return stateErr
}

// ReadMemberEntries returns all entries of member in [first, coveredEnd), where first < coveredEnd <= end. They are at most maxCount, and may be none.
func (s *Store) ReadMemberEntries(member protocol.MemberIndex, first, end uint64, maxCount int) (entries []ledger.Entry, coveredEnd uint64, err error) {
	err = s.readFromChunkOrState(first, end, func(found *chunk, end uint64) error {
		entries, coveredEnd = nil, end
		for _, position := range found.listPositions(member) {
			if position >= first && position < end && len(entries) <= maxCount {
				read, err := found.readEntries(position, position+1)
				if err != nil {
					return err
				}
				entries = append(entries, read...)
			}
		}
		return nil
	}, func(end uint64) (err error) {
		entries, err = s.State.ReadEntries(first, int(end-first))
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
	if hash, isFound := s.tree.findNode(level, index); isFound {
		return hash, nil
	}
	hash, stateErr := s.State.ReadMerkleHash(level, index)
	if !statestore.IsPruned(stateErr) {
		return hash, stateErr
	}
	// A node ends in a chunk, or is on the frontier of a chunk that starts in its right sibling.
	end := (index + 1) << level
	for _, held := range s.chunks.getHeldRanges().intersectRanges(Range{end - 1, end + 1<<level}) {
		err := s.chunks.useChunk(held.First, func(found *chunk) (err error) {
			hash, err = s.readChunkHash(found, level, index)
			return err
		})
		if !errors.Is(err, errNotHeld) {
			return hash, err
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
func (s *Store) ReadSubtreeHashes(first, end uint64) (hashes []protocol.Hash, _ error) {
	for _, node := range statestore.ListSubtrees(first, end) {
		hash, err := s.ReadMerkleHash(int(node.Level), node.Index)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, hash)
	}
	return hashes, nil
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
	last, isHeld := s.getReadableRanges().findRange(end - 1)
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

// copyEntries writes the whole entries that the state store has in positions to chunks, and checks them against its Merkle nodes.
func (s *Store) copyEntries(positions Range, yield func() error) error {
	for {
		missing := s.getWholeStateRanges().intersectRanges(positions).subtractRanges(s.chunks.getHeldRanges()...)
		if len(missing) == 0 {
			return nil
		}
		if err := s.copyChunk(Range{missing[0].First, min(missing[0].End, s.getChunkEnd(missing[0].First))}, yield); err != nil {
			return err
		}
	}
}

// getChunkEnd returns the position at which a chunk that starts at first ends at the latest.
func (s *Store) getChunkEnd(first uint64) uint64 {
	size := min(chunkEntryCount, s.Network.Timing.GetSegmentEntryCount())
	return first - first%size + size
}

func (s *Store) copyChunk(positions Range, yield func() error) error {
	const stepEntryCount = 1024
	frontier, err := s.ReadSubtreeHashes(0, positions.First)
	if err != nil {
		return err
	}
	writer := newChunkWriter(s.Network.GenesisHash, s.State.GetLogFormat(), positions.First, frontier)
	for writer.End < positions.End && !writer.isFull() {
		entries, err := s.State.ReadEntries(writer.End, int(min(stepEntryCount, positions.End-writer.End)))
		if err = errors.Join(err, yield()); err != nil {
			return err
		}
		wholeCount := countWholeEntries(entries)
		if writer.addEntries(entries[:wholeCount]); wholeCount < len(entries) { // The file of the filtered ranges was lost.
			if err := s.markFiltered(Range{writer.End, writer.End + uint64(countPrefix(entries[wholeCount:], true))}); err != nil {
				return err
			}
			break
		}
	}
	if frontier, err = s.ReadSubtreeHashes(0, writer.End); err != nil {
		return err
	} else if !slices.Equal(frontier, writer.log.frontier) {
		return fmt.Errorf("%w: the stored entries from position %d to %d do not give their Merkle nodes", statestore.ErrCorrupt, writer.First, writer.End)
	}
	return s.chunks.addChunk(writer)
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
