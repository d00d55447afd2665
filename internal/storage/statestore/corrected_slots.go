package statestore

import (
	"errors"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
)

// replaceSlots atomically and durably gives slots to stored, which are consecutive entries of the member's history. It
// also indexes the slots that are unchanged, because a false slot of an earlier page may have overwritten their keys.
func (s *repairer) replaceSlots(stored []ledger.Entry, slots []protocol.Slot) error {
	if len(stored) == 0 {
		return nil
	}
	following, err := s.ReadMemberEntries(stored[len(stored)-1].Position+1, 1)
	if err != nil {
		return err
	}
	return s.archive.useDatabase(func(database *pebbledb.DB) (err error) {
		batch, correctedEnd := database.NewBatch(), s.correctedEnd.Load()
		defer batch.Close()
		setNumber := func(key []byte, number uint64) {
			err = errors.Join(err, batch.Set(key, codec.AppendUint(nil, number), nil))
		}
		for index, entry := range stored {
			if entry.Slot == slots[index] {
				continue
			}
			setNumber(getNumberKey(correctionKeyPrefix, entry.Position), uint64(slots[index]))
			correctedEnd = max(correctedEnd, entry.Position+1)
			falseKey := getNumberKey(slotKeyPrefix, uint64(entry.Slot))
			indexedPosition, _, readErr := readFirstValue(&s.archive, falseKey, nil, readPosition)
			switch {
			case readErr != nil:
				return readErr
			case indexedPosition > entry.Position: // A later entry has that slot.
			case len(following) > 0 && following[0].Slot == entry.Slot:
				setNumber(falseKey, following[0].Position)
			default:
				err = errors.Join(err, batch.Delete(falseKey, nil))
			}
		}
		for index, entry := range slices.Backward(stored) {
			setNumber(getNumberKey(slotKeyPrefix, uint64(slots[index])), entry.Position)
		}
		if setNumber([]byte{correctedEndKey}, correctedEnd); err != nil {
			return err
		}
		s.correctedEnd.Store(correctedEnd)
		return s.archive.commitBatch(batch)
	})
}
