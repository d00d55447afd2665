package statestore

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// The ledger size shows neither a backfill record that the member history has lost, nor an outdated archive. So the savepoint and
// the coverage file end with a frame of the extents on which their coverage relies. Releases up to 0.4.0 neither write nor read it.

// extents is what the files that cannot be rebuilt have at least.
type extents struct {
	archiveWriteCount uint64
	// filledRanges have left the gaps. The record at the start of each was logged last.
	filledRanges []memberhistory.Range
}

// writeExtents writes the frame for coverage, which was read before the call.
func (s *finalState) writeExtents(output io.Writer, coverage *Coverage) error {
	encoded := codec.AppendUint(nil, max(coverage.archiveWriteCount, s.archive.writeCount.Load()))
	return durablefile.WriteFrame(output, codec.AppendList(encoded, coverage.filledRanges, func(filled memberhistory.Range, buffer []byte) []byte {
		return appendUints(buffer, filled.FirstPosition, filled.EndPosition)
	}))
}

// readExtents returns the zero value at the end of input.
func readExtents(input *bufio.Reader) (extents, error) {
	if _, err := input.Peek(1); errors.Is(err, io.EOF) {
		return extents{}, nil
	}
	return durablefile.DecodeFrame(input, func(reader *codec.Reader) extents {
		return extents{reader.ReadUint("archive write count"), codec.ReadList(reader, "filled range count", math.MaxInt, func(reader *codec.Reader) memberhistory.Range {
			return memberhistory.Range{FirstPosition: reader.ReadUint("first position"), EndPosition: reader.ReadUint("end position")}
		})}
	})
}

// addFilledRange returns a copy of ranges with [first, end), which extends the range that starts at end.
func addFilledRange(ranges []memberhistory.Range, first, end uint64) []memberhistory.Range {
	ranges = slices.Clone(ranges)
	if index := slices.IndexFunc(ranges, func(filled memberhistory.Range) bool { return filled.FirstPosition == end }); index >= 0 {
		ranges[index].FirstPosition = first
		return ranges
	}
	return append(ranges, memberhistory.Range{FirstPosition: first, EndPosition: end})
}

// checkExtents returns ErrCorrupt if the member history or the archive is older than the coverage.
func (s *repairer) checkExtents() error {
	coverage := s.GetCoverage()
	if coverage.BaseHeight == 0 {
		return nil
	}
	for _, filled := range coverage.filledRanges {
		lowest, err := s.history.FindLowestBackfill(filled.FirstPosition, filled.EndPosition)
		if err != nil {
			return err
		} else if lowest == nil || lowest.FirstPosition > filled.FirstPosition {
			return s.describeShortFile(memberHistoryDirectory, "the recovered entries from position %d on", filled.FirstPosition)
		}
	}
	if err := s.checkUnsavedBackfills(coverage); err != nil {
		return err
	}
	writeCount, err := s.archive.readWriteCount()
	if err != nil {
		return err
	} else if writeCount < coverage.archiveWriteCount {
		return s.describeShortFile(archiveDirectory, "its last %d writes", coverage.archiveWriteCount-writeCount)
	} else if coverage.archiveWriteCount > 0 {
		return nil
	}
	return s.compareHistoryWithArchive(coverage)
}

// checkUnsavedBackfills covers what the member history has gained since the extents were stored, which shortenGaps then
// removes from the gaps. The archive receives the lowest of those entries last.
func (s *repairer) checkUnsavedBackfills(coverage *Coverage) error {
	for _, gap := range coverage.Gaps {
		filled, err := s.history.FindLowestBackfill(gap.FirstPosition, gap.EndPosition)
		var entries []ledger.Entry
		if err == nil && filled != nil {
			entries, err = s.history.ReadEntries(filled.FirstPosition, gap.EndPosition, 1)
		}
		if err == nil && len(entries) > 0 && !s.isDisputed(entries[0]) {
			err = s.checkSlotIsArchived(entries[0])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkSlotIsArchived returns ErrCorrupt unless the archive's look-up by time reaches entry, which is the member's and precedes the base.
func (s *repairer) checkSlotIsArchived(entry ledger.Entry) error {
	position, isFound, err := s.archive.findFirstPosition(entry.Slot)
	if err == nil && (!isFound || position > entry.Position) {
		return s.describeShortFile(archiveDirectory, "the entry at position %d", entry.Position)
	}
	return err
}

// compareHistoryWithArchive replaces the extents in a directory of an earlier release. Pruning writes the member's last entry before
// the base last, and a backfill its first, so the two stores must agree on those.
func (s *repairer) compareHistoryWithArchive(coverage *Coverage) error {
	isCovered := func(position uint64) bool {
		return !slices.ContainsFunc(slices.Concat(coverage.Gaps, s.GetDisputedRanges()), func(gap Gap) bool {
			return gap.FirstPosition <= position && position < gap.EndPosition
		})
	}
	for _, isDescending := range []bool{false, true} {
		entries, err := s.history.ReadPage(memberhistory.Page{End: coverage.FirstPosition, IsDescending: isDescending, Limit: 1})
		if err != nil {
			return err
		} else if len(entries) == 0 || !isCovered(entries[0].Position) {
			continue
		}
		if err := s.checkSlotIsArchived(entries[0]); err != nil {
			return err
		}
	}
	position, isFound, err := s.archive.findFirstPosition(0)
	if err != nil || !isFound || coverage.snapshotHeight == 0 || position >= coverage.FirstPosition || !isCovered(position) {
		return err
	}
	if _, isFound, err = s.history.FindByPosition(position); err == nil && !isFound {
		err = s.describeShortFile(memberHistoryDirectory, "the entry at position %d", position)
	}
	return err
}

func (s *finalState) describeShortFile(name, format string, number uint64) error {
	return fmt.Errorf("%w: a file is missing or short: %s lacks %s, and the pruned chain log cannot rebuild it", ErrCorrupt, s.getPath(name), fmt.Sprintf(format, number))
}
