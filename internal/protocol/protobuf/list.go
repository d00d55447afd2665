package protobuf

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// itemNumber is that of the only field of a list.
const itemNumber = 1

// The errors of a ListReader, beside those of its source.
var (
	ErrNotList      = errors.New("expected a message whose only field is the repeated field 1")
	ErrItemTooLarge = errors.New("an item exceeds the maximum size")
)

// ListReader reads the items that AppendItem writes, one at a time.
type ListReader struct {
	Source           *bufio.Reader
	MaxItemSizeBytes int
	buffer           []byte
}

// ReadItem returns an encoded item, which is valid until the next call. It returns io.EOF only at the end of an item.
func (r *ListReader) ReadItem() ([]byte, error) {
	tag, err := r.Source.ReadByte()
	if err != nil {
		return nil, err
	}
	if uint64(tag) != protowire.EncodeTag(itemNumber, protowire.BytesType) {
		return nil, ErrNotList
	}
	length, err := binary.ReadUvarint(r.Source)
	if err == nil && length > uint64(r.MaxItemSizeBytes) {
		return nil, ErrItemTooLarge
	}
	// The buffer grows only as bytes arrive, so a declared length reserves no memory.
	for r.buffer = r.buffer[:0]; err == nil && len(r.buffer) < int(length); {
		offset := len(r.buffer)
		chunkSize := min(int(length)-offset, r.Source.Size())
		r.buffer = slices.Grow(r.buffer, chunkSize)[:offset+chunkSize]
		_, err = io.ReadFull(r.Source, r.buffer[offset:])
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return r.buffer, err
}

// ReadOnlyItem returns the item of a list that has exactly one.
func ReadOnlyItem(list []byte) ([]byte, error) {
	number, wireType, tagSize := protowire.ConsumeTag(list)
	if tagSize < 0 {
		return nil, protowire.ParseError(tagSize)
	}
	item, size := protowire.ConsumeBytes(list[tagSize:])
	if size < 0 {
		return nil, protowire.ParseError(size)
	} else if number != itemNumber || wireType != protowire.BytesType || tagSize+size != len(list) {
		return nil, ErrNotList
	}
	return item, nil
}
