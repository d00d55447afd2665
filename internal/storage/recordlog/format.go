package recordlog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// A segment is a segment header followed by records. All fields are little-endian uint32.
//
//	segment header: magic, segment number, salt, size of the previous segment, checksum
//	record header:  payload size, synced size, header checksum, checksum of header and payload
//
// The synced size is the length of the segment that was durable when the record was written. The
// header checksum starts from the secret salt, so a payload cannot imitate a record header.
const (
	segmentMagic           = 'L' | 'R'<<8 | 'L'<<16 | formatVersion<<24
	formatVersion          = 1
	segmentHeaderSizeBytes = 20
	recordHeaderSizeBytes  = 16
	// syncMarkerSize is the payload size field of a record that only carries its synced size.
	syncMarkerSize = math.MaxUint32
)

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// Location addresses one record. Size is that of its payload. No record has the zero Location.
type Location struct{ Segment, Offset, Size uint32 }

// AppendTo appends the encoding of l.
func (l Location) AppendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, l.Segment), l.Offset), l.Size)
}

// ReadLocation decodes a location.
func ReadLocation(reader *codec.Reader) Location {
	return Location{
		Segment: uint32(reader.ReadBounded("segment", math.MaxUint32)),
		Offset:  uint32(reader.ReadBounded("offset", math.MaxUint32)),
		Size:    uint32(reader.ReadBounded("size", MaxPayloadSizeBytes)),
	}
}

// Compare orders locations by the time of their append.
func (l Location) Compare(other Location) int {
	return cmp.Or(cmp.Compare(l.Segment, other.Segment), cmp.Compare(l.Offset, other.Offset))
}

func (l Location) getEndOffset() uint32 { return l.Offset + recordHeaderSizeBytes + l.Size }

type segmentHeader struct {
	number, salt uint32
	// previousSizeBytes is where the previous segment ends. Bytes beyond it are a torn tail.
	previousSizeBytes uint32
}

func (h segmentHeader) encodeHeader() []byte {
	var encoded []byte
	for _, field := range []uint32{segmentMagic, h.number, h.salt, h.previousSizeBytes} {
		encoded = byteOrder.AppendUint32(encoded, field)
	}
	return byteOrder.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
}

func decodeSegmentHeader(data []byte, number uint32) (segmentHeader, error) {
	header := segmentHeader{number: number, salt: byteOrder.Uint32(data[8:]), previousSizeBytes: byteOrder.Uint32(data[12:])}
	if string(header.encodeHeader()) != string(data) {
		return header, fmt.Errorf("%w: not the header of segment %d in format version %d", ErrCorrupt, number, formatVersion)
	}
	return header, nil
}

type recordHeader [recordHeaderSizeBytes]byte

func newRecordHeader(segment segmentHeader, offset, sizeField, syncedSizeBytes uint32, payload []byte) *recordHeader {
	header := &recordHeader{}
	byteOrder.PutUint32(header[0:], sizeField)
	byteOrder.PutUint32(header[4:], syncedSizeBytes)
	byteOrder.PutUint32(header[8:], header.computeHeaderChecksum(segment.salt, offset))
	byteOrder.PutUint32(header[12:], header.computeChecksum(segment.number, offset, payload))
	return header
}

func (h *recordHeader) isSyncMarker() bool { return byteOrder.Uint32(h[0:]) == syncMarkerSize }

func (h *recordHeader) getPayloadSize() uint32 {
	if h.isSyncMarker() {
		return 0
	}
	return byteOrder.Uint32(h[0:])
}

func (h *recordHeader) getSyncedSize() uint32 { return byteOrder.Uint32(h[4:]) }

func (h *recordHeader) computeHeaderChecksum(salt, offset uint32) uint32 {
	return crc32.Update(salt^offset, checksumTable, h[:8])
}

func (h *recordHeader) computeChecksum(segmentNumber, offset uint32, payload []byte) uint32 {
	return crc32.Update(crc32.Update(segmentNumber<<20^offset, checksumTable, h[:12]), checksumTable, payload)
}

func (h *recordHeader) isValid(salt, offset uint32) bool {
	syncedSize := h.getSyncedSize()
	return syncedSize >= segmentHeaderSizeBytes && syncedSize <= offset && byteOrder.Uint32(h[8:]) == h.computeHeaderChecksum(salt, offset)
}

func (h *recordHeader) matchesPayload(location Location, payload []byte) bool {
	return h.getPayloadSize() == location.Size && byteOrder.Uint32(h[12:]) == h.computeChecksum(location.Segment, location.Offset, payload)
}
