package idindex

import (
	"errors"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/bloom"
)

// merge turns consecutive runs into one. It saves checkpoints, from which it continues after a restart.
type merge struct {
	inputs  []*run
	cursors []*runCursor // One for each input.
	writer  *runWriter
}

func (i *Index) newMerge(inputs []*run) *merge {
	last := inputs[len(inputs)-1]
	created := &merge{inputs: inputs, writer: i.newRunWriter(positionRange{inputs[0].Positions.First, last.Positions.End}, last.LastSlot)}
	for _, input := range inputs {
		created.cursors = append(created.cursors, &runCursor{run: input})
	}
	return created
}

// planFiltersLocked gives the output about as many bits per key as the inputs have left, so that it fits the memory that they free.
func (m *merge) planFiltersLocked() {
	if !m.inputs[0].hasFilters() {
		return
	}
	writer, datedCount := m.writer, uint64(0)
	writer.hasSharedFilter = writer.hasSharedFilter || slices.ContainsFunc(m.inputs, func(input *run) bool { return input.hasSharedFilter })
	var wordCounts, blockCounts [classCount]int
	for _, input := range m.inputs {
		for class, filter := range input.filters {
			if writer.hasSharedFilter {
				class = classUndated
			}
			wordCounts[class] += filter.BlockCount * filter.WordCount
			blockCounts[class] += filter.BlockCount
		}
		datedCount += min(input.datedCount, input.Positions.getCount())
	}
	if writer.planFilters(datedCount); writer.Version == formatVersion1 {
		return
	}
	for class, blockCount := range blockCounts {
		writer.shapes[class].wordCount = (wordCounts[class] + blockCount/2) / max(1, blockCount)
	}
}

func (m *merge) saveCheckpoint() error {
	writer := m.writer
	if writer.writeFinishedPages(); writer.err != nil {
		return writer.err
	}
	state := codec.AppendList(codec.AppendUint(nil, writer.HashKey[0]), m.cursors, func(cursor *runCursor, buffer []byte) []byte {
		buffer = codec.AppendUint(codec.AppendUint(buffer, cursor.run.Positions.First), cursor.run.Positions.End)
		return codec.AppendUint(codec.AppendUint(buffer, cursor.pageIndex), uint64(cursor.entryIndex))
	})
	return writer.file.SaveCheckpoint(append(writer.appendTo(codec.AppendUint(codec.AppendUint(state, writer.Version), writer.PageCount)), writer.buffer...))
}

// readMergeCheckpoint fails unless the index has the inputs of the checkpoint, and no other merge uses them.
func (i *Index) readMergeCheckpoint(reader *codec.Reader) *merge {
	hasSameKey := reader.ReadUint("hash key") == i.hashKey[0]
	var inputs []*run
	cursors := codec.ReadList(reader, "input count", math.MaxInt, func(reader *codec.Reader) *runCursor {
		positions := positionRange{reader.ReadUint("first position"), reader.ReadUint("end position")}
		cursor := &runCursor{pageIndex: reader.ReadUint("page index"), entryIndex: int(reader.ReadBounded("entry index", maxPageEntryCount))}
		if index := slices.IndexFunc(i.runs, func(stored *run) bool { return stored.Positions == positions && !stored.isMerging }); index >= 0 {
			cursor.run, inputs = i.runs[index], append(inputs, i.runs[index])
		}
		return cursor
	})
	if !hasSameKey || len(inputs) == 0 || len(inputs) != len(cursors) {
		reader.Fail("the inputs of the merge are not the runs of the index")
		return nil
	}
	resumed := i.newMerge(inputs)
	resumed.writer.Version = uint32(reader.ReadBounded("format version", formatVersion))
	resumed.cursors, resumed.writer.PageCount, resumed.writer.runContent = cursors, reader.ReadUint("page count"), readRunContent(reader)
	reader.ReadInto(resumed.writer.buffer)
	return resumed
}

// resumeMerges continues the merges that the last Close or crash interrupted.
func (i *Index) resumeMerges() error {
	files, err := durablefile.ListResumableFiles(i.config.FS, i.config.Directory)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, file := range files {
		if resumed, decodeErr := codec.Decode(file.State, i.readMergeCheckpoint); decodeErr != nil {
			err = errors.Join(err, file.Discard())
		} else {
			resumed.writer.file = file
			i.startMergeLocked(resumed)
		}
	}
	return err
}

