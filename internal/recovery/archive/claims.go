package archive

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// An entry of the state store counts as whole only once the node has seen its blocks whole: at the commit, or in a scan after a start.
// The file at FilteredRangesPath only shortens that scan. Its last range is open, and starts where its knowledge ends. A file without
// such a range, as release 0.4.0 writes it, is ignored.

// scanStepEntryCount bounds the entries between two updates of a scan's progress.
const scanStepEntryCount = 1 << 12

// stateClaims is an immutable description of the state store's entries.
type stateClaims struct {
	// filtered includes every scanned or newly committed position whose entry lacks its envelope.
	filtered  Ranges
	unscanned Range
}

// claimTracker holds the current stateClaims.
type claimTracker struct {
	claims    atomic.Pointer[stateClaims]
	scanMutex sync.Mutex

	claimsMutex sync.Mutex // Serializes the changes of claims.

	fileMutex    sync.Mutex // Guards storedRanges.
	storedRanges Ranges
	// isFileAhead is set while the file describes positions beyond the ledger, which later commits may fill differently.
	isFileAhead atomic.Bool
}

func (s *Store) loadClaims() {
	s.storedRanges = readOptionalFile(s, s.FilteredRangesPath, func(reader *codec.Reader) Ranges { return readRanges(reader, math.MaxInt) })
	head := s.State.GetHead()
	unscanned := Range{head.Checkpoint.LedgerSize, head.Checkpoint.LedgerSize}
	if head.Configuration.IsVersion4() { // Earlier versions have no filtered block.
		unscanned.First = s.State.GetLastVersion3Checkpoint().LedgerSize
	}
	var filtered Ranges
	if open, isOpen := s.storedRanges.findRange(protocol.MaxPosition - 1); isOpen && open.First <= unscanned.End {
		filtered, unscanned.First = s.storedRanges.subtractRanges(open), max(unscanned.First, open.First)
	} else {
		s.isFileAhead.Store(isOpen)
	}
	s.claims.Store(&stateClaims{filtered, unscanned})
}

func (s *Store) updateClaims(change func(next *stateClaims)) {
	s.claimsMutex.Lock()
	defer s.claimsMutex.Unlock()
	next := *s.claims.Load()
	change(&next)
	s.claims.Store(&next)
}

func (s *Store) markFiltered(positions ...Range) {
	s.updateClaims(func(next *stateClaims) { next.filtered = next.filtered.addRanges(positions...) })
}

func (s *Store) isScanComplete() bool {
	unscanned := s.claims.Load().unscanned
	return unscanned.First == unscanned.End
}

// saveClaims stores what the next start need not scan.
func (s *Store) saveClaims() error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	head := s.State.GetHead() // The marks of a commit precede it, so the head is read first.
	claims, knownEnd := s.claims.Load(), head.Checkpoint.LedgerSize
	if claims.unscanned.First < claims.unscanned.End {
		knownEnd = claims.unscanned.First
	}
	next := claims.filtered.addRanges(Range{knownEnd, protocol.MaxPosition})
	if slices.Equal(next, s.storedRanges) || (s.storedRanges == nil && (knownEnd == 0 || !head.Configuration.IsVersion4())) {
		return nil
	}
	if err := durablefile.ReplaceFrame(s.FS, s.FilteredRangesPath, next.appendTo(nil)); err != nil {
		return err
	}
	s.storedRanges = next
	s.isFileAhead.Store(false)
	return nil
}

// PrepareCommit records which of diffs lack envelopes. It must precede their commit at the node with the index self.
// A subscriber claims nothing in a segment after its first filtered entry, so that it downloads few ranges.
func (s *Store) PrepareCommit(self protocol.MemberIndex, diffs []*ledger.Diff) error {
	if s.isFileAhead.Load() {
		if err := s.saveClaims(); err != nil {
			return err
		}
	}
	isSubscriber := s.Network.GetCurrentEpoch().IsSubscriber(self)
	for _, diff := range diffs {
		positions := Range{diff.FirstPosition, diff.Checkpoint.LedgerSize}
		isFiltered := slices.ContainsFunc(diff.Blocks, func(block *protocol.Block) bool { return !block.IsWhole() }) ||
			slices.ContainsFunc(diff.Resumed, func(resumed ledger.ResumedBatch) bool { return !resumed.IsWhole() })
		followsFiltered := positions.First > getSegmentRange(s.Network.Timing, positions.First).First && s.claims.Load().filtered.HasPosition(positions.First-1)
		if positions.First < positions.End && (isFiltered || (isSubscriber && followsFiltered)) {
			s.markFiltered(positions)
		}
	}
	return nil
}

// scanStateEntries finds the filtered entries among those that the state store had at the start, and that the file does not describe.
func (s *Service) scanStateEntries(yield func() error) error {
	s.scanMutex.Lock()
	defer s.scanMutex.Unlock()
	for !s.isScanComplete() {
		unscanned := s.claims.Load().unscanned
		filtered := Range{unscanned.End, unscanned.End}
		if held := s.getStateRanges().intersectRanges(unscanned); len(held) > 0 {
			found, err := s.State.FindFilteredRange(held[0].First, min(held[0].End, held[0].First+scanStepEntryCount), s.IsBlockFiltered)
			if statestore.IsPruned(err) {
				continue
			} else if err = errors.Join(err, yield()); err != nil {
				return err
			}
			if filtered = (Range{found.FirstPosition, found.EndPosition}); filtered.First < filtered.End {
				if epoch, positions := s.findEpoch(filtered.First); epoch.IsSubscriber(s.Self) { // As in PrepareCommit.
					filtered.End = max(filtered.End, min(getSegmentRange(s.Network.Timing, filtered.First).End, positions.End, unscanned.End))
				}
			}
		}
		s.updateClaims(func(next *stateClaims) {
			next.filtered, next.unscanned.First = next.filtered.addRanges(filtered), filtered.End
		})
	}
	return nil
}

func (s *Store) getStateRanges() Ranges {
	var held []Range
	for first, end := range s.State.IterateHeldRanges() {
		held = append(held, Range{first, end})
	}
	return newRanges(held...)
}

// getWholeStateRanges returns the positions at which the state store is known to have whole entries.
func (s *Store) getWholeStateRanges() Ranges {
	held := s.getStateRanges()
	claims := s.claims.Load()
	return held.subtractRanges(claims.filtered...).subtractRanges(claims.unscanned)
}

// GetReadableRanges returns the positions that ReadEntries serves, with or without their envelopes.
func (s *Store) GetReadableRanges() Ranges {
	return s.getStateRanges().addRanges(s.getChunkRanges(&s.chunks, &s.cores)...)
}

// GetWholeRanges returns the positions whose entries the node holds durably and with their envelopes.
func (s *Store) GetWholeRanges() Ranges {
	// Pruning writes a chunk before it removes the range from the state, so this order misses neither.
	return s.getWholeStateRanges().addRanges(s.getChunkRanges(&s.chunks)...)
}

// getChunkRanges returns the positions of the ledger that a chunk of directories has. A file from a copy can reach beyond the ledger.
func (s *Store) getChunkRanges(directories ...*chunkDirectory) (held Ranges) {
	for _, directory := range directories {
		held = held.addRanges(directory.getHeldRanges()...)
	}
	return held.intersectRanges(Range{0, s.getLedgerSize()})
}
