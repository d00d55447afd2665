package idindex

import (
	"encoding/binary"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/bloom"
)

const (
	// streamPageCount is the number of pages in one sequential read or write.
	streamPageCount = 32
	// Runs from largeRunEntryCount on hold nearly all IDs of a full window, and so decide the memory.
	largeRunEntryCount   = 24 << 20
	smallRunBitsPerEntry = 16
	largeRunBitsPerEntry = 12
)

// runWriter writes entries that arrive in hash order.
type runWriter struct {
	runFooter // PageCount is the index of the current page.
	runContent
	file   *durablefile.ResumableFile
	buffer []byte // The pages that are not written yet. The last is the current one.
	err    error
}

func (i *Index) newRunWriter(positions positionRange, lastSlot protocol.Slot) *runWriter {
	fs := i.config.FS
	writer := &runWriter{
		runFooter: runFooter{Positions: positions, HashKey: i.hashKey, LastSlot: lastSlot, Version: formatVersion},
		file:      &durablefile.ResumableFile{FS: fs, Path: fs.PathJoin(i.config.Directory, positions.getFileName())},
		buffer:    make([]byte, pageSizeBytes, streamPageCount*pageSizeBytes),
	}
	if i.config.NeedsFormat1 != nil && i.config.NeedsFormat1() {
		writer.Version, writer.hasSharedFilter = formatVersion1, true
	}
	return writer
}

// planFilters gives the run whole filters for datedCount keys of classDated and the others.
func (w *runWriter) planFilters(datedCount uint64) {
	bitsPerEntry := uint64(smallRunBitsPerEntry)
	if w.Positions.getCount() >= largeRunEntryCount {
		bitsPerEntry = largeRunBitsPerEntry
	}
	if w.hasSharedFilter {
		w.shapes[classUndated] = filterShape{bloom.CountBlocks(w.Positions.getCount(), bitsPerEntry), bloom.MaxWordCount}
		return
	}
	for class, count := range [classCount]uint64{w.Positions.getCount() - datedCount, datedCount} {
		w.shapes[class] = filterShape{bloom.CountBlocks(count, bitsPerEntry), bloom.MaxWordCount}
	}
}

// writeRun writes and opens a run of the entries that produce adds to writer.
func (i *Index) writeRun(writer *runWriter, produce func() error) (*run, error) {
	writer.allocateFilters()
	writer.file.CheckpointIntervalBytes = i.config.CheckpointIntervalBytes
	err := writer.file.Replace(i.ctx, func() error {
		if err := produce(); err != nil {
			return err
		}
		return writer.finishRun()
	})
	var written *run
	if err == nil {
		written, err = openRun(i.config.FS, i.config.Directory, writer.Positions)
	}
	if err != nil {
		writer.releaseFilters()
		return nil, err
	}
	written.filters = writer.filters
	return written, nil
}

func (w *runWriter) getCurrentPage() *page { return (*page)(w.buffer[len(w.buffer)-pageSizeBytes:]) }

func (w *runWriter) writeBytes(data []byte) {
	if w.err == nil {
		_, w.err = w.file.Write(data)
	}
}

// writeFinishedPages leaves only the current page in the buffer.
func (w *runWriter) writeFinishedPages() {
	current := w.getCurrentPage()
	w.writeBytes(w.buffer[:len(w.buffer)-pageSizeBytes])
	w.buffer = append(w.buffer[:0], current[:]...)
}

func (w *runWriter) startNextPage() {
	current := w.getCurrentPage()
	binary.LittleEndian.PutUint32(current[pageChecksumOffset:], w.Positions.computePageChecksum(w.PageCount, current))
	if w.PageCount++; len(w.buffer) == cap(w.buffer) {
		w.writeBytes(w.buffer)
		w.buffer = w.buffer[:0]
	}
	w.buffer = w.buffer[:len(w.buffer)+pageSizeBytes]
	clear(w.getCurrentPage()[:])
}

func (w *runWriter) addEntry(hash uint64, added *entry) error {
	for homePage := w.Positions.getHomePage(hash); w.PageCount < homePage; {
		w.startNextPage()
	}
	current := w.getCurrentPage()
	if current.getEntryCount() == maxPageEntryCount {
		current[pageOverflowOffset] = 1
		w.startNextPage()
		current = w.getCurrentPage()
	}
	*current.getEntry(current.getEntryCount()) = *added
	current[pageCountOffset]++
	key := added.getKey()
	bound := getKeyBound(key)
	w.bounds.addKey(key.Member, bound)
	w.datedCount += uint64(bound.getClass())
	if filter := w.selectFilter(bound); filter != nil {
		filter.AddHash(hash)
	}
	return w.err
}

func (w *runWriter) finishRun() error {
	for w.startNextPage(); w.PageCount <= w.Positions.getHomePage(1<<64-1); {
		w.startNextPage()
	}
	w.writeFinishedPages()
	for _, filter := range w.filters {
		w.writeBytes(filter.GetData())
		w.FilterSizeBytes += uint64(len(filter.GetData()))
	}
	if w.FilterChecksum = w.computeFilterChecksum(); w.err == nil && w.Version != formatVersion1 {
		w.err = durablefile.WriteFrame(w.file, w.appendTo(nil))
	}
	w.writeBytes(w.encodeFooter())
	return w.err
}
