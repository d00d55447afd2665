package outboxservice

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// chargeRecord is the entry of the expiryStore that attributes a payment to an API token. Its key is the
// day, the operation key and the last final slot at the time of the charge. A day's first record deletes those of earlier days.
type chargeRecord struct {
	day        uint32
	key, value []byte
}

func (s *Service) getChargeDay(slot protocol.Slot) uint32 {
	return uint32(s.config.Network.GetSlotTimeMs(slot) / (24 * time.Hour).Milliseconds())
}

func encodeChargeDay(day uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{chargeKeyPrefix}, day)
}

func encodeChargeKey(day uint32, key protocol.OperationKey, slot protocol.Slot) []byte {
	return binary.BigEndian.AppendUint64(append(encodeChargeDay(day), encodeOperationKey(key)...), uint64(slot))
}

// RecordCharge stores charge for the payment with key. Only an outbox.Authorizer that admits the payment may call it.
// The charge is durable before the payment is.
func (s *Service) RecordCharge(key protocol.OperationKey, charge []byte) {
	slot := s.config.Store.GetHead().Checkpoint.Slot
	day := s.getChargeDay(slot)
	s.unwrittenCharges = append(s.unwrittenCharges, chargeRecord{day, encodeChargeKey(day, key, slot), charge})
}

// writeCharges makes the charges of RecordCharge durable.
func (s *Service) writeCharges() error {
	s.mutex.Lock()
	records := s.unwrittenCharges
	s.unwrittenCharges = nil
	s.mutex.Unlock()
	if len(records) == 0 {
		return nil
	}
	batch := s.expiries.database.NewBatch()
	defer batch.Close()
	var err error
	if day := records[0].day; day > s.expiries.firstChargeDay {
		s.expiries.firstChargeDay, err = day, batch.DeleteRange(encodeChargeDay(0), encodeChargeDay(day), nil)
	}
	for _, record := range records {
		err = errors.Join(err, batch.Set(record.key, record.value, nil))
	}
	return s.expiries.describeError(errors.Join(err, batch.CommitToLog()))
}

// FindCharge returns the charge of the payment with key that was pending in slot, or nil unless it has one of the same day.
func (s *Service) FindCharge(key protocol.OperationKey, slot protocol.Slot) (charge []byte, _ error) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	select {
	case <-s.stopped: // The database may be closed.
		return nil, fmt.Errorf("%w: %w", outbox.ErrInterrupted, s.err)
	default:
	}
	day, timing := s.getChargeDay(slot), s.config.Network.Timing
	// A charge before firstSlot is that of an earlier payment with the same ID.
	firstSlot := slot - min(slot, protocol.Slot(timing.DuplicateWindowMs/timing.SlotMs))
	iterator, err := s.expiries.database.NewIter(&pebble.IterOptions{LowerBound: encodeChargeKey(day, key, firstSlot), UpperBound: encodeChargeKey(day, key, slot+1)})
	if err != nil {
		return nil, s.expiries.describeError(err)
	}
	if iterator.Last() {
		charge = bytes.Clone(iterator.Value())
	}
	return charge, s.expiries.describeError(iterator.Close())
}
