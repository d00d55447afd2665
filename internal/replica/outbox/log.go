package outbox

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

const (
	logFormatVersion = 1
	// A group is split into log records of about this size.
	targetRecordSizeBytes = 256 << 10
)

// The types of a logged Item.
const (
	itemTypeOperation = iota
	itemTypeBatch
	// itemTypeOperationAfterCutoff has Item.knownCutoffMs before the operation. It occurs only in protocol version 4.
	itemTypeOperationAfterCutoff
)

// Item is either an operation that the node signs, or a client's batch with the indexes of the
// operations that were new attempts. The log has no item for a resolution: the store and the stored
// expiries decide what is still pending after a restart.
type Item struct {
	operation *protocol.Operation
	batch     *protocol.Batch
	indexes   []int
	// knownCutoffMs is ledgerView.getCutoffMs when the machine logs operation, and later when it releases the item to the router.
	knownCutoffMs int64
	// lateDeadlineMs is set for a batch of expired operations, which is not logged. The router resends it until that ledger time.
	lateDeadlineMs int64

	// These fields are only for the router.
	isHeld   bool                 // An orderedRequest releases operation later, or the item is rewritten.
	rows     []protocol.Operation // Released rows that must share a batch.
	sequence *protocol.Sequence   // That of rows, or nil.
}

func (i Item) appendTo(buffer []byte) []byte {
	switch {
	case i.batch != nil:
		buffer = codec.AppendUint(buffer, itemTypeBatch)
	case i.knownCutoffMs == 0:
		return i.operation.AppendTo(codec.AppendUint(buffer, itemTypeOperation))
	default:
		return i.operation.AppendTo(codec.AppendUint(codec.AppendUint(buffer, itemTypeOperationAfterCutoff), uint64(i.knownCutoffMs)))
	}
	return codec.AppendList(i.batch.AppendTo(buffer), i.indexes, func(index int, buffer []byte) []byte { return codec.AppendUint(buffer, index) })
}

func readCutoffMs(reader *codec.Reader) int64 {
	cutoffMs := int64(reader.ReadBounded("cutoff time", math.MaxInt64))
	if cutoffMs == 0 {
		reader.Fail("cutoff time is 0, expected a positive time")
	}
	return cutoffMs
}

func decodeLogRecord(payload []byte) ([]Item, error) {
	return codec.Decode(payload, func(reader *codec.Reader) (items []Item) {
		if version := reader.ReadUint("format version"); version != logFormatVersion {
			reader.Fail("format version is %d, expected %d", version, logFormatVersion)
		}
		for reader.HasMore() {
			if itemType := reader.ReadBounded("item type", itemTypeOperationAfterCutoff); itemType != itemTypeBatch {
				var knownCutoffMs int64
				if itemType == itemTypeOperationAfterCutoff {
					knownCutoffMs = readCutoffMs(reader)
				}
				// Release 0.2.0 could log an attempt with oversized extensions, which it never sent.
				if operation := protocol.ReadOversizedOperation(reader); operation.CheckExtensionsSize() == nil {
					items = append(items, Item{operation: &operation, knownCutoffMs: knownCutoffMs})
				}
				continue
			}
			batch := protocol.ReadBatch(reader)
			items = append(items, Item{batch: batch, indexes: codec.ReadList(reader, "index count", len(batch.Operations),
				func(reader *codec.Reader) int {
					return int(reader.ReadBounded("index", uint64(len(batch.Operations)-1)))
				})})
		}
		return items
	})
}

// Write is one append to the log, which the driver syncs and then reports with Machine.CompleteWrite.
type Write struct{ items []Item }

// EncodeRecords yields the log records of w. Each is valid until the next, because they share *buffer.
// It may run concurrently with the machine.
func (w *Write) EncodeRecords(buffer *[]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for items := w.items; len(items) > 0; {
			*buffer = codec.AppendUint((*buffer)[:0], logFormatVersion)
			for ; len(items) > 0 && len(*buffer) < targetRecordSizeBytes; items = items[1:] {
				*buffer = items[0].appendTo(*buffer)
			}
			if !yield(*buffer) {
				return
			}
		}
	}
}

// writeGroup is the items that one fsync makes durable. Groups become durable in order.
type writeGroup struct {
	number         uint64
	items          []Item
	operationCount int
	// rewritten are the records that need no earlier segment once the group is durable.
	rewritten []*record
	// dueTime is when the deferral of the write ends.
	dueTime  time.Time
	isSynced bool
	synced   Signal
}

