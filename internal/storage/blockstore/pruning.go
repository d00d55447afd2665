package blockstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

var errScanComplete = errors.New("the scan is complete")

// Prune deletes the first log segment if everything in it is below firstSlot, and reports whether it
// did. It calls yield between records. One goroutine may call it.
func (s *Store) Prune(firstSlot protocol.Slot, yield func() error) (bool, error) {
	if s.firstSegmentSlot >= firstSlot {
		return false, nil
	}
	batch := s.index.NewBatch()
	defer batch.Close()
	var segment uint32
	var next recordlog.Location // The first record of the second segment.
	err := s.log.Scan(recordlog.Location{}, func(location recordlog.Location, payload []byte) error {
		if segment != 0 && location.Segment != segment {
			next = location
			return errScanComplete
		}
		segment = location.Segment
		stored, err := codec.Decode(payload, readItem)
		if err != nil {
			return s.wrapCorruption(err)
		}
		s.firstSegmentSlot = max(s.firstSegmentSlot, stored.getSlot())
		return errors.Join(batch.Delete(stored.getKey(), nil), yield())
	})
	if !errors.Is(err, errScanComplete) {
		return false, err
	}
	// Open reads the last indexed record, so its segment stays.
	lastIndexed, _, err := readIndex(s, lastIndexedKey, recordlog.ReadLocation)
	if err != nil || s.firstSegmentSlot >= firstSlot || lastIndexed.Segment < next.Segment {
		return false, err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return false, err
	}
	s.firstSegmentSlot = 0
	return true, s.log.DeleteBefore(next)
}

func (i item) getSlot() protocol.Slot {
	if i.certificate != nil {
		return i.certificate.Checkpoint.Slot
	}
	return i.header.Slot
}

// HasSealedSegment reports whether the log is long enough for Prune to delete a part of it.
func (s *Store) HasSealedSegment() bool { return s.log.CountSegments() > 1 }
