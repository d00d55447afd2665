package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The buffer holds the early batches of sequences from one chain block to the next. Nodes hold different envelopes of a
// batch, so the state has only a bufferedRecord. The bytes are in layer.bufferedEncodings, which a restart reads from the blocks.

// bufferedBatchChargeBytes far exceeds the memory of a key. It bounds tableBufferedBatches, which each chain block scans.
const bufferedBatchChargeBytes = 8 << 10

// bufferPool bounds tableBufferedBatches at the default capacity.
var bufferPool = memoryPool{tableBufferBytes, 64 << 20, 2}

func (e *execution) getBufferPool() memoryPool {
	pool := bufferPool
	pool.capacityBytes = int64(e.layer.Configuration.Parameters.ScaleLimit(int(pool.capacityBytes)))
	return pool
}

// BufferedBatch is an early batch with the block that holds it.
type BufferedBatch struct {
	*protocol.Batch
	Block *protocol.Block
}

// bufferedRecord is a value of tableBufferedBatches.
type bufferedRecord struct {
	block, digest protocol.Hash
	chargeBytes   int
}

func (r bufferedRecord) encodeValue() string {
	return string(binary.BigEndian.AppendUint64(r.digest.AppendTo(r.block.AppendTo(nil)), uint64(r.chargeBytes)))
}

func decodeBufferedRecord(value string) (r bufferedRecord) {
	value = value[copy(r.block[:], value):]
	r.chargeBytes = int(decodeNumberKey(value[copy(r.digest[:], value):]))
	return r
}

// encodeBufferKey returns a key of tableBufferedBatches, which starts with the sequence's key in tableSequences.
func encodeBufferKey(sequenceKey string, index uint32) string {
	return string(binary.BigEndian.AppendUint32([]byte(sequenceKey), index))
}

// HasBufferedBatch reports whether a batch of member with that sequence and index waits for its execution.
func (r *Records) HasBufferedBatch(member protocol.MemberIndex, sequence protocol.Sequence) bool {
	return r.GetValue(tableBufferedBatches, encodeBufferKey(encodeMemberKey(member, sequence.ID[:]), sequence.Index)) != ""
}

// countPrecedingBatches returns how many batches must execute before that with the buffer key. It is negative for a completed index.
func (r *Records) countPrecedingBatches(key string) int64 {
	state := decodeSequenceState(r.GetValue(tableSequences, key[:sequenceKeySizeBytes]))
	return int64(binary.BigEndian.Uint32([]byte(key[sequenceKeySizeBytes:]))) - int64(state.nextIndex)
}

