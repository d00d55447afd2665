package statestore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// disputedTimesFileName lists the former gaps in which the member has an entry whose slot is unconfirmed.
const disputedTimesFileName = "disputed-times"

// ErrInvalidConfirmation reports a confirmation that lacks an entry of the member, or has a slot outside the disputed range.
var ErrInvalidConfirmation = errors.New("invalid confirmation of slots")

// FillGapWithDisputedSlots is FillGap for a page whose slots are unconfirmed. Its true first slot is at most maxFirstSlot.
// The log root proves all else.
func (s *repairer) FillGapWithDisputedSlots(page ProvenPage, certificate *protocol.Certificate, maxFirstSlot protocol.Slot) error {
	return s.fillGap(page, certificate, nil, func(gap Gap) (protocol.Slot, bool) { return min(maxFirstSlot, gap.EndSlot-1), true })
}

// ConfirmSlots durably ends disputed, one of GetDisputedRanges, at firstPosition, and returns the rest, which is empty if it has
// no entry of the member. confirmed is in ledger order and has true slots. They replace the stored ones of the member's entries
// from firstPosition on. It can return ErrInvalidConfirmation. Only the goroutine of FillGap may call it.
func (s *repairer) ConfirmSlots(disputed Gap, firstPosition uint64, confirmed []ledger.Entry) (Gap, error) {
	stored, err := s.history.ReadEntries(firstPosition, disputed.EndPosition, math.MaxInt)
	if err != nil {
		return disputed, err
	}
	slots := make([]protocol.Slot, len(stored))
	for storedIndex, entry := range stored {
		index, isFound := slices.BinarySearchFunc(confirmed, entry, func(left, right ledger.Entry) int { return cmp.Compare(left.Position, right.Position) })
		if !isFound || confirmed[index].Slot < disputed.FirstSlot || confirmed[index].Slot >= disputed.EndSlot {
			return disputed, fmt.Errorf("%w: position %d has no slot in [%d, %d)", ErrInvalidConfirmation, entry.Position, disputed.FirstSlot, disputed.EndSlot)
		}
		slots[storedIndex] = confirmed[index].Slot
	}
	if err := s.replaceSlots(stored, slots); err != nil {
		return disputed, err
	}
	s.isSavepointRequested.Store(true) // Its extents then require the corrections.
	earlier, err := s.history.ReadEntries(disputed.FirstPosition, firstPosition, 1)
	if err != nil {
		return disputed, err
	}
	ranges := slices.DeleteFunc(slices.Clone(s.GetDisputedRanges()), func(marked Gap) bool { return marked == disputed })
	if len(earlier) == 0 {
		return Gap{}, s.writeDisputedRanges(ranges)
	}
	disputed.EndPosition = firstPosition // EndSlot stays, because a false slot of an earlier entry can reach it.
	return disputed, s.writeDisputedRanges(append(ranges, disputed))
}

// addDisputedRange durably marks gap up to the member's last entry of protocol version 1 among entries, if gap has one.
// The mark has all slots of gap, since the true slot of that entry can be any of them.
func (s *repairer) addDisputedRange(gap Gap, entries []ledger.Entry) error {
	end := min(gap.EndPosition, s.GetLogFormat().UntimedEntryCount)
	gap.EndPosition = 0
	for _, entry := range entries {
		if entry.Position < end && memberhistory.IsParty(s.config.Self, entry.Operation) {
			gap.EndPosition = entry.Position + 1
		}
	}
	if gap.EndPosition <= gap.FirstPosition || slices.ContainsFunc(s.GetDisputedRanges(), func(marked Gap) bool {
		return marked.FirstPosition <= gap.FirstPosition && gap.EndPosition <= marked.EndPosition
	}) {
		return nil
	}
	return s.writeDisputedRanges(append(slices.Clone(s.GetDisputedRanges()), gap))
}

func (s *repairer) writeDisputedRanges(ranges []Gap) error {
	if err := durablefile.ReplaceFrame(s.config.FS, s.getPath(disputedTimesFileName), codec.AppendList(nil, ranges, Gap.appendTo)); err != nil {
		return err
	}
	s.disputedRanges.Store(&ranges)
	return nil
}
