package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The batches of a protocol.Sequence execute in the order of their indexes, whatever the order of their blocks. An early
// batch waits in the keyed state, and executes at the end of the chain block that makes it due. See journal/decisions/submission/sequences.md.

const (
	// sequenceLifetimeMs is how long a sequence exists without progress, and the greatest age of the reference of a batch
	// that enters the buffer. The second keeps a replay of old batches from filling their member's share of bufferPool.
	sequenceLifetimeMs = 30_000
	// sequenceChargeBytes far exceeds the memory of a key. It bounds tableSequences, which each chain block scans.
	sequenceChargeBytes = 2 << 10
	// MaxResumedOperationCount bounds the buffered operations that one chain block executes at the default capacity. Later blocks take the remainder.
	MaxResumedOperationCount = 40_000
	sequenceKeySizeBytes     = 2 + len(protocol.SequenceID{})
)

// sequencePool bounds tableSequences. It is separate from bufferPool, so that a full buffer prevents no new sequence.
var sequencePool = memoryPool{tableSequenceBytes, 64 << 20, 2}

// ResumedBatch is a buffered batch that a chain block has executed.
type ResumedBatch struct {
	*protocol.Batch
	Outcomes []protocol.Outcome // One per operation.
}

// sequenceState is a value of tableSequences.
type sequenceState struct {
	nextIndex    uint32
	progressSlot protocol.Slot // The slot of the chain block that created the sequence or last advanced it.
}

func (s sequenceState) encodeValue() string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, s.nextIndex), uint64(s.progressSlot)))
}

func decodeSequenceState(value string) sequenceState {
	if value == "" {
		return sequenceState{}
	}
	return sequenceState{binary.BigEndian.Uint32([]byte(value)), protocol.Slot(decodeNumberKey(value[4:]))}
}

// GetNextBatchIndex returns the number of batches that the sequence has completed. It is 0 once the sequence is deleted.
func (r *Records) GetNextBatchIndex(member protocol.MemberIndex, id protocol.SequenceID) uint32 {
	return decodeSequenceState(r.GetValue(tableSequences, encodeMemberKey(member, id[:]))).nextIndex
}

// CountSequenceBytes returns the use of sequencePool and bufferPool by all members.
func (r *Records) CountSequenceBytes() (sizeBytes uint64) {
	for _, table := range []Table{sequencePool.table, bufferPool.table} {
		for _, value := range r.IterateTable(table, "") {
			sizeBytes += decodeNumber(value)
		}
	}
	return sizeBytes
}

// executeOrDeferBatch is executeBatch, unless batch precedes an earlier batch of its sequence. block is nil for a batch that is due.
func (e *execution) executeOrDeferBatch(block *protocol.Block, batch *protocol.Batch) error {
	sequence, isPresent := batch.GetSequence()
	configuration := e.layer.Configuration
	if !isPresent || !configuration.IsVersion4() || !HasAuthority(configuration, batch.Member, batch.Key, protocol.KindTransfer) {
		return e.executeBatch(batch)
	}
	key := encodeMemberKey(batch.Member, sequence.ID[:])
	nextIndex := e.layer.Records.GetNextBatchIndex(batch.Member, sequence.ID)
	if sequence.Index > nextIndex && !sequence.IsDue {
		e.addEarlyBatch(encodeBufferKey(key, sequence.Index), BufferedBatch{batch, block})
		e.cursor.skipOperations(e.branch, len(batch.Operations))
		for range batch.Operations {
			e.layer.Outcomes = append(e.layer.Outcomes, protocol.OutcomeDeferred)
		}
		return nil
	}
	firstOutcomeIndex := len(e.layer.Outcomes)
	if err := e.executeBatch(batch); err != nil {
		return err
	}
	lacksEntry := slices.ContainsFunc(e.layer.Outcomes[firstOutcomeIndex:], func(outcome protocol.Outcome) bool {
		return !outcome.HasPosition() && outcome != protocol.OutcomeDuplicate
	})
	if sequence.Index >= nextIndex && !lacksEntry && e.ensureSequence(batch.Member, key) {
		e.setValue(tableSequences, key, sequenceState{sequence.Index + 1, e.layer.Checkpoint.Slot}.encodeValue())
	}
	return nil
}

// ensureSequence reports whether the sequence with key exists, or the share of member had room to create it.
func (e *execution) ensureSequence(member protocol.MemberIndex, key string) bool {
	if e.layer.Records.GetValue(tableSequences, key) != "" {
		return true
	}
	isCharged := e.chargeMemory(sequencePool, member, sequenceChargeBytes)
	if isCharged {
		e.setValue(tableSequences, key, sequenceState{progressSlot: e.layer.Checkpoint.Slot}.encodeValue())
	}
	return isCharged
}

func (e *execution) exceedsSequenceLifetime(slot protocol.Slot) bool {
	return e.network.GetSlotTimeMs(slot)+sequenceLifetimeMs < e.timeMs
}

// resumeDueBatches generates the last entries of the chain block. The keys of a sequence ascend, so one pass suffices.
func (e *execution) resumeDueBatches() error {
	blockOutcomeCount, operationCount := len(e.layer.Outcomes), 0
	for _, key := range e.listBufferKeys() {
		if operationCount+protocol.MaxBatchOperationCount > e.layer.Configuration.Parameters.ScaleLimit(MaxResumedOperationCount) {
			break
		}
		precedingCount := e.layer.Records.countPrecedingBatches(key)
		if precedingCount < 0 {
			e.removeBufferedBatch(key)
		}
		if precedingCount != 0 {
			continue
		}
		batch, err := e.takeBufferedBatch(key)
		if err == nil {
			e.cursor = prefetchCursor{operations: batch.Operations}
			err = e.executeOrDeferBatch(nil, batch)
		}
		if err != nil {
			return fmt.Errorf("buffered batch %x: %w", key, err)
		}
		e.layer.Resumed = append(e.layer.Resumed, ResumedBatch{batch, slices.Clone(e.layer.Outcomes[blockOutcomeCount:])})
		e.layer.Outcomes, operationCount = e.layer.Outcomes[:blockOutcomeCount], operationCount+len(batch.Operations)
	}
	return nil
}

// pruneSequences deletes the sequences without recent progress, and their batches. It also empties the buffer at a
// snapshot point, so that no snapshot holds a memo, and at an epoch's end, where keys lose their authority.
func (e *execution) pruneSequences() {
	var idleKeys []string // In ascending order.
	for key, value := range e.layer.Records.IterateTable(tableSequences, "") {
		if e.exceedsSequenceLifetime(decodeSequenceState(value).progressSlot) {
			idleKeys = append(idleKeys, key)
		}
	}
	for _, key := range idleKeys {
		e.setValue(tableSequences, key, "")
		e.chargeMemory(sequencePool, decodeMemberKey(key), -sequenceChargeBytes)
	}
	parent, current := &e.layer.parent.Checkpoint, &e.layer.Checkpoint
	dropsAll := current.EndsEpoch() || IsSnapshotPoint(e.network.Timing, parent.Slot, current.Slot, parent.LedgerSize, current.LedgerSize)
	for _, key := range e.listBufferKeys() {
		if _, isIdle := slices.BinarySearch(idleKeys, key[:sequenceKeySizeBytes]); dropsAll || isIdle {
			e.removeBufferedBatch(key)
		}
	}
}
