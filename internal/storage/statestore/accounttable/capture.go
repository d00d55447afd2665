package accounttable

import (
	"encoding/binary"
	"iter"
	"slices"
)

// shardCapture restores a shard's records as they were at StartCapture.
type shardCapture struct {
	sizeBytes int
	// overwritten lists the balances that updates replaced, oldest first.
	overwritten []overwrittenBalance
}

type overwrittenBalance struct {
	offset  int
	balance uint64
}

// saveBalance records the balance of a record of the shard that is about to be updated.
func (s *shard) saveBalance(updated record) {
	if offset := s.getOffset(updated); s.capture != nil && offset < s.capture.sizeBytes {
		s.capture.overwritten = append(s.capture.overwritten, overwrittenBalance{offset, updated.getAccount().Balance})
	}
}

// StartCapture fixes the content that IterateCapture yields. It copies nothing, and must not run
// concurrently with Apply. Until a shard is yielded, each update of it holds 16 bytes.
func (t *Table) StartCapture() {
	t.updateShards(func(s *shard) { s.capture = &shardCapture{sizeBytes: len(s.records)} })
}

// StopCapture frees what a capture holds.
func (t *Table) StopCapture() { t.updateShards(func(s *shard) { s.capture = nil }) }

func (t *Table) updateShards(update func(*shard)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.shards {
		update(&t.shards[index])
	}
}

// IterateCapture yields the captured accounts once, as frames of an image of at most maxSizeBytes
// each, valid until the next. Tables that added the same accounts in the same order yield the same
// bytes. Updates may run concurrently.
func (t *Table) IterateCapture(maxSizeBytes int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var records []byte
		for index := range t.shards {
			records = t.appendCapture(records, &t.shards[index])
			for len(records) > maxSizeBytes {
				sizeBytes := 0
				for offset := range iterateRecords(records) {
					if offset > maxSizeBytes {
						break
					}
					sizeBytes = offset
				}
				if !yield(records[:sizeBytes]) {
					return
				}
				records = slices.Delete(records, 0, sizeBytes)
			}
		}
		if len(records) > 0 {
			yield(records)
		}
	}
}

// appendCapture appends the captured records and ends the shard's capture.
func (t *Table) appendCapture(buffer []byte, s *shard) []byte {
	t.mutex.Lock()
	capture, startOffset := s.capture, len(buffer)
	buffer, s.capture = append(buffer, s.records[:capture.sizeBytes]...), nil
	t.mutex.Unlock()
	for _, previous := range slices.Backward(capture.overwritten) {
		binary.LittleEndian.PutUint64(buffer[startOffset+previous.offset:], previous.balance)
	}
	return buffer
}
