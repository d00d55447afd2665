package statestore

import (
	"errors"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// ListPartyRanges returns ascending ranges within [first, end) that include each position which the state has counted for member.
// It omits the held commits that did not change that count, for which it reads the chain log but no block.
func (s *ledgerReader) ListPartyRanges(member protocol.MemberIndex, first, end uint64) ([]memberhistory.Range, error) {
	return readCovered(s.finalState, func(coverage *Coverage) (ranges []memberhistory.Range, _ error) {
		addRange := func(rangeFirst, rangeEnd uint64) {
			if last := len(ranges) - 1; last >= 0 && ranges[last].EndPosition == rangeFirst {
				ranges[last].EndPosition = rangeEnd
			} else if rangeFirst < rangeEnd {
				ranges = append(ranges, memberhistory.Range{FirstPosition: rangeFirst, EndPosition: rangeEnd})
			}
		}
		position := max(first, min(end, coverage.FirstPosition))
		if addRange(first, position); position == end {
			return ranges, nil
		}
		var previousCount uint64
		err := s.scanCommits(coverage, position, end, func(record *commitRecord) error {
			// A commit writes the count only if it changes that of a member in the same group.
			written, err := (*ledger.Records)(nil).ApplyFrame(record.recordChanges)
			if err != nil {
				return err
			}
			commitEnd := min(end, record.changes[len(record.changes)-1].ledgerSize)
			if count := written.GetEntryCount(member); count > previousCount {
				previousCount = count
				addRange(position, commitEnd)
			}
			position = commitEnd
			return nil
		})
		return ranges, err
	})
}

// scanCommits calls visit for the commits from the one with the entry at first to the one with the entry before end. Both are held.
func (s *ledgerReader) scanCommits(coverage *Coverage, first, end uint64, visit func(*commitRecord) error) error {
	height, err := s.searchHeights(coverage.BaseHeight+1, s.GetHead().Height, func(entry heightEntry) bool { return entry.ledgerSize > first })
	if err != nil {
		return err
	}
	start, err := s.readHeightEntry(height)
	if err != nil {
		return err
	}
	errEnd := errors.New("the scan has reached its end")
	err = s.log.Scan(start.location, func(location recordlog.Location, payload []byte) error {
		if isChainRecord(payload) {
			return nil
		}
		record, err := codec.Decode(payload, readCommitRecord)
		if err == nil {
			err = visit(record)
		}
		if err != nil {
			return s.describeInvalidRecord(location, err)
		} else if record.changes[len(record.changes)-1].ledgerSize >= end {
			return errEnd
		}
		return nil
	})
	if errors.Is(err, errEnd) {
		return nil
	}
	return err
}