// restoreFilters adds the entries that precede the checkpoint to the writer's filters, which a checkpoint omits.
func (m *merge) restoreFilters() error {
	writer := m.writer
	if !writer.hasFilters() {
		return nil
	}
	addEntry := func(added *entry) {
		writer.selectFilter(getKeyBound(added.getKey())).AddHash(writer.HashKey.computeHash(added))
	}
	for index := range writer.getCurrentPage().getEntryCount() {
		addEntry(writer.getCurrentPage().getEntry(index))
	}
	cursor := runCursor{run: &run{runFooter: writer.runFooter, path: writer.file.Path, pages: writer.file}}
	err := cursor.loadEntry()
	for ; err == nil && cursor.entry != nil; err = cursor.advanceEntry() {
		addEntry(cursor.entry)
	}
	return err
}

func (m *merge) mergeEntries() error {
	if err := m.restoreFilters(); err != nil {
		return err
	}
	for _, cursor := range m.cursors {
		if err := cursor.loadEntry(); err != nil {
			return err
		}
	}
	for cursors := slices.Clone(m.cursors); ; {
		lowest := cursors[0]
		for _, cursor := range cursors[1:] {
			if cursor.hash < lowest.hash {
				lowest = cursor
			}
		}
		if lowest.entry == nil {
			if cursors = slices.DeleteFunc(cursors, func(cursor *runCursor) bool { return cursor == lowest }); len(cursors) == 0 {
				return nil
			}
			continue
		}
		err := m.writer.addEntry(lowest.hash, lowest.entry)
		if err == nil {
			err = lowest.advanceEntry()
		}
		if err == nil && m.writer.file.IsCheckpointDue() {
			err = m.saveCheckpoint()
		}
		if err != nil {
			return err
		}
	}
}

func (i *Index) completeMerge(m *merge) error {
	merged, err := i.writeRun(m.writer, m.mergeEntries)
	if err != nil {
		return err
	}
	var released []*bloom.Filter
	i.updateRuns(func() {
		first := slices.Index(i.runs, m.inputs[0])
		i.runs = slices.Replace(i.runs, first, first+len(m.inputs), merged)
		for _, input := range m.inputs {
			released = append(released, input.takeFilters()...)
		}
		i.startMergesLocked()
	})
	i.freeFilters(released)
	i.limitFilterMemory()
	// A crash may leave some inputs. Open removes them, because merged covers their positions.
	for _, input := range m.inputs {
		err = errors.Join(err, input.releaseResources(), i.config.FS.Remove(input.path))
	}
	return err
}

// runCursor reads the entries of a run in order.
type runCursor struct {
	hash  uint64
	entry *entry // Nil at the end.

	run        *run
	pageIndex  uint64 // Of entry.
	entryIndex int
	buffer     []byte
	pages      []byte // The unread part of buffer, starting with the page at pageIndex.
}

func (c *runCursor) advanceEntry() error {
	c.entryIndex++
	return c.loadEntry()
}

// loadEntry moves to the first entry from pageIndex and entryIndex on.
func (c *runCursor) loadEntry() error {
	for ; c.pageIndex < c.run.PageCount; c.pages, c.pageIndex, c.entryIndex = c.pages[pageSizeBytes:], c.pageIndex+1, 0 {
		if len(c.pages) == 0 {
			sizeBytes := int(min(streamPageCount, c.run.PageCount-c.pageIndex)) * pageSizeBytes
			c.buffer = slices.Grow(c.buffer[:0], sizeBytes)
			c.pages = c.buffer[:sizeBytes]
			if err := c.run.readPages(c.pages, c.pageIndex); err != nil {
				return err
			}
		}
		if current := (*page)(c.pages); c.entryIndex < current.getEntryCount() {
			c.entry = current.getEntry(c.entryIndex)
			c.hash = c.run.HashKey.computeHash(c.entry)
			return nil
		}
	}
	c.entry = nil
	return nil
}
