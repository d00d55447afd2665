package ceremony

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// defaultChunkSizeBytes is the size of the rows that a rowSorter holds in memory.
const defaultChunkSizeBytes = 32 << 20

// spool is an append-only buffer that moves to a temporary file once it exceeds maxMemoryBytes. The file has no name, so it
// is gone with the process.
type spool struct {
	maxMemoryBytes int
	buffer         []byte
	file           *os.File
	sizeBytes      int64
}

func (s *spool) Write(data []byte) (_ int, err error) {
	s.sizeBytes += int64(len(data))
	if s.file == nil {
		if s.buffer = append(s.buffer, data...); len(s.buffer) <= s.maxMemoryBytes {
			return len(data), nil
		}
		if s.file, err = os.CreateTemp("", "lindqvist-balances-"); err == nil {
			_, err = s.file.Write(s.buffer)
			s.buffer, err = nil, errors.Join(err, os.Remove(s.file.Name()))
		}
	} else {
		_, err = s.file.Write(data)
	}
	if err != nil {
		return 0, fmt.Errorf("sort the balances in a temporary file, whose directory TMPDIR sets: %w", err)
	}
	return len(data), nil
}

func (s *spool) newReader(offset, end int64) io.Reader {
	if s.file == nil {
		return bytes.NewReader(s.buffer[offset:end])
	}
	return io.NewSectionReader(s.file, offset, end-offset)
}

// rowSorter sorts any number of rows of up to 255 bytes, in bounded memory.
type rowSorter struct {
	chunkSizeBytes int
	chunk          []byte   // Rows, each after its size.
	offsets        []uint32 // Of the rows in chunk.
	sorted         spool    // The earlier chunks, each sorted.
	chunkEnds      []int64
}

func (s *rowSorter) addRow(row []byte) error {
	s.offsets, s.chunk = append(s.offsets, uint32(len(s.chunk))), append(append(s.chunk, byte(len(row))), row...)
	if len(s.chunk) < s.chunkSizeBytes {
		return nil
	}
	return s.flushChunk()
}

func (s *rowSorter) flushChunk() error {
	getRow := func(offset uint32) []byte { return s.chunk[offset+1:][:s.chunk[offset]] }
	slices.SortFunc(s.offsets, func(left, right uint32) int { return bytes.Compare(getRow(left), getRow(right)) })
	output := bufio.NewWriterSize(&s.sorted, spoolBufferBytes)
	for _, offset := range s.offsets {
		_, _ = output.Write(s.chunk[offset:][:1+len(getRow(offset))]) // Flush returns the first error.
	}
	err := output.Flush()
	s.chunk, s.offsets, s.chunkEnds = s.chunk[:0], s.offsets[:0], append(s.chunkEnds, s.sorted.sizeBytes)
	return err
}

// spoolBufferBytes is the size of one read or write of a spool.
const spoolBufferBytes = 256 << 10

// chunkCursor reads a sorted chunk. Its row is empty at the end.
type chunkCursor struct {
	input *bufio.Reader
	row   []byte
}

func (c *chunkCursor) advanceRow() error {
	sizeBytes, err := c.input.ReadByte()
	if c.row = c.row[:sizeBytes]; errors.Is(err, io.EOF) {
		return nil
	}
	_, readErr := io.ReadFull(c.input, c.row)
	return cmp.Or(err, readErr)
}

// cursorHeap implements heap.Interface.
type cursorHeap []*chunkCursor

func (h *cursorHeap) Len() int { return len(*h) }
func (h *cursorHeap) Less(left, right int) bool {
	return bytes.Compare((*h)[left].row, (*h)[right].row) < 0
}
func (h *cursorHeap) Swap(left, right int) { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }
func (h *cursorHeap) Push(cursor any)      { *h = append(*h, cursor.(*chunkCursor)) }

func (h *cursorHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// visitRows calls visit for each row in ascending order, and frees the sorter. A row is valid only during its call.
func (s *rowSorter) visitRows(visit func(row []byte) error) error {
	err := s.flushChunk()
	if s.chunk, s.offsets = nil, nil; s.sorted.file != nil {
		defer s.sorted.file.Close()
	}
	var cursors cursorHeap
	for index, offset := 0, int64(0); index < len(s.chunkEnds) && err == nil; index, offset = index+1, s.chunkEnds[index] {
		cursor := &chunkCursor{bufio.NewReaderSize(s.sorted.newReader(offset, s.chunkEnds[index]), spoolBufferBytes), make([]byte, 0, 255)}
		if err = cursor.advanceRow(); len(cursor.row) > 0 {
			heap.Push(&cursors, cursor)
		}
	}
	for len(cursors) > 0 && err == nil {
		if err = cmp.Or(visit(cursors[0].row), cursors[0].advanceRow()); len(cursors[0].row) == 0 {
			heap.Pop(&cursors)
		} else {
			heap.Fix(&cursors, 0)
		}
	}
	return err
}
