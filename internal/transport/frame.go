package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A frame is the message type, the payload size as a big-endian uint32, then the payload.
const frameHeaderSizeBytes = 5

// encodingBufferPool spares the encoding of a large message the garbage of repeated growth.
var encodingBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func encodeFrame(message protocol.Message) []byte {
	buffer := encodingBufferPool.Get().(*[]byte)
	defer encodingBufferPool.Put(buffer)
	*buffer = message.AppendTo(appendFrameHeader((*buffer)[:0], message.GetType(), 0))
	binary.BigEndian.PutUint32((*buffer)[1:], uint32(len(*buffer)-frameHeaderSizeBytes))
	return bytes.Clone(*buffer)
}

func appendFrameHeader(buffer []byte, messageType protocol.MessageType, sizeBytes uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(messageType)), sizeBytes)
}

func decodeFrameHeader(header [frameHeaderSizeBytes]byte) (protocol.MessageType, uint32) {
	return protocol.MessageType(header[0]), binary.BigEndian.Uint32(header[1:])
}

const (
	// initialPayloadBytes is allocated on the strength of a frame header alone. It covers a shard.
	initialPayloadBytes = 256 << 10
	payloadGrowthFactor = 4
)

// receiveBudget bounds the memory of the frames that have outgrown initialPayloadBytes and are
// incomplete. It evicts the oldest, because an honest peer completes its frames promptly.
type receiveBudget struct {
	limitBytes int

	mutex        sync.Mutex
	reservations []*reservation // Oldest first.
	sizeBytes    int
}

type reservation struct {
	source    io.Closer
	sizeBytes int
}

// readPayload reads sizeBytes into a buffer that grows as they arrive. Eviction closes source.
func (b *receiveBudget) readPayload(reader io.Reader, sizeBytes int, source io.Closer) ([]byte, error) {
	payload := make([]byte, selectBufferSize(sizeBytes, initialPayloadBytes))
	if _, err := io.ReadFull(reader, payload); err != nil || len(payload) == sizeBytes {
		return payload, err
	}
	own := &reservation{source: source}
	defer b.resizeReservation(own, 0)
	for len(payload) < sizeBytes {
		grownSizeBytes := selectBufferSize(sizeBytes, payloadGrowthFactor*len(payload))
		for _, evicted := range b.resizeReservation(own, grownSizeBytes) {
			evicted.Close()
		}
		grown := make([]byte, grownSizeBytes)
		offset := copy(grown, payload)
		payload = grown
		if _, err := io.ReadFull(reader, payload[offset:]); err != nil {
			return nil, err
		}
	}
	return payload, nil
}

// selectBufferSize divides sizeBytes by payloadGrowthFactor until it is at most maxSizeBytes. The
// discarded buffers of a payload thus add up to a third of its size.
func selectBufferSize(sizeBytes, maxSizeBytes int) int {
	for sizeBytes > maxSizeBytes {
		sizeBytes = (sizeBytes + payloadGrowthFactor - 1) / payloadGrowthFactor
	}
	return sizeBytes
}

// resizeReservation sets the size of own, zero releasing it, and returns the sources that must be closed.
func (b *receiveBudget) resizeReservation(own *reservation, sizeBytes int) (evicted []io.Closer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if own.sizeBytes == 0 {
		b.reservations = append(b.reservations, own)
	}
	b.sizeBytes, own.sizeBytes = b.sizeBytes+sizeBytes-own.sizeBytes, sizeBytes
	for index := 0; b.sizeBytes > b.limitBytes; index++ {
		oldest := b.reservations[index]
		evicted = append(evicted, oldest.source)
		b.sizeBytes, oldest.sizeBytes = b.sizeBytes-oldest.sizeBytes, 0
	}
	b.reservations = slices.DeleteFunc(b.reservations, func(r *reservation) bool { return r.sizeBytes == 0 })
	return evicted
}
