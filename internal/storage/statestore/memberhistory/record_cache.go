package memberhistory

import (
	"cmp"
	"slices"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
)

// maxCachedRecordCount bounds the cache of decoded records, which evicts the oldest.
const maxCachedRecordCount = 256

// recordCache lets look-ups of nearby positions share one index query and one decoding of a record.
type recordCache struct {
	mutex     sync.Mutex
	records   [maxCachedRecordCount]record
	nextIndex int
}

func (r *record) findEntry(position uint64) (ledger.Entry, bool) {
	if !r.hasPosition(position) {
		return ledger.Entry{}, false
	}
	index, isFound := slices.BinarySearchFunc(r.items, position, func(candidate item, position uint64) int { return cmp.Compare(candidate.Position, position) })
	if !isFound {
		return ledger.Entry{}, false
	}
	return r.items[index].Entry, true
}

// findEntry cannot prove that an entry is absent, because a backfill adds entries within the range of an earlier record.
func (c *recordCache) findEntry(position uint64) (ledger.Entry, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.records {
		if entry, isFound := c.records[index].findEntry(position); isFound {
			return entry, true
		}
	}
	return ledger.Entry{}, false
}

func (c *recordCache) addRecord(added *record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.records[c.nextIndex] = *added
	c.nextIndex = (c.nextIndex + 1) % maxCachedRecordCount
}

// GetCacheMissCount returns the number of calls of FindByPosition and ReadEntries that memory could not serve.
func (h *History) GetCacheMissCount() uint64 { return h.missCount.Load() }

// FindByPosition returns the member's entry at position. Its operation is shared, and must not be modified.
func (h *History) FindByPosition(position uint64) (entry ledger.Entry, isFound bool, _ error) {
	recent, isCovered := h.tail.readEntries(position, position+1, 1)
	if len(recent) > 0 {
		return recent[0], true, nil
	} else if isCovered {
		return entry, false, nil
	}
	entry, isFound = h.cache.findEntry(position)
	if isFound {
		err := h.correctSlot(&entry) // The correction may be newer than the cached record.
		return entry, true, err
	}
	h.missCount.Add(1)
	for stored, err := range h.iterateRange(Page{From: position, End: position + 1}) {
		if err != nil {
			return entry, false, err
		}
		if entry, isFound = stored.findEntry(position); isFound {
			h.cache.addRecord(stored)
			break
		}
	}
	return entry, isFound, nil
}
