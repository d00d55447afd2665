package statestore

import (
	"errors"
	"math"
	"os"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// GetDisputedRanges returns the ranges in which the time of an entry of the member may be wrong. The caller must not modify them.
func (s *finalState) GetDisputedRanges() []Gap { return *s.disputedRanges.Load() }

func (s *finalState) loadDisputedRanges() error {
	ranges, err := durablefile.DecodeFile(s.config.FS, s.getPath(disputedTimesFileName), func(reader *codec.Reader) []Gap {
		return codec.ReadList(reader, "range count", math.MaxInt, readGap)
	})
	if s.disputedRanges.Store(&ranges); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return errors.Join(err, s.loadCorrectedEnd())
}

// CheckSlot returns the slot of the entry at position, which was read with slot and may have been corrected since.
// The error is a PrunedError if that slot is disputed.
func (s *finalState) CheckSlot(position uint64, slot protocol.Slot) (protocol.Slot, error) {
	for _, disputed := range s.GetDisputedRanges() {
		if disputed.FirstPosition <= position && position < disputed.EndPosition {
			return slot, disputed.newError()
		}
	}
	return s.readCorrectedSlot(position, slot)
}

func (s *finalState) isDisputed(entry ledger.Entry) bool {
	_, err := s.CheckSlot(entry.Position, entry.Slot)
	return err != nil
}

// findDisputedRange returns a disputed range that overlaps the period of query, or nil.
func (s *finalState) findDisputedRange(query StatementQuery) *Gap {
	for _, disputed := range s.GetDisputedRanges() {
		if query.FromSlot < disputed.EndSlot && (query.ToSlot == 0 || query.ToSlot > disputed.FirstSlot) {
			return &disputed
		}
	}
	return nil
}

func (s *finalState) loadCorrectedEnd() error {
	end, _, err := readFirstValue(&s.archive, []byte{correctedEndKey}, nil, readPosition)
	s.correctedEnd.Store(end)
	return err
}

// readCorrectedSlot returns the slot that replaceSlots has stored for position, or else slot.
func (s *finalState) readCorrectedSlot(position uint64, slot protocol.Slot) (protocol.Slot, error) {
	if position >= s.correctedEnd.Load() {
		return slot, nil
	}
	corrected, isFound, err := readFirstValue(&s.archive, getNumberKey(correctionKeyPrefix, position), nil, func(reader *codec.Reader) uint64 { return reader.ReadUint("slot") })
	if !isFound {
		return slot, err
	}
	return protocol.Slot(corrected), err
}
