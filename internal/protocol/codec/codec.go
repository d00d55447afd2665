// Package codec implements the canonical binary primitives of the wire and disk formats.
//
// Every value has exactly one encoding, so a hash of the bytes identifies the value. Integers are
// minimal unsigned LEB128, and byte strings and lists are prefixed with their length.
package codec

import (
	"encoding/binary"
	"fmt"
	"math"
)

// Unsigned is the set of integer types that the codec encodes.
type Unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int
}

// AppendUint appends a non-negative integer.
func AppendUint[T Unsigned](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendBytes appends a length-prefixed byte string.
func AppendBytes(buffer, value []byte) []byte {
	return append(AppendUint(buffer, len(value)), value...)
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendList appends the length of values, then each value.
func AppendList[T any](buffer []byte, values []T, appendValue func(T, []byte) []byte) []byte {
	buffer = AppendUint(buffer, len(values))
	for _, value := range values {
		buffer = appendValue(value, buffer)
	}
	return buffer
}

// Reader decodes a buffer without copying it. After the first error every read returns a zero
// value, so a decoder checks for an error once, at its end.
type Reader struct {
	data   []byte
	offset int
	err    error
}

// NewReader returns a reader at the start of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Decode runs read on data and requires it to consume all of data.
func Decode[T any](data []byte, read func(*Reader) T) (T, error) {
	reader := NewReader(data)
	value := read(reader)
	if err := reader.Finish(); err != nil {
		var zero T
		return zero, err
	}
	return value, nil
}

// Fail records a decoding error, unless one is already recorded.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("offset %d: %w", r.offset, fmt.Errorf(format, arguments...))
	}
}

// GetError returns the first decoding error.
func (r *Reader) GetError() error { return r.err }

// Finish returns the first decoding error, or an error if bytes remain.
func (r *Reader) Finish() error {
	if r.HasMore() {
		r.Fail("%d trailing bytes", len(r.data)-r.offset)
	}
	return r.err
}

// HasMore reports whether bytes remain and no error has occurred.
func (r *Reader) HasMore() bool { return r.err == nil && r.offset < len(r.data) }

// GetOffset returns the number of bytes consumed.
func (r *Reader) GetOffset() int { return r.offset }

// GetBytesSince returns the bytes consumed since startOffset.
func (r *Reader) GetBytesSince(startOffset int) []byte {
	return r.data[startOffset:r.offset:r.offset]
}

// ReadFixed returns the next size bytes, aliasing the buffer, or nil after an error.
func (r *Reader) ReadFixed(size int) []byte {
	if r.err == nil && size > len(r.data)-r.offset {
		r.Fail("field of %d bytes exceeds the remaining %d bytes", size, len(r.data)-r.offset)
	}
	if r.err != nil {
		return nil
	}
	r.offset += size
	return r.GetBytesSince(r.offset - size)
}

// ReadRemainder returns all unread bytes, aliasing the buffer.
func (r *Reader) ReadRemainder() []byte { return r.ReadFixed(len(r.data) - r.offset) }

// ReadInto fills destination with the next bytes.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadFixed(len(destination))) }

// ReadBounded reads an integer of at most maxValue. name identifies the field in the error.
func (r *Reader) ReadBounded(name string, maxValue uint64) uint64 {
	if r.err != nil {
		return 0
	}
	value, size := binary.Uvarint(r.data[r.offset:])
	switch {
	case size <= 0 || (size > 1 && r.data[r.offset+size-1] == 0):
		r.Fail("%s is not a minimal variable-length integer", name)
	case value > maxValue:
		r.Fail("%s %d exceeds the maximum %d", name, value, maxValue)
	default:
		r.offset += size
		return value
	}
	return 0
}

// ReadUint reads any 64-bit integer.
func (r *Reader) ReadUint(name string) uint64 { return r.ReadBounded(name, math.MaxUint64) }

// ReadBool reads one byte, 0 or 1.
func (r *Reader) ReadBool(name string) bool { return r.ReadBounded(name, 1) == 1 }

// ReadCount reads a length of at most maxCount. Every element takes at least one byte, so a length
// beyond the remaining bytes is refused before the caller allocates for it.
func (r *Reader) ReadCount(name string, maxCount int) int {
	return int(r.ReadBounded(name, uint64(min(maxCount, len(r.data)-r.offset))))
}

// ReadBytes reads a length-prefixed byte string of at most maxSize bytes, aliasing the buffer.
func (r *Reader) ReadBytes(name string, maxSize int) []byte {
	return r.ReadFixed(r.ReadCount(name, maxSize))
}

// ReadList reads a list of at most maxCount values.
func ReadList[T any](r *Reader, name string, maxCount int, readValue func(*Reader) T) []T {
	count := r.ReadCount(name, maxCount)
	values := make([]T, 0, count)
	for len(values) < count && r.err == nil {
		values = append(values, readValue(r))
	}
	return values
}
