package datagram

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// A packet is a session ID (8 bytes), a packet number (8), one encrypted frame and a tag. A frame starts with its type (1)
// and the distance from the packet's number back to the oldest one that the sender needs acknowledged (2). Integers are big-endian.
const (
	packetHeaderSizeBytes = 16
	frameHeaderSizeBytes  = 3
	tagSizeBytes          = 16
	packetOverheadBytes   = packetHeaderSizeBytes + frameHeaderSizeBytes + tagSizeBytes
	symbolHeaderSizeBytes = 16
	// With maxSymbolSizeBytes, a full packet fits an MTU of 1,280 under IPv4 and IPv6.
	maxSymbolSizeBytes  = 1152
	fullPacketSizeBytes = packetOverheadBytes + symbolHeaderSizeBytes + maxSymbolSizeBytes
	// networkOverheadBytes are the IPv4 and UDP headers, which the rate controllers count too.
	networkOverheadBytes = 28

	ackHeaderSizeBytes = 18
	timingSizeBytes    = 6
	maxTimingCount     = 16
	// maxSequenceNumber bounds packet numbers, message IDs and timestamps in µs, so that arithmetic on them cannot overflow.
	maxSequenceNumber = 1 << 51
)

type frameType byte

const (
	symbolFrame  frameType = iota // A symbolHeader and the symbol.
	ackFrame                      // An ack.
	pingFrame                     // Padding. It only elicits an acknowledgment.
	paddingFrame                  // Padding that elicits none.
)

// frame is a parsed frame. Its slices refer to the packet.
type frame struct {
	frameType   frameType
	ackDistance uint16
	header      symbolHeader
	symbol      []byte
	ack         ack
}

type symbolHeader struct {
	messageID        uint64
	messageSizeBytes uint32
	groupIndex       uint16
	symbolIndex      uint8
	class            Class
}

func (h symbolHeader) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, h.messageID), h.messageSizeBytes)
	return append(binary.BigEndian.AppendUint16(buffer, h.groupIndex), h.symbolIndex, byte(h.class))
}

// ack is encoded as largestNumber (8), sentAt in µs (8), isBacklogged (1), the number of timings (1), timings and bitmap.
type ack struct {
	largestNumber uint64
	sentAt        time.Duration // On the clock of the acknowledgment's sender.
	// isBacklogged asks for a pause, because the handler has not taken the completed messages.
	isBacklogged bool
	// timings has, for some packets, the distance back from largestNumber (2) and the µs from their arrival until sentAt (4).
	timings []byte
	// bitmap has 64-bit words, from the one with largestNumber backward. Bit n%64 of a word stands for packet n.
	bitmap []byte
}

func (a *ack) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, a.largestNumber), uint64(a.sentAt.Microseconds()))
	flags := byte(0)
	if a.isBacklogged {
		flags = 1
	}
	return append(append(append(buffer, flags, byte(len(a.timings)/timingSizeBytes)), a.timings...), a.bitmap...)
}

func appendTiming(buffer []byte, distance uint16, holdTime time.Duration) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(buffer, distance), uint32(min(holdTime, time.Hour).Microseconds()))
}

func parseTiming(timing []byte) (distance uint64, holdTime time.Duration) {
	return uint64(binary.BigEndian.Uint16(timing)), time.Duration(binary.BigEndian.Uint32(timing[2:])) * time.Microsecond
}

func (a *ack) containsNumber(number uint64) bool {
	offset := 8 * (a.largestNumber/64 - number/64)
	return number <= a.largestNumber && offset < uint64(len(a.bitmap)) && binary.BigEndian.Uint64(a.bitmap[offset:])>>(number%64)&1 != 0
}

// parseFrame validates everything in plaintext that does not depend on the session's state.
func parseFrame(plaintext []byte) (parsed frame, err error) {
	if len(plaintext) < frameHeaderSizeBytes {
		return parsed, fmt.Errorf("the frame has %d bytes, expected at least %d", len(plaintext), frameHeaderSizeBytes)
	}
	parsed.frameType, parsed.ackDistance = frameType(plaintext[0]), binary.BigEndian.Uint16(plaintext[1:])
	switch body := plaintext[frameHeaderSizeBytes:]; parsed.frameType {
	case symbolFrame:
		parsed.header, parsed.symbol, err = parseSymbol(body)
	case ackFrame:
		parsed.ack, err = parseAck(body)
	case pingFrame, paddingFrame:
	default:
		err = fmt.Errorf("frame type %d is unknown", parsed.frameType)
	}
	return parsed, err
}

func parseSymbol(body []byte) (header symbolHeader, symbol []byte, err error) {
	if len(body) <= symbolHeaderSizeBytes {
		return header, nil, fmt.Errorf("the symbol frame has %d bytes, expected more than %d", len(body), symbolHeaderSizeBytes)
	}
	header = symbolHeader{
		messageID: binary.BigEndian.Uint64(body), messageSizeBytes: binary.BigEndian.Uint32(body[8:]),
		groupIndex: binary.BigEndian.Uint16(body[12:]), symbolIndex: body[14], class: Class(body[15]),
	}
	symbol = body[symbolHeaderSizeBytes:]
	if header.messageSizeBytes == 0 || header.messageSizeBytes > MaxMessageSizeBytes {
		return header, nil, fmt.Errorf("message size %d is outside the range 1 to %d", header.messageSizeBytes, MaxMessageSizeBytes)
	}
	shape := computeLayout(int(header.messageSizeBytes))
	if len(symbol) != shape.symbolSizeBytes {
		return header, nil, fmt.Errorf("the symbol has %d bytes, expected %d", len(symbol), shape.symbolSizeBytes)
	}
	if header.messageID > maxSequenceNumber || header.class >= classCount ||
		int(header.groupIndex) >= shape.groupCount || int(header.symbolIndex) >= shape.dataCount+maxParityCount {
		return header, nil, fmt.Errorf("symbol header %+v is out of range", header)
	}
	return header, symbol, nil
}

func parseAck(body []byte) (ack, error) {
	if len(body) < ackHeaderSizeBytes {
		return ack{}, fmt.Errorf("the acknowledgment has %d bytes, expected at least %d", len(body), ackHeaderSizeBytes)
	}
	largestNumber, sentAtUs, flags, timingCount := binary.BigEndian.Uint64(body), binary.BigEndian.Uint64(body[8:]), body[16], int(body[17])
	bitmapOffset := ackHeaderSizeBytes + timingCount*timingSizeBytes
	if max(largestNumber, sentAtUs) > maxSequenceNumber || flags > 1 || timingCount > maxTimingCount {
		return ack{}, errors.New("the acknowledgment's header is out of range")
	}
	if len(body) <= bitmapOffset || (len(body)-bitmapOffset)%8 != 0 {
		return ack{}, fmt.Errorf("an acknowledgment of %d bytes with %d timings has no valid bitmap", len(body), timingCount)
	}
	return ack{
		largestNumber: largestNumber, sentAt: time.Duration(sentAtUs) * time.Microsecond, isBacklogged: flags == 1,
		timings: body[ackHeaderSizeBytes:bitmapOffset], bitmap: body[bitmapOffset:],
	}, nil
}
