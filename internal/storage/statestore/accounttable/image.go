package accounttable

import (
	"cmp"
	"fmt"
	"io"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// WriteImage writes all accounts, as frames of records and then an empty frame. Updates may run
// concurrently: an account that changes meanwhile has its old or its new value. It returns the result of
// ComputeDigest for the table that ReadImage must give, or ErrMemoryCorrupt.
func (t *Table) WriteImage(output io.Writer) (digest uint64, _ error) {
	for records, checksums := range t.iterateShards() {
		if len(records) == 0 {
			continue
		}
		if err := cmp.Or(checksums.verifyRange(records, 0, len(records)), durablefile.WriteFrame(output, records)); err != nil {
			return 0, err
		}
		digest = checksums.extendDigest(digest)
	}
	return digest, durablefile.WriteFrame(output, nil)
}

// ReadImage returns the table that WriteImage wrote.
func ReadImage(input io.Reader) (*Table, error) {
	b := newBuilder()
	frame, err := durablefile.ReadFrame(input, nil)
	for err == nil && len(frame) > 0 {
		if err = b.appendFrame(frame); err == nil {
			frame, err = durablefile.ReadFrame(input, frame)
		}
	}
	return b.finishTable(err)
}

// appendFrame copies each span of records that share a shard at once.
func (b *builder) appendFrame(frame []byte) error {
	shardIndex, spanOffset, recordCount := 0, 0, 0
	endSpan := func(offset int) {
		if recordCount > 0 {
			shard := b.openShard(shardIndex)
			copy(shard.extendRecords(offset-spanOffset), frame[spanOffset:])
			shard.count += recordCount
		}
		spanOffset, recordCount = offset, 0
	}
	for offset := 0; offset < len(frame); offset += record(frame[offset:]).getSize() {
		data := record(frame[offset:])
		if len(data) < nameOffset || len(data) < data.getSize() {
			return fmt.Errorf("%w: a frame ends with a partial account of %d bytes", durablefile.ErrCorrupt, len(data))
		}
		if index := getShardIndex(data.getMember(), data.getName()); index != shardIndex {
			endSpan(offset)
			shardIndex = index
		}
		recordCount++
	}
	endSpan(len(frame))
	return nil
}