// listBufferKeys returns the keys of tableBufferedBatches and of e.earlyBatches in ascending order.
func (e *execution) listBufferKeys() []string {
	keys := slices.Collect(maps.Keys(e.earlyBatches))
	for key := range e.layer.Records.IterateTable(tableBufferedBatches, "") {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return keys
}

// addEarlyBatch keeps the first copy for a key.
func (e *execution) addEarlyBatch(key string, batch BufferedBatch) {
	if e.earlyBatches == nil {
		e.earlyBatches = map[string]BufferedBatch{}
	}
	if e.earlyBatches[key].Batch == nil && e.layer.Records.GetValue(tableBufferedBatches, key) == "" {
		e.earlyBatches[key] = batch
	}
}

// takeBufferedBatch removes and returns the batch with a key from listBufferKeys.
func (e *execution) takeBufferedBatch(key string) (*protocol.Batch, error) {
	defer e.removeBufferedBatch(key)
	if batch, isEarly := e.earlyBatches[key]; isEarly {
		e.layer.Buffered = append(e.layer.Buffered, batch)
		return batch.Batch, nil
	}
	if encoded := e.layer.bufferedEncodings[key]; encoded != nil {
		return protocol.DecodeFilteredBatch(encoded)
	}
	return nil, fmt.Errorf("read the buffered batches: %w", e.branch.bufferReadError)
}

// readBufferedEncodings returns the batches that records has in tableBufferedBatches, with one read per block. It runs at the start,
// because a member selects both the blocks of its buffered batches and the chain block in which they are due.
// After an error the result lacks the batches of that block.
func readBufferedEncodings(state FinalState, records *Records) (encodings map[string][]byte, err error) {
	keysByBlock := map[protocol.Hash]map[protocol.Hash]string{} // The inner map is by digest.
	for key, value := range records.IterateTable(tableBufferedBatches, "") {
		record := decodeBufferedRecord(value)
		if keysByBlock[record.block] == nil {
			keysByBlock[record.block] = map[protocol.Hash]string{}
		}
		keysByBlock[record.block][record.digest] = key
	}
	encodings = map[string][]byte{}
	for hash, keys := range keysByBlock {
		block, readErr := state.ReadFinalBlock(hash)
		if readErr != nil {
			err = cmp.Or(err, readErr)
			continue
		}
		for _, batch := range block.Batches {
			if key, isBuffered := keys[batch.Digest]; isBuffered {
				encodings[key] = slices.Clone(batch.Encoded) // The copy does not retain the block.
				delete(keys, batch.Digest)
			}
		}
		if err == nil && len(keys) > 0 {
			err = fmt.Errorf("block %s lacks %d buffered batches", hash, len(keys))
		}
	}
	return encodings, err
}

func (e *execution) removeBufferedBatch(key string) {
	delete(e.earlyBatches, key)
	delete(e.layer.bufferedEncodings, key)
	if value := e.layer.Records.GetValue(tableBufferedBatches, key); value != "" {
		e.setValue(tableBufferedBatches, key, "")
		e.chargeMemory(e.getBufferPool(), decodeMemberKey(key), -decodeBufferedRecord(value).chargeBytes)
	}
}

// storeEarlyBatches moves e.earlyBatches to tableBufferedBatches, unless a limit prevents it. Their node then sends them again.
func (e *execution) storeEarlyBatches() {
	for keys := e.listBufferKeys(); len(e.earlyBatches) > 0; {
		endIndex := 1
		for endIndex < len(keys) && decodeMemberKey(keys[endIndex]) == decodeMemberKey(keys[0]) {
			endIndex++
		}
		e.storeMemberBatches(keys[:endIndex])
		keys = keys[endIndex:]
	}
}

// storeMemberBatches is storeEarlyBatches for all buffer keys of one member. If its share of bufferPool is full, the batches that
// are due first evict those that are due last. Otherwise the end of a large request would keep its start out of the buffer.
func (e *execution) storeMemberBatches(keys []string) {
	member, precedingCounts := decodeMemberKey(keys[0]), make(map[string]int64, len(keys))
	for _, key := range keys {
		precedingCounts[key] = e.layer.Records.countPrecedingBatches(key)
	}
	slices.SortFunc(keys, func(a, b string) int {
		return cmp.Or(cmp.Compare(precedingCounts[a], precedingCounts[b]), cmp.Compare(a, b))
	})
	lastIndex := len(keys) - 1
	for index, key := range keys {
		batch, isEarly := e.earlyBatches[key]
		delete(e.earlyBatches, key)
		if !isEarly || batch.Reference.Slot >= e.layer.Checkpoint.Slot || e.exceedsSequenceLifetime(batch.Reference.Slot) ||
			!e.ensureSequence(member, key[:sequenceKeySizeBytes]) {
			continue
		}
		record := bufferedRecord{batch.Block.Hash, batch.Digest, bufferedBatchChargeBytes + batch.GetSizeBytes()}
		for ; lastIndex >= index; lastIndex-- {
			if e.chargeMemory(e.getBufferPool(), member, record.chargeBytes) {
				e.setValue(tableBufferedBatches, key, record.encodeValue())
				e.layer.bufferedEncodings[key] = slices.Clone(batch.Encoded)
				e.layer.Buffered = append(e.layer.Buffered, batch)
				break
			}
			e.removeBufferedBatch(keys[lastIndex])
		}
	}
}
