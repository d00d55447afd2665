package idindex

import (
	"errors"
	"slices"
)

const (
	// A run merges with the newer runs after it once they have mergeRatio times its entries. An ID is
	// thus rewritten once per quadrupling of the index.
	mergeRatio = 3
	// bulkMergeRatio spares a bulk load most of those rewrites, and still bounds the number of runs.
	bulkMergeRatio = 31
	// maxWindowRunEntryCount bounds a run in the duplicate window, because its whole filter stays in
	// memory until its last ID leaves the window. The merged runs of a bulk load must be too large to merge
	// again: they would all merge at once, and double the memory of the filters.
	maxWindowRunEntryCount = 96 << 20
)

// flushMemtables turns the frozen memtables into runs, oldest first, until none is left.
func (i *Index) flushMemtables(oldest *memtable) error {
	for oldest != nil {
		positions := positionRange{oldest.firstPosition, oldest.getEndPosition()}
		written, err := i.writeRun(positions, oldest.entries[len(oldest.entries)-1].getConsumption().Slot, func(writer *runWriter) error {
			for hash, current := range oldest.iterateInRunOrder(i.hashKey) {
				if err := writer.addEntry(hash, current); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		flushed := oldest
		i.mutex.Lock()
		i.runs, i.memtables = append(i.runs, written), slices.Delete(i.memtables, 0, 1)
		if oldest = nil; len(i.memtables) > 1 {
			oldest = i.memtables[0]
		}
		i.startMergesLocked()
		i.changed.Broadcast()
		i.mutex.Unlock()
		flushed.releaseMemory()
		i.limitFilterMemory()
	}
	return nil
}

// startMergesLocked starts every merge that is due. Each has its own goroutine, so small runs do not
// accumulate behind a large merge.
func (i *Index) startMergesLocked() {
	ratio := uint64(mergeRatio)
	if i.config.IsBulkLoad {
		ratio = bulkMergeRatio
	}
	for first := range i.runs {
		if inputs := selectMergeInputs(i.runs[first:], ratio); inputs != nil {
			for _, input := range inputs {
				input.isMerging = true
			}
			i.startTaskLocked(func() error { return i.mergeRuns(inputs) })
		}
	}
}

// selectMergeInputs returns the prefix of runs to merge, or nil.
func selectMergeInputs(runs []*run, ratio uint64) []*run {
	isInWindow, count, totalEntryCount := runs[0].filter != nil, 0, uint64(0)
	for _, next := range runs {
		if next.isMerging || (next.filter != nil) != isInWindow || (isInWindow && totalEntryCount+next.Positions.getCount() > maxWindowRunEntryCount) {
			break
		}
		count, totalEntryCount = count+1, totalEntryCount+next.Positions.getCount()
	}
	if totalEntryCount < (1+ratio)*runs[0].Positions.getCount() {
		return nil
	}
	return slices.Clone(runs[:count])
}

func (i *Index) mergeRuns(inputs []*run) error {
	last := inputs[len(inputs)-1]
	merged, err := i.writeRun(positionRange{inputs[0].Positions.First, last.Positions.End}, last.LastSlot,
		func(writer *runWriter) error { return mergeEntries(inputs, writer) })
	if err != nil {
		return err
	}
	i.mutex.Lock()
	first := slices.Index(i.runs, inputs[0])
	i.runs = slices.Replace(i.runs, first, first+len(inputs), merged)
	var released []*filter
	for _, input := range inputs {
		released, input.filter = append(released, input.filter), nil
	}
	i.startMergesLocked()
	i.mutex.Unlock()
	i.freeFilters(released)
	i.limitFilterMemory()
	// A crash may leave some inputs. Open removes them, because merged covers their positions.
	for _, input := range inputs {
		err = errors.Join(err, input.releaseResources(), i.config.FS.Remove(input.path))
	}
	return err
}

func mergeEntries(inputs []*run, writer *runWriter) error {
	var cursors []*runCursor
	for _, input := range inputs {
		cursor := &runCursor{run: input, buffer: make([]byte, min(streamPageCount, input.PageCount)*pageSizeBytes)}
		if err := cursor.advanceEntry(); err != nil {
			return err
		}
		cursors = append(cursors, cursor)
	}
	for len(cursors) > 0 {
		lowestIndex, lowestHash := 0, cursors[0].hash
		for index, cursor := range cursors {
			if cursor.hash < lowestHash {
				lowestIndex, lowestHash = index, cursor.hash
			}
		}
		lowest := cursors[lowestIndex]
		if err := writer.addEntry(lowest.hash, lowest.entry); err != nil {
			return err
		}
		if err := lowest.advanceEntry(); err != nil {
			return err
		}
		if lowest.entry == nil {
			cursors = slices.Delete(cursors, lowestIndex, lowestIndex+1)
		}
	}
	return nil
}

// runCursor reads the entries of a run in order.
type runCursor struct {
	hash  uint64
	entry *entry // Nil at the end.

	run            *run
	buffer         []byte
	pages          []byte // The unread part of buffer, starting with the current page.
	nextPageIndex  uint64
	nextEntryIndex int
}

func (c *runCursor) advanceEntry() error {
	for {
		if len(c.pages) == 0 {
			pageCount := min(streamPageCount, c.run.PageCount-c.nextPageIndex)
			if pageCount == 0 {
				c.entry = nil
				return nil
			}
			c.pages = c.buffer[:pageCount*pageSizeBytes]
			if err := c.run.readPages(c.pages, c.nextPageIndex); err != nil {
				return err
			}
			c.nextPageIndex += pageCount
		}
		if current := (*page)(c.pages); c.nextEntryIndex < current.getEntryCount() {
			c.entry = current.getEntry(c.nextEntryIndex)
			c.hash = c.run.HashKey.computeHash(c.entry)
			c.nextEntryIndex++
			return nil
		}
		c.pages, c.nextEntryIndex = c.pages[pageSizeBytes:], 0
	}
}
