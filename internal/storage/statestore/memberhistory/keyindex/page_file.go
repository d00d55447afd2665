package keyindex

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const (
	pageSizeBytes      = 4096
	pageChecksumOffset = pageSizeBytes - 4
	streamBufferBytes  = 32 * pageSizeBytes
)

type page [pageSizeBytes]byte

var pagePool = sync.Pool{New: func() any { return new(page) }}

func (p *page) computeChecksum(fileNumber, pageIndex uint64) uint32 {
	return durablefile.ComputeChecksum(fileNumber<<44+pageIndex, p[:pageChecksumOffset])
}

// pageFile is an open file of checksummed pages, or the zero value.
type pageFile struct {
	fileNumber uint64
	path       string
	file       vfs.File
}

func (i *Index) openPageFile(name string, number uint64) (pageFile, error) {
	file, err := i.config.FS.Open(i.getPath(name))
	if err != nil {
		return pageFile{}, err
	}
	return pageFile{number, i.getPath(name), file}, nil
}

func (f *pageFile) readPage(pageIndex uint64, p *page) error {
	_, err := f.file.ReadAt(p[:], int64(pageIndex*pageSizeBytes))
	if err == nil && byteOrder.Uint32(p[pageChecksumOffset:]) != p.computeChecksum(f.fileNumber, pageIndex) {
		err = fmt.Errorf("%w: page %d fails its checksum", durablefile.ErrCorrupt, pageIndex)
	}
	if err != nil {
		return durablefile.NewPathError("read", f.path, durablefile.ClassifyReadError(err))
	}
	return nil
}

func (f *pageFile) closeFile() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}

// pageWriter appends pages to a file, and keeps its first error.
type pageWriter struct {
	file              *durablefile.ResumableFile
	number, pageCount uint64
	buffer            []byte
	err               error
}

func (i *Index) newPageWriter(number uint64, name string) pageWriter {
	return pageWriter{number: number, file: &durablefile.ResumableFile{FS: i.config.FS, Path: i.getPath(name), CheckpointIntervalBytes: i.config.CheckpointIntervalBytes}}
}

func (w *pageWriter) writePage(p *page) {
	byteOrder.PutUint32(p[pageChecksumOffset:], p.computeChecksum(w.number, w.pageCount))
	w.pageCount++
	if w.buffer = append(w.buffer, p[:]...); len(w.buffer) >= streamBufferBytes {
		w.flushBuffer()
	}
}

func (w *pageWriter) flushBuffer() {
	if w.err == nil {
		_, w.err = w.file.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
}

func (w *pageWriter) saveCheckpoint(state []byte) error {
	if w.flushBuffer(); w.err != nil {
		return w.err
	}
	return w.file.SaveCheckpoint(state)
}

// writeFile durably completes the file with the pages that produce writes.
func (w *pageWriter) writeFile(ctx context.Context, produce func() error) error {
	return w.file.Replace(ctx, func() error {
		err := produce()
		w.flushBuffer()
		return cmp.Or(err, w.err)
	})
}

func appendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = codec.AppendUint(buffer, value)
	}
	return buffer
}
