package idindex

import "slices"

const (
	// A run merges with the newer runs after it once they have mergeRatio times its entries. An ID is
	// thus rewritten once per quadrupling of the index.
	mergeRatio = 3
	// bulkMergeRatio spares a bulk load most of those rewrites, and still bounds the number of runs.
	bulkMergeRatio = 31
	// A run in the duplicate window has at most one part in windowShareDivisor of the window's IDs, because its whole
	// filter stays in memory until its last ID leaves the window. The number of large runs thus does not depend on the rate.
	windowShareDivisor = 4
	// maxConcurrentEntryCount is the least such limit. Of the larger merges in the window, one runs at a time,
	// because each holds one more filter.
	maxConcurrentEntryCount = 96 << 20
)

// flushMemtables turns the frozen memtables into runs, oldest first, until none is left.
func (i *Index) flushMemtables(oldest *memtable) error {
	for oldest != nil {
		written, err := i.writeMemtable(oldest)
		if err != nil {
			return err
		}
		flushed := oldest
		i.updateRuns(func() {
			i.runs, i.memtables = append(i.runs, written), slices.Delete(i.memtables, 0, 1)
			if oldest = nil; len(i.memtables) > 1 {
				oldest = i.memtables[0]
			}
			i.startMergesLocked()
			i.changed.Broadcast()
		})
		flushed.releaseMemory()
		i.limitFilterMemory()
	}
	return nil
}

func (i *Index) writeMemtable(table *memtable) (*run, error) {
	writer := i.newRunWriter(positionRange{table.firstPosition, table.getEndPosition()}, table.entries[len(table.entries)-1].getConsumption().Slot)
	if i.isInWindow(writer.LastSlot) {
		var datedCount uint64
		for index := range table.entries {
			datedCount += uint64(getKeyBound(table.entries[index].getKey()).getClass())
		}
		writer.planFilters(datedCount)
	}
	return i.writeRun(writer, func() error {
		for hash, current := range table.iterateInRunOrder(i.hashKey) {
			if err := writer.addEntry(hash, current); err != nil {
				return err
			}
		}
		return nil
	})
}

// startMergesLocked starts every merge that is due. Each has its own goroutine, so small runs do not
// accumulate behind a large merge.
func (i *Index) startMergesLocked() {
	ratio := uint64(mergeRatio)
	if i.config.IsBulkLoad {
		ratio = bulkMergeRatio
	}
	for _, inputs := range selectMerges(i.runs, ratio) {
		started := i.newMerge(inputs)
		started.planFiltersLocked()
		i.startMergeLocked(started)
	}
}

func (i *Index) startMergeLocked(started *merge) {
	for _, input := range started.inputs {
		input.isMerging = true
	}
	i.startTaskLocked(func() error { return i.completeMerge(started) })
}

// selectMerges returns the inputs of each merge that is due.
func selectMerges(runs []*run, ratio uint64) (merges [][]*run) {
	var windowEntryCount, mergingEntryCount uint64
	for _, current := range runs {
		if current.hasFilters() {
			if windowEntryCount += current.Positions.getCount(); current.isMerging {
				mergingEntryCount += current.Positions.getCount()
			}
		}
	}
	for len(runs) > 0 {
		inputs, entryCount := selectMergeInputs(runs, ratio, max(maxConcurrentEntryCount, windowEntryCount/windowShareDivisor))
		if isLarge := runs[0].hasFilters() && entryCount > maxConcurrentEntryCount; inputs == nil || (isLarge && mergingEntryCount > maxConcurrentEntryCount) {
			runs = runs[1:]
			continue
		}
		if runs[0].hasFilters() {
			mergingEntryCount += entryCount
		}
		merges, runs = append(merges, inputs), runs[len(inputs):]
	}
	return merges
}

// selectMergeInputs returns the prefix of runs to merge, or nil.
func selectMergeInputs(runs []*run, ratio, maxWindowEntryCount uint64) (inputs []*run, entryCount uint64) {
	isInWindow, count := runs[0].hasFilters(), 0
	for _, next := range runs {
		if next.isMerging || next.hasFilters() != isInWindow {
			break
		}
		if isInWindow && entryCount+next.Positions.getCount() > maxWindowEntryCount {
			if ratio == mergeRatio {
				ratio = 1 // The prefix cannot grow further.
			}
			break
		}
		count, entryCount = count+1, entryCount+next.Positions.getCount()
	}
	if entryCount < (1+ratio)*runs[0].Positions.getCount() {
		return nil, 0
	}
	return slices.Clone(runs[:count]), entryCount
}
