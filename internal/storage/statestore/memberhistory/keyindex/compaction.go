package keyindex

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/bloom"
)

const (
	// mergeRunCount runs of one tier merge into one of the next, so an element is rewritten once per
	// quadrupling of the index.
	mergeRunCount = 4
	// defaultLargeRunElementCount bounds the filters at about 100 MiB, and at twice that while a large run is written and summarized.
	defaultLargeRunElementCount = 32 << 20
	filterBitsPerElement        = 12
)

// task reads runs in the background, and either merges them or adds their keys to the summary. It saves
// checkpoints, from which it continues after a restart.
type task struct {
	inputs        []*run
	runWriter     *runWriter
	summaryWriter *summaryWriter
	// previousSummary is the number of the summary that summaryWriter extends.
	previousSummary uint64
}

func (i *Index) newMergeTask(number uint64, inputs []*run) *task {
	descriptor := runDescriptor{number: number, tier: inputs[0].tier + 1, isSummarized: true}
	for _, input := range inputs {
		descriptor.maxTime, descriptor.isSummarized = max(descriptor.maxTime, input.maxTime), descriptor.isSummarized && input.isSummarized
	}
	return &task{inputs: inputs, runWriter: i.newRunWriter(descriptor)}
}

func (i *Index) newSummaryTask(number uint64, inputs []*run) *task {
	keyCount := i.summary.keyCount
	for _, input := range inputs {
		keyCount += input.getMaxElementCount()
	}
	writer := &summaryWriter{pageWriter: i.newPageWriter(number, summaryDescriptor{number: number}.getFileName()), homePageCount: countHomePages(keyCount)}
	return &task{inputs: inputs, summaryWriter: writer, previousSummary: i.summary.number}
}

func (t *task) getWriter() *pageWriter {
	if t.runWriter != nil {
		return &t.runWriter.pageWriter
	}
	return &t.summaryWriter.pageWriter
}

func (t *task) encodeCheckpoint() []byte {
	state := codec.AppendList(codec.AppendUint(nil, t.getWriter().number), t.inputs, func(input *run, buffer []byte) []byte { return codec.AppendUint(buffer, input.number) })
	if state = codec.AppendBool(state, t.runWriter != nil); t.runWriter != nil {
		return t.runWriter.appendTo(state)
	}
	return t.summaryWriter.appendTo(codec.AppendUint(state, t.previousSummary))
}

// readCheckpoint fails unless the index has the inputs of the task.
func (i *Index) readCheckpoint(reader *codec.Reader) (resumed *task) {
	number := reader.ReadUint("file number")
	inputs := codec.ReadList(reader, "input count", math.MaxInt, func(reader *codec.Reader) *run {
		number := reader.ReadUint("run number")
		if index := slices.IndexFunc(i.runs, func(listed *run) bool { return listed.number == number }); index >= 0 {
			return i.runs[index]
		}
		return nil
	})
	switch {
	case len(inputs) == 0 || slices.Contains(inputs, nil):
		reader.Fail("the index lacks an input of the task")
	case reader.ReadBool("is merge"):
		resumed = i.newMergeTask(number, inputs)
		resumed.runWriter.readState(reader)
	case reader.ReadUint("previous summary") != i.summary.number:
		reader.Fail("the index has another summary than the task extends")
	default:
		resumed = i.newSummaryTask(number, inputs)
		resumed.summaryWriter.readState(reader)
	}
	return resumed
}

// loadInterruptedTasks returns the tasks that the last Close or crash interrupted.
func (i *Index) loadInterruptedTasks() (tasks []*task, _ error) {
	files, err := durablefile.ListResumableFiles(i.config.FS, i.config.Directory)
	for _, file := range files {
		resumed, decodeErr := codec.Decode(file.State, i.readCheckpoint)
		if decodeErr != nil {
			err = errors.Join(err, file.Discard())
			continue
		}
		writer := resumed.getWriter()
		file.CheckpointIntervalBytes = i.config.CheckpointIntervalBytes
		writer.file, tasks = file, append(tasks, resumed)
		i.lastFileNumber.Store(max(i.lastFileNumber.Load(), writer.number))
	}
	return tasks, err
}

// startBackgroundWork builds the filters of the stored runs, which no task reads meanwhile, and then starts the tasks. Until it
// has a filter, look-ups search a run.
func (i *Index) startBackgroundWork(interrupted []*task) {
	stored := slices.Clone(i.runs)
	for _, current := range stored {
		current.isBusy = true
	}
	i.isSummarizing = true
	i.startTask(&i.merges, func() error {
		for _, current := range stored {
			filter, err := i.buildFilter(current)
			if err != nil {
				return err
			}
			i.runsMutex.Lock()
			current.filter = filter
			i.runsMutex.Unlock()
		}
		i.manifestMutex.Lock()
		defer i.manifestMutex.Unlock()
		for _, current := range stored {
			current.isBusy = false
		}
		i.isSummarizing = false
		for _, resumed := range interrupted {
			i.startTaskLocked(resumed)
		}
		i.startDueTasksLocked()
		return nil
	})
}

