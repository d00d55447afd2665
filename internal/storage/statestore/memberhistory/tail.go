package memberhistory

import (
	"iter"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// The limits of the tail. Beyond one, it drops the oldest, which readers then find through the index.
const (
	maxTailSizeBytes   = 48 << 20
	maxTailBlockCount  = 16
	maxTailRecordCount = 1 << 15
)

// tail keeps the end of the history in memory. Event streams read each entry just after its commit, and
// repeated requests mostly name recent ones, so neither should query the index or decode the log.
type tail struct {
	mutex sync.Mutex
	// blocks has every entry of the member from firstPosition on. None is empty.
	blocks        []tailBlock
	firstPosition uint64
	sizeBytes     int
	records       []tailRecord // The latest forward records, in order.
}

// tailBlock is the member's part of one chain block.
type tailBlock struct {
	entries   []ledger.Entry
	sizeBytes int
}

type tailRecord struct {
	firstPosition uint64
	location      recordlog.Location
}

// copyEntries returns entries that do not keep the bodies of their blocks in memory.
func copyEntries(items []item) tailBlock {
	dataSizeBytes := 0
	for index := range items {
		operation := items[index].Operation
		dataSizeBytes += len(operation.DebitAccount) + len(operation.CreditAccount) + len(operation.Memo) + len(operation.Payload) + len(operation.Extensions)
	}
	entries, operations, data := make([]ledger.Entry, len(items)), make([]protocol.Operation, len(items)), make([]byte, 0, dataSizeBytes)
	copyBytes := func(source []byte) []byte {
		data = append(data, source...)
		return slices.Clip(data[len(data)-len(source):])
	}
	for index := range items {
		copied := &operations[index]
		*copied, entries[index] = *items[index].Operation, items[index].Entry
		copied.DebitAccount, copied.CreditAccount, copied.Memo = copyBytes(copied.DebitAccount), copyBytes(copied.CreditAccount), copyBytes(copied.Memo)
		copied.Payload, copied.Extensions = slices.Clone(copied.Payload), slices.Clone(copied.Extensions)
		entries[index].Operation = copied
	}
	return tailBlock{entries, dataSizeBytes + len(items)*int(unsafe.Sizeof(ledger.Entry{})+unsafe.Sizeof(protocol.Operation{}))}
}

// addItems appends the entries that the log has just received.
func (t *tail) addItems(items []item) {
	if len(items) == 0 {
		return
	}
	added := copyEntries(items)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.blocks, t.sizeBytes = append(t.blocks, added), t.sizeBytes+added.sizeBytes
	for t.sizeBytes > maxTailSizeBytes || len(t.blocks) > maxTailBlockCount {
		oldest := t.blocks[0]
		t.firstPosition = max(t.firstPosition, oldest.entries[len(oldest.entries)-1].Position+1)
		t.blocks, t.sizeBytes = slices.Delete(t.blocks, 0, 1), t.sizeBytes-oldest.sizeBytes
	}
}

func (t *tail) addRecord(firstPosition uint64, location recordlog.Location) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.records) == maxTailRecordCount {
		t.records = slices.Delete(t.records, 0, maxTailRecordCount/2)
	}
	t.records = append(t.records, tailRecord{firstPosition, location})
}

// excludePositionsBefore leaves the entries before position to the log, as after a backfill.
func (t *tail) excludePositionsBefore(position uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.firstPosition = max(t.firstPosition, position)
	t.records = slices.Delete(t.records, 0, t.countRecordsBeforeLocked(position))
}

// readEntries returns up to limit entries with a position in [from, end), unless the tail starts after from.
func (t *tail) readEntries(from, end uint64, limit int) (entries []ledger.Entry, isCovered bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if from < t.firstPosition {
		return nil, false
	}
	for _, block := range t.blocks {
		selected := block.entries[:countEntriesBefore(block.entries, end)]
		selected = selected[countEntriesBefore(selected, from):]
		entries = append(entries, selected[:max(0, min(len(selected), limit-len(entries)))]...)
	}
	return entries, true
}

func countEntriesBefore(entries []ledger.Entry, position uint64) int {
	return sort.Search(len(entries), func(index int) bool { return entries[index].Position >= position })
}

func (t *tail) countRecordsBeforeLocked(position uint64) int {
	return sort.Search(len(t.records), func(index int) bool { return t.records[index].firstPosition >= position })
}

// findRecord returns the last record that starts at or before position, if the tail has it.
func (t *tail) findRecord(position uint64) (_ recordlog.Location, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count := t.countRecordsBeforeLocked(position + 1)
	if count == 0 {
		return recordlog.Location{}, false
	}
	return t.records[count-1].location, true
}

// iterateRange yields the records of an ascending page, or ends with an error. It queries the index only
// if the tail does not locate them.
func (h *History) iterateRange(page Page) iter.Seq2[*record, error] {
	return func(yield func(*record, error) bool) {
		reader := h.log.NewReader()
		defer reader.Close()
		for page.From < page.End {
			location, isRecent := h.tail.findRecord(page.From)
			if !isRecent {
				h.iterateRecords([]uint64{h.hashPrefix(entryKeyPrefix)}, page)(yield)
				return
			}
			stored, err := h.readRecordWith(reader.Read, location)
			if err == nil && stored.EndPosition <= page.From {
				return // It is the last record.
			}
			if !yield(stored, err) || err != nil {
				return
			}
			page.From = stored.EndPosition
		}
	}
}
