package statestore

import (
	"bufio"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// PrunedError reports a request for history that the store does not hold, because it started from a
// snapshot or has a retention period.
type PrunedError struct {
	// FirstPosition and FirstSlot are where the history that follows the missing range starts.
	FirstPosition uint64
	FirstSlot     protocol.Slot
	// EntryPosition is the position of the requested operation, if it is known to have one.
	EntryPosition *uint64
}

func (e *PrunedError) Error() string {
	return fmt.Sprintf("the requested history is pruned; it continues at position %d, slot %d", e.FirstPosition, e.FirstSlot)
}

func (*PrunedError) Unwrap() error { return ledger.ErrPruned }

// IsPruned reports whether err is a PrunedError.
func IsPruned(err error) bool {
	_, isPruned := errors.AsType[*PrunedError](err)
	return isPruned
}

// Gap is a range of the ledger that a snapshot skipped, so that even the member's own entries are missing.
type Gap struct {
	FirstPosition, EndPosition uint64
	FirstSlot, EndSlot         protocol.Slot // EndPosition and EndSlot are exclusive.
}

func (g Gap) appendTo(buffer []byte) []byte {
	return appendUints(buffer, g.FirstPosition, g.EndPosition, uint64(g.FirstSlot), uint64(g.EndSlot))
}

func readGap(reader *codec.Reader) Gap {
	return Gap{reader.ReadUint("first position"), reader.ReadUint("end position"), protocol.ReadSlot(reader), protocol.ReadSlot(reader)}
}

func (g Gap) newError() *PrunedError {
	return &PrunedError{FirstPosition: g.EndPosition, FirstSlot: g.EndSlot}
}

// Coverage describes the history that the store holds. It is immutable; the zero value is all history.
type Coverage struct {
	// The base is the last chain block whose entries are not held.
	BaseHeight uint64
	BaseSlot   protocol.Slot
	// FirstPosition is the ledger size at the base.
	FirstPosition uint64
	// The ID index has every entry from FirstIndexedPosition on, and so every one from FirstIndexedSlot on.
	FirstIndexedPosition uint64
	FirstIndexedSlot     protocol.Slot
	// Gaps are in ascending order. Outside them the member's own entries are held from genesis on.
	Gaps []Gap

	frontier       []protocol.Hash // Of the Merkle log at the base.
	snapshotHeight uint64          // Of the last installed snapshot, or 0.
	// earlierRanges precede the base, in ascending order. They are stored in their own file.
	earlierRanges []earlierRange
	unverifiedIDs unverifiedIDs // Stored in its own file.
	extents                     // Stored in a frame of their own.
}

func (c *Coverage) newError() *PrunedError {
	return &PrunedError{FirstPosition: c.FirstPosition, FirstSlot: c.BaseSlot + 1}
}

// newErrorAt returns the error for the missing entry at position, which an earlier range may follow.
func (c *Coverage) newErrorAt(position uint64) *PrunedError {
	for _, earlier := range c.earlierRanges {
		if position < earlier.FirstPosition && earlier.FirstPosition < earlier.head.Checkpoint.LedgerSize {
			return earlier.newError()
		}
	}
	return c.newError()
}

// limitToGap makes err, the result of a read of one of the member's entries, name the end of that entry's gap.
func (c *Coverage) limitToGap(err error) error {
	if pruned, isPruned := errors.AsType[*PrunedError](err); isPruned && pruned.EntryPosition != nil {
		for _, gap := range c.Gaps {
			if gap.FirstPosition <= *pruned.EntryPosition && *pruned.EntryPosition < gap.EndPosition {
				pruned.FirstPosition, pruned.FirstSlot = gap.EndPosition, gap.EndSlot
			}
		}
	}
	return err
}

// CountGapEntries returns the number of ledger entries in all gaps.
func (c *Coverage) CountGapEntries() (count uint64) {
	for _, gap := range c.Gaps {
		count += gap.EndPosition - gap.FirstPosition
	}
	return count
}

func appendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = codec.AppendUint(buffer, value)
	}
	return buffer
}

