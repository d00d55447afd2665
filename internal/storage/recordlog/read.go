package recordlog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const scanBufferSizeBytes = 64 << 10

// openSegment opens a segment for one read. Sealed segments are rarely read, so there is no
// cache of descriptors.
func (l *Log) openSegment(number uint32) (vfs.File, error) {
	file, err := l.fs.Open(l.getSegmentPath(number))
	if errors.Is(err, os.ErrNotExist) {
		if err = ErrCorrupt; number < l.firstSegment.Load() {
			err = ErrDeleted
		}
		return nil, durablefile.NewPathError("read", l.getSegmentPath(number), fmt.Errorf("%w: the file does not exist", err))
	}
	return file, err
}

// Read returns the payload at location in a new buffer, with its checksum verified.
func (l *Log) Read(location Location) ([]byte, error) {
	reader := l.NewReader()
	defer reader.Close()
	return reader.Read(location)
}

// Reader keeps a segment open between reads. It is for one goroutine.
type Reader struct {
	log     *Log
	file    vfs.File
	segment uint32
}

// NewReader returns a reader that the caller must close.
func (l *Log) NewReader() *Reader { return &Reader{log: l} }

// Close releases the open segment.
func (r *Reader) Close() {
	if r.file != nil {
		_ = r.file.Close() // The file was only read.
		r.file = nil
	}
}

// Read is Log.Read.
func (r *Reader) Read(location Location) ([]byte, error) {
	l := r.log
	l.fileMutex.RLock()
	if l.file != nil && l.segment.number == location.Segment {
		defer l.fileMutex.RUnlock()
		return l.readPayload(l.file, location)
	}
	l.fileMutex.RUnlock()
	if r.file == nil || r.segment != location.Segment {
		r.Close()
		file, err := l.openSegment(location.Segment)
		if err != nil {
			return nil, err
		}
		r.file, r.segment = file, location.Segment
	}
	return l.readPayload(r.file, location)
}

func (l *Log) readPayload(file vfs.File, location Location) ([]byte, error) {
	record := make([]byte, recordHeaderSizeBytes+int(location.Size))
	_, err := file.ReadAt(record, int64(location.Offset))
	header, payload := (*recordHeader)(record), record[recordHeaderSizeBytes:]
	if err == nil && (header.isSyncMarker() || !header.matchesPayload(location, payload)) {
		err = ErrCorrupt
	}
	if err != nil {
		return nil, l.describeReadError(location, err)
	}
	return payload, nil
}

func (l *Log) describeReadError(location Location, err error) error {
	return durablefile.NewPathError("read", l.getSegmentPath(location.Segment), fmt.Errorf("offset %d: %w", location.Offset, durablefile.ClassifyReadError(err)))
}

// Scan calls visit for each record that follows after and was appended before the call. The zero
// Location starts at the first record held. visit owns payload, and its error ends the scan.
func (l *Log) Scan(after Location, visit func(location Location, payload []byte) error) error {
	start, end := Location{Segment: after.Segment, Offset: after.getEndOffset()}, *l.end.Load()
	if after == (Location{}) {
		start = Location{Segment: l.firstSegment.Load(), Offset: segmentHeaderSizeBytes}
	}
	if start.Compare(end) > 0 {
		return l.describeReadError(after, io.EOF)
	}
	for ; start.Segment <= end.Segment; start = (Location{Segment: start.Segment + 1, Offset: segmentHeaderSizeBytes}) {
		endOffset, err := l.readEndOffset(start.Segment, end)
		if err != nil {
			return err
		}
		if err := l.scanSegment(start, endOffset, visit); err != nil {
			return err
		}
	}
	return nil
}

// readEndOffset returns where the records of segment end, in a log that ends at end.
func (l *Log) readEndOffset(segment uint32, end Location) (uint32, error) {
	if segment == end.Segment {
		return end.Offset, nil
	}
	next, err := l.readSegmentHeader(segment + 1)
	return next.previousSizeBytes, err
}

func (l *Log) readSegmentHeader(number uint32) (header segmentHeader, err error) {
	file, err := l.openSegment(number)
	if err != nil {
		return header, err
	}
	defer file.Close()
	encoded := make([]byte, segmentHeaderSizeBytes)
	if _, err = file.ReadAt(encoded, 0); err == nil {
		header, err = decodeSegmentHeader(encoded, number)
	}
	if err != nil {
		return header, l.describeReadError(Location{Segment: number}, err)
	}
	return header, nil
}

func (l *Log) scanSegment(start Location, endOffset uint32, visit func(Location, []byte) error) error {
	file, err := l.openSegment(start.Segment)
	if err != nil {
		return err
	}
	defer file.Close()
	reader := newRecordReader(file, start, endOffset)
	for reader.next.Offset < endOffset {
		location, err := reader.readRecord()
		if err != nil {
			return l.describeReadError(location, err)
		}
		if !reader.header.isSyncMarker() {
			if err := visit(location, reader.payload); err != nil {
				return err
			}
			reader.payload = nil
		}
	}
	return nil
}

// recordReader reads the consecutive records of one segment.
type recordReader struct {
	input     *bufio.Reader
	next      Location
	endOffset uint32
	header    recordHeader
	payload   []byte // Reused by the next read.
}

func newRecordReader(file vfs.File, start Location, endOffset uint32) *recordReader {
	section := io.NewSectionReader(file, int64(start.Offset), int64(endOffset)-int64(start.Offset))
	return &recordReader{input: bufio.NewReaderSize(section, scanBufferSizeBytes), next: start, endOffset: endOffset}
}

// readRecord fills r.header and r.payload. On an error r.next stays at the damaged record.
func (r *recordReader) readRecord() (Location, error) {
	location := r.next
	if r.endOffset-location.Offset < recordHeaderSizeBytes {
		return location, ErrCorrupt
	}
	if _, err := io.ReadFull(r.input, r.header[:]); err != nil {
		return location, err
	}
	if location.Size = r.header.getPayloadSize(); location.Size > r.endOffset-location.Offset-recordHeaderSizeBytes {
		return location, ErrCorrupt
	}
	if cap(r.payload) < int(location.Size) {
		r.payload = make([]byte, location.Size)
	}
	r.payload = r.payload[:location.Size]
	if _, err := io.ReadFull(r.input, r.payload); err != nil {
		return location, err
	}
	if r.header.getSyncedSize() < segmentHeaderSizeBytes || !r.header.matchesPayload(location, r.payload) {
		return location, ErrCorrupt
	}
	r.next.Offset = location.getEndOffset()
	return location, nil
}

// CountSegments returns the number of segment files, including the active one.
func (l *Log) CountSegments() int {
	firstSegment := l.firstSegment.Load()
	return int(l.end.Load().Segment-firstSegment) + 1
}