// isDurable is true for nil, the group of restored records.
func (g *writeGroup) isDurable() bool { return g == nil || g.isSynced }

func newWriteGroup(number uint64) *writeGroup {
	return &writeGroup{number: number, synced: make(Signal)}
}

func getLaterGroup(group *writeGroup, candidate *record) *writeGroup {
	if candidate != nil && candidate.group != nil && (group == nil || candidate.group.number > group.number) {
		return candidate.group
	}
	return group
}

func (q *writeQueue) appendItem(item Item) {
	group := q.openGroup
	if len(group.items) == 0 {
		group.dueTime = q.syncSchedule.getDueTime(q.config.GetTime(), q.router.getStatus().sendDeadline)
	}
	group.items = append(group.items, item)
	if item.batch != nil {
		group.operationCount += len(item.batch.Operations)
	} else {
		group.operationCount++
	}
	if group.operationCount >= maxDeferredOperationCount {
		group.dueTime = time.Time{}
	}
}

// RequestSync returns the signal after which results may be reported, or nil if they may be now. A
// waitTimeout above MaxSyncDeferral lets the fsync wait for the router's send deadline.
func (m *Machine) RequestSync(results []Result, waitTimeout time.Duration) Signal {
	var group *writeGroup
	for index := range results {
		group = getLaterGroup(group, results[index].record)
	}
	if group.isDurable() {
		return nil
	}
	if waitTimeout <= MaxSyncDeferral {
		group.dueTime = time.Time{}
	}
	return group.synced
}

// getDeadline returns when the next write starts, or zero if none can.
func (q *writeQueue) getDeadline() time.Time {
	if q.writtenGroup != nil || len(q.openGroup.items) == 0 {
		return time.Time{}
	}
	return q.syncSchedule.getStartTime(q.openGroup.dueTime)
}

func (q *writeQueue) startWriteIfDue() {
	deadline := q.getDeadline()
	if deadline.IsZero() {
		return
	}
	if now := q.config.GetTime(); !now.Before(deadline) {
		q.syncSchedule.lastStartTime = now
		q.effects.Write = &Write{q.openGroup.items}
		q.writtenGroup, q.openGroup = q.openGroup, newWriteGroup(q.openGroup.number+1)
	}
}

// CompleteWrite reports that the last Write is durable, and ends in lastSegment of the log. Only this
// acknowledges its items and releases them to the router.
func (m *Machine) CompleteWrite(lastSegment uint32) {
	group, hasNewSegment := m.writes.writtenGroup, lastSegment != m.table.lastSegment
	for _, pending := range group.rewritten {
		m.table.moveToLastSegment(pending)
	}
	group.isSynced, m.writes.writtenGroup, m.table.lastSegment = true, nil, lastSegment
	m.effects.Signals = append(m.effects.Signals, group.synced)
	m.effects.Items = append(m.effects.Items, slices.DeleteFunc(group.items, func(item Item) bool { return item.isHeld })...)
	if group.items, group.rewritten = nil, nil; hasNewSegment && m.resolver.sweptHistory != (historyState{}) {
		m.rewriteAwaitingRecords()
	}
	m.sequencer.releaseRows()
	m.metrics.setBacklog(&m.table.backlog, &m.table.blocked)
	m.metrics.syncSeconds.Observe(m.writes.syncSchedule.recordCompletion(m.config.GetTime()).Seconds())
}

// moveToLastSegment releases the earlier segments of pending.
func (t *recordTable) moveToLastSegment(pending *record) {
	if pending.isResolved {
		return
	}
	if t.segmentCounts[pending.firstSegment]--; t.segmentCounts[pending.firstSegment] == 0 {
		delete(t.segmentCounts, pending.firstSegment)
	}
	pending.firstSegment = t.lastSegment
	t.segmentCounts[pending.firstSegment]++
}

// GetFirstSegment returns a segment before which the log holds only terminal operations, and no envelope that it must keep.
func (m *Machine) GetFirstSegment() uint32 {
	firstSegment := m.getFirstEnvelopeSegment()
	for segment := range m.table.segmentCounts {
		firstSegment = min(firstSegment, segment)
	}
	return firstSegment
}