func (c *Coverage) appendTo(buffer []byte) []byte {
	buffer = appendUints(buffer, c.BaseHeight, uint64(c.BaseSlot), c.FirstPosition, c.FirstIndexedPosition, uint64(c.FirstIndexedSlot))
	buffer = codec.AppendList(buffer, c.Gaps, Gap.appendTo)
	return codec.AppendUint(codec.AppendList(buffer, c.frontier, protocol.Hash.AppendTo), c.snapshotHeight)
}

func readCoverage(reader *codec.Reader) *Coverage {
	return &Coverage{
		BaseHeight: reader.ReadUint("base height"), BaseSlot: protocol.ReadSlot(reader), FirstPosition: reader.ReadUint("first position"),
		FirstIndexedPosition: reader.ReadUint("first indexed position"), FirstIndexedSlot: protocol.ReadSlot(reader),
		Gaps:     codec.ReadList(reader, "gap count", math.MaxInt, readGap),
		frontier: codec.ReadList(reader, "frontier size", 64, protocol.ReadHash), snapshotHeight: reader.ReadUint("snapshot height"),
	}
}

// loadPrunedCoverage adopts the coverage file, which Prune writes, if it is ahead of the savepoint's coverage.
func (s *finalState) loadPrunedCoverage() error {
	file, err := s.config.FS.Open(s.getPath(coverageFileName))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	input := bufio.NewReader(file)
	coverage, err := durablefile.DecodeFrame(input, readCoverage)
	if err == nil {
		coverage.extents, err = readExtents(input)
	}
	if err != nil {
		return durablefile.NewPathError("read", s.getPath(coverageFileName), err)
	}
	if coverage.BaseHeight > s.GetCoverage().BaseHeight {
		s.coverage.Store(coverage)
	}
	return nil
}

// GetCoverage returns the history that the store holds. The caller must not modify it.
func (s *finalState) GetCoverage() *Coverage { return s.coverage.Load() }

// updateCoverage publishes a copy of the coverage that change has modified.
func (s *finalState) updateCoverage(change func(next *Coverage)) {
	s.coverageMutex.Lock()
	defer s.coverageMutex.Unlock()
	next := *s.GetCoverage()
	change(&next)
	s.coverage.Store(&next)
}

// readCovered repeats a read that failed while the coverage changed, since Prune may have deleted its files.
func readCovered[T any](s *finalState, read func(*Coverage) (T, error)) (T, error) {
	for {
		coverage := s.GetCoverage()
		if result, err := read(coverage); err == nil || coverage == s.GetCoverage() {
			return result, err
		}
	}
}

// FindCoveredEnd returns the position up to which the store holds every entry of member, starting at
// from, or a PrunedError if it may lack the entry at from.
func (s *finalState) FindCoveredEnd(member protocol.MemberIndex, from uint64) (uint64, error) {
	coverage := s.GetCoverage()
	if member != s.config.Self && from < coverage.FirstPosition {
		if selected, head := coverage.selectRange(from, Head{}); selected != coverage {
			return head.Checkpoint.LedgerSize, nil
		}
		return 0, coverage.newErrorAt(from)
	}
	for _, gap := range coverage.Gaps {
		if from < gap.FirstPosition {
			return gap.FirstPosition, nil
		} else if from < gap.EndPosition {
			return 0, gap.newError()
		}
	}
	return math.MaxUint64, nil
}

// CheckIDCoverage returns a PrunedError if FindEntry can miss an entry of member.
func (s *finalState) CheckIDCoverage(member protocol.MemberIndex) error {
	if uncovered := s.GetCoverage().findUncoveredIDs(member == s.config.Self); uncovered != nil {
		return uncovered
	}
	return nil
}
