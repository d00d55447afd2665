package idindex

import (
	"encoding/binary"
	"io"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// streamPageCount is the number of pages in one sequential read or write.
const streamPageCount = 32

// runWriter writes entries that arrive in hash order.
type runWriter struct {
	runFooter // PageCount is the index of the current page.
	output    io.Writer
	filter    *filter
	buffer    []byte // The pages that are not written yet. The last is the current one.
	err       error
}

// writeRun writes and opens a run of the entries that produce adds.
func (i *Index) writeRun(positions positionRange, lastSlot protocol.Slot, produce func(*runWriter) error) (*run, error) {
	writer := &runWriter{
		runFooter: runFooter{Positions: positions, HashKey: i.hashKey, LastSlot: lastSlot, Version: formatVersion},
		buffer:    make([]byte, pageSizeBytes, streamPageCount*pageSizeBytes),
	}
	if i.isInWindow(lastSlot) {
		writer.filter = newFilter(getFilterSize(positions.getCount()))
	}
	fs, directory := i.config.FS, i.config.Directory
	err := durablefile.ReplaceInBackground(i.ctx, fs, fs.PathJoin(directory, positions.getFileName()), func(output io.Writer) error {
		writer.output = output
		if err := produce(writer); err != nil {
			return err
		}
		return writer.finishRun()
	})
	var written *run
	if err == nil {
		written, err = openRun(fs, directory, positions)
	}
	if err != nil {
		writer.filter.releaseMemory()
		return nil, err
	}
	written.filter = writer.filter
	return written, nil
}

func (w *runWriter) getCurrentPage() *page { return (*page)(w.buffer[len(w.buffer)-pageSizeBytes:]) }

func (w *runWriter) writeBytes(data []byte) {
	if w.err == nil {
		_, w.err = w.output.Write(data)
	}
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
	if w.filter != nil {
		var probe filterProbe
		probe.setHash(hash)
		w.filter.addProbe(&probe)
	}
	return w.err
}

func (w *runWriter) finishRun() error {
	for w.startNextPage(); w.PageCount <= w.Positions.getHomePage(1<<64-1); {
		w.startNextPage()
	}
	w.writeBytes(w.buffer[:len(w.buffer)-pageSizeBytes])
	filterData := w.filter.getData()
	w.FilterSizeBytes, w.FilterChecksum = uint64(len(filterData)), durablefile.ComputeChecksum(0, filterData)
	w.writeBytes(filterData)
	w.writeBytes(w.encodeFooter())
	return w.err
}
