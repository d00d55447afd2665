package statestore

import (
	"encoding/binary"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// From protocol version 4 on, the state counts the member's entries. So the store knows how many of them its gaps have, and
// needs no other member's entry to close them. See journal/decisions/storage/own-history-recovery.md.

// countedPageEntryCount bounds the entries that counting holds in memory.
const countedPageEntryCount = 8192

// CountedGaps are gaps, or the ends of gaps, that together have a known number of the member's entries.
type CountedGaps struct {
	Gaps []Gap // Ascending.
	// MissingCount is the number of those entries that are not staged. It is negative only if the store is damaged.
	MissingCount int64
}

// countMark is the member's entry count in the ledger of ledgerSize entries.
type countMark struct{ ledgerSize, entryCount uint64 }

// ListCountedGaps returns the parts of the gaps that follow GetCountStart, in ascending order. Only the goroutine of FillGap may call it.
func (s *repairer) ListCountedGaps() (groups []CountedGaps, _ error) {
	start, gaps := s.GetCountStart(), slices.Clone(s.GetCoverage().Gaps)
	if gaps = slices.DeleteFunc(gaps, func(gap Gap) bool { return gap.EndPosition <= start.LedgerSize }); len(gaps) == 0 {
		return nil, nil
	}
	if gaps[0].FirstPosition < start.LedgerSize {
		gaps[0].FirstPosition, gaps[0].FirstSlot = start.LedgerSize, start.Slot+1
	}
	marks, last := []countMark{{start.LedgerSize, 0}}, s.newCountMark(s.GetHead().Summary)
	if err := s.archive.scanNumberKeys(countKeyPrefix, start.LedgerSize+1, last.ledgerSize, func(key, value []byte) error {
		ledgerSize := binary.BigEndian.Uint64(key[1:])
		entryCount, err := codec.Decode(value, func(reader *codec.Reader) uint64 { return reader.ReadUint("entry count") })
		if !slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.FirstPosition < ledgerSize && ledgerSize < gap.EndPosition }) {
			marks = append(marks, countMark{ledgerSize, entryCount})
		}
		return err
	}); err != nil {
		return nil, err
	}
	marks = append(marks, last)
	for index, upper := range marks[1:] {
		lower := marks[index]
		group := CountedGaps{Gaps: slices.DeleteFunc(slices.Clone(gaps), func(gap Gap) bool {
			return gap.FirstPosition < lower.ledgerSize || gap.EndPosition > upper.ledgerSize
		})}
		if len(group.Gaps) == 0 {
			continue
		}
		knownCount, err := s.countKnownEntries(lower.ledgerSize, upper.ledgerSize, group.Gaps)
		if err != nil {
			return nil, err
		}
		group.MissingCount = int64(upper.entryCount - lower.entryCount - knownCount)
		groups = append(groups, group)
	}
	return groups, nil
}

// countKnownEntries returns the number of the member's entries in [first, end) that are staged in gaps, or held outside them.
func (s *repairer) countKnownEntries(first, end uint64, gaps []Gap) (count uint64, _ error) {
	for _, gap := range append(slices.Clone(gaps), Gap{FirstPosition: end, EndPosition: end}) {
		for first < gap.FirstPosition {
			entries, err := s.ReadMemberEntriesIn(first, gap.FirstPosition, countedPageEntryCount)
			if err != nil {
				return 0, err
			} else if len(entries) == 0 {
				break
			}
			count, first = count+uint64(len(entries)), entries[len(entries)-1].Position+1
		}
		stagedCount, err := s.CountStagedEntries(gap.FirstPosition, gap.EndPosition)
		if err != nil {
			return 0, err
		}
		count, first = count+stagedCount, gap.EndPosition
	}
	return count, nil
}
