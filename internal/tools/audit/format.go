// Package audit exports the final ledger from a node and replays an export offline.
//
// An export is a header and a sequence of checksummed frames. A frame holds consecutive entries, or
// a receipt whose certificate covers exactly the entries before it. A complete export ends with a
// receipt, and extending it only appends.
package audit

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const (
	// headerPrefix names the format and its version. The genesis hash follows it.
	headerPrefix    = "lindqvist ledger export 1\n"
	headerSizeBytes = len(headerPrefix) + len(protocol.Hash{})
	// maxFrameSizeBytes holds a receipt with many epochs.
	maxFrameSizeBytes = 64 << 20
	// entryFrameSizeBytes is the size after which a frame of entries ends.
	entryFrameSizeBytes = 256 << 10
)

// The first byte of a frame.
const (
	frameEntries = iota + 1
	frameReceipt
)

// frame has entries or a receipt.
type frame struct {
	entries []ledger.Entry
	receipt []byte
}

func encodeHeader(genesisHash protocol.Hash) []byte {
	return genesisHash.AppendTo([]byte(headerPrefix))
}

func startEntryFrame(firstPosition uint64) []byte {
	return codec.AppendUint([]byte{frameEntries}, firstPosition)
}

// readEntries decodes one or more entries, up to the end of the input.
func readEntries(reader *codec.Reader, firstPosition uint64) (entries []ledger.Entry) {
	for len(entries) == 0 || reader.HasMore() {
		entries = append(entries, ledger.Entry{
			Position: firstPosition + uint64(len(entries)), Slot: protocol.ReadSlot(reader),
			Outcome: protocol.Outcome(reader.ReadBounded("outcome", math.MaxUint8)), Operation: new(protocol.ReadOperation(reader)),
		})
	}
	return entries
}

// decodeFrame decodes the frame that follows entryCount entries. The result aliases payload.
func decodeFrame(payload []byte, entryCount uint64) (frame, error) {
	if len(payload) > 1 && payload[0] == frameReceipt {
		return frame{receipt: payload[1:]}, nil
	}
	return codec.Decode(payload, func(reader *codec.Reader) frame {
		if kind := reader.ReadUint("frame type"); kind != frameEntries {
			reader.Fail("frame type is %d, expected %d", kind, frameEntries)
		}
		if position := reader.ReadUint("position"); position != entryCount {
			reader.Fail("the first position is %d, expected %d", position, entryCount)
		}
		return frame{entries: readEntries(reader, entryCount)}
	})
}

// frameReader reads an export from its start.
type frameReader struct {
	source *io.SectionReader
	input  *bufio.Reader
	// offset and entryCount describe the frames that were read without an error.
	offset     int64
	entryCount uint64
}

func newFrameReader(source *io.SectionReader, genesisHash protocol.Hash) (*frameReader, error) {
	reader := &frameReader{source: source, input: bufio.NewReader(source), offset: int64(headerSizeBytes)}
	header := make([]byte, headerSizeBytes)
	if _, err := io.ReadFull(reader.input, header); err != nil || !bytes.HasPrefix(header, []byte(headerPrefix)) {
		return nil, errors.Join(fmt.Errorf("the file is not a ledger export: it does not start with %q and a hash", headerPrefix), err)
	}
	if actual := protocol.Hash(header[len(headerPrefix):]); actual != genesisHash {
		return nil, fmt.Errorf("the export is of the ledger with genesis hash %s, expected %s", actual, genesisHash)
	}
	return reader, nil
}

// readFrame returns io.EOF at the end, and durablefile.ErrCorrupt for a truncated or damaged frame.
func (r *frameReader) readFrame() (frame, error) {
	if r.offset == r.source.Size() {
		return frame{}, io.EOF
	}
	payload, err := r.readPayload()
	var decoded frame
	if err == nil {
		decoded, err = decodeFrame(payload, r.entryCount)
	}
	if err != nil {
		return frame{}, fmt.Errorf("the frame at offset %d, after %d entries: %w", r.offset, r.entryCount, err)
	}
	sourceOffset, err := r.source.Seek(0, io.SeekCurrent)
	r.offset, r.entryCount = sourceOffset-int64(r.input.Buffered()), r.entryCount+uint64(len(decoded.entries))
	return decoded, err
}

// readPayload checks the size first, because the file's author can give any size a valid checksum.
func (r *frameReader) readPayload() ([]byte, error) {
	if size, err := r.input.Peek(4); err == nil && binary.LittleEndian.Uint32(size) > maxFrameSizeBytes {
		return nil, fmt.Errorf("%w: its size exceeds the maximum of %d bytes", durablefile.ErrCorrupt, maxFrameSizeBytes)
	}
	return durablefile.ReadFrame(r.input, nil)
}