func (i *Index) getLargeRunElementCount() uint64 {
	return uint64(cmp.Or(i.config.LargeRunElementCount, defaultLargeRunElementCount))
}

// buildFilter returns nil for a run that needs none, or that is larger than a merge of small runs.
func (i *Index) buildFilter(source *run) (*bloom.Filter, error) {
	if source.isSummarized || source.getMaxElementCount() > mergeRunCount*i.getLargeRunElementCount() {
		return nil, nil
	}
	filter := bloom.New(bloom.CountBlocks(source.getMaxElementCount(), filterBitsPerElement), bloom.MaxWordCount)
	current := new(page)
	for pageIndex := range source.pageCount {
		if err := cmp.Or(i.ctx.Err(), source.readPage(pageIndex, current)); err != nil {
			filter.Release()
			return nil, err
		}
		for index := 0; current.isLeaf() && index < current.getCount(); index++ {
			filter.AddHash(current.getElement(index).Key)
		}
	}
	return filter, nil
}

// startDueTasksLocked gives each task its own goroutine, so small runs do not accumulate behind a large merge.
// A large run merges only once the summary has its keys.
func (i *Index) startDueTasksLocked() {
	var unsummarized []*run
	runsByTier := map[uint64][]*run{}
	for _, current := range i.runs {
		if current.isBusy {
			continue
		} else if !current.isSummarized && current.getMaxElementCount() >= i.getLargeRunElementCount() {
			unsummarized = append(unsummarized, current)
			continue
		}
		if runsByTier[current.tier] = append(runsByTier[current.tier], current); len(runsByTier[current.tier]) == mergeRunCount {
			i.startTaskLocked(i.newMergeTask(i.lastFileNumber.Add(1), runsByTier[current.tier]))
			delete(runsByTier, current.tier)
		}
	}
	if len(unsummarized) > 0 && !i.isSummarizing {
		i.startTaskLocked(i.newSummaryTask(i.lastFileNumber.Add(1), unsummarized))
	}
}

func (i *Index) startTaskLocked(started *task) {
	for _, input := range started.inputs {
		input.isBusy = true
	}
	if started.runWriter != nil {
		i.startTask(&i.merges, func() error { return i.mergeRuns(started) })
		return
	}
	previous := i.summary
	i.isSummarizing = true
	i.startTask(&i.merges, func() error { return i.summarizeRuns(started, previous) })
}

func (i *Index) mergeRuns(task *task) error {
	writer := task.runWriter
	merged, err := i.writeRun(writer, func() error {
		cursor, err := newMergeCursor(task.inputs, writer.last)
		for err == nil && cursor.hasElement() {
			if writer.addElement(cursor.getElement()); writer.file.IsCheckpointDue() {
				err = writer.saveCheckpoint(task.encodeCheckpoint())
			}
			err = cmp.Or(err, writer.err, cursor.advanceElement())
		}
		return err
	})
	if err == nil {
		err = i.replaceRuns(task.inputs, merged, nil)
	}
	if err != nil {
		return err
	}
	for _, input := range task.inputs {
		err = errors.Join(err, input.releaseResources(), i.config.FS.Remove(input.path))
	}
	return err
}

func (i *Index) summarizeRuns(task *task, previous summary) error {
	written, err := i.writeSummary(task, &previous)
	if err != nil {
		return err
	}
	i.manifestMutex.Lock()
	defer i.manifestMutex.Unlock()
	next := i.getManifestLocked(i.runs)
	next.summary = written.summaryDescriptor
	for index, listed := range i.runs {
		next.runs[index].isSummarized = listed.isSummarized || slices.Contains(task.inputs, listed)
	}
	if err := i.writeManifest(next); err != nil {
		return errors.Join(err, written.closeFile())
	}
	i.runsMutex.Lock()
	i.summary, i.isSummarizing = written, false
	for _, input := range task.inputs {
		input.filter.Release()
		input.filter, input.isSummarized, input.isBusy = nil, true, false
	}
	i.runsMutex.Unlock()
	if i.startDueTasksLocked(); previous.file == nil {
		return nil
	}
	return errors.Join(previous.closeFile(), i.config.FS.Remove(previous.path))
}
