package statestore

import (
	"errors"
	"math"
	"os"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// disputedTimesFileName lists the former gaps in which the member has an entry whose slot is unconfirmed.
const disputedTimesFileName = "disputed-times"

// GetDisputedRanges returns the ranges in which the time of an entry of the member may be wrong. The caller must not modify them.
func (s *Store) GetDisputedRanges() []Gap { return *s.disputedRanges.Load() }

func (s *Store) loadDisputedRanges() error {
	ranges, err := durablefile.DecodeFile(s.config.FS, s.getPath(disputedTimesFileName), func(reader *codec.Reader) []Gap {
		return codec.ReadList(reader, "range count", math.MaxInt, readGap)
	})
	if s.disputedRanges.Store(&ranges); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// FillGapWithDisputedSlots is FillGap for a page whose slots nobody vouches for. The log root proves all else.
func (s *Store) FillGapWithDisputedSlots(page ProvenPage, certificate *protocol.Certificate) error {
	return s.fillGap(page, certificate, func(gap Gap) (protocol.Slot, []Gap) { return gap.EndSlot - 1, []Gap{gap} })
}

// FillGapWithBoundedSlots is FillGap for a page whose first slot is at most maxFirstSlot, and whose slots nobody vouches
// for within disputedRanges.
func (s *Store) FillGapWithBoundedSlots(page ProvenPage, certificate *protocol.Certificate, maxFirstSlot protocol.Slot, disputedRanges []Gap) error {
	return s.fillGap(page, certificate, func(gap Gap) (protocol.Slot, []Gap) { return min(maxFirstSlot, gap.EndSlot-1), disputedRanges })
}

// addDisputedRange durably marks all of gap if entries have one of the member in it, since its true slot can be any in gap.
func (s *Store) addDisputedRange(gap Gap, entries []ledger.Entry) error {
	ranges := s.GetDisputedRanges()
	isMarked := slices.ContainsFunc(ranges, func(marked Gap) bool {
		return marked.FirstPosition <= gap.FirstPosition && gap.EndPosition <= marked.EndPosition
	})
	if isMarked || !slices.ContainsFunc(entries, func(entry ledger.Entry) bool {
		return gap.FirstPosition <= entry.Position && entry.Position < gap.EndPosition && memberhistory.IsParty(s.config.Self, entry.Operation)
	}) {
		return nil
	}
	ranges = append(slices.Clone(ranges), gap)
	if err := durablefile.ReplaceFrame(s.config.FS, s.getPath(disputedTimesFileName), codec.AppendList(nil, ranges, Gap.appendTo)); err != nil {
		return err
	}
	s.disputedRanges.Store(&ranges)
	return nil
}

// findDisputedRange returns a disputed range that overlaps the period of query, or nil.
func (s *Store) findDisputedRange(query StatementQuery) *Gap {
	for _, disputed := range s.GetDisputedRanges() {
		if query.FromSlot < disputed.EndSlot && (query.ToSlot == 0 || query.ToSlot > disputed.FirstSlot) {
			return &disputed
		}
	}
	return nil
}
