package datagram

import (
	"encoding/binary"
	"time"
)

const (
	// Acknowledgments leave at multiples of maxAckDelay, so that one system call carries those of all sessions.
	maxAckDelay = 25 * time.Millisecond
	// minTimingInterval separates the arrivals of symbols that an acknowledgment reports. It reports that of every ping.
	minTimingInterval = 2 * time.Millisecond
)

// receiver acknowledges a session's incoming packets.
type receiver struct {
	// acceptedPackets are authenticatedPackets without those that a memory limit refused.
	authenticatedPackets, acceptedPackets replayWindow
	// peerAckDistance is the frame.ackDistance of the largest accepted packet.
	peerAckDistance uint64
	ackDueAt        time.Duration
	arrivals        []arrival // Since the last acknowledgment.

	packetAllowance    float64
	allowanceUpdatedAt time.Duration
}

type arrival struct {
	number     uint64
	receivedAt time.Duration
}

func (r *receiver) hasPacketAllowance(now time.Duration) bool {
	r.packetAllowance = min(r.packetAllowance+maxPacketsPerSecond*(now-r.allowanceUpdatedAt).Seconds(), maxPacketBurstCount)
	r.allowanceUpdatedAt = now
	return r.packetAllowance >= 1
}

func (s *Session) recordArrival(number uint64, received *frame, receivedAt, now time.Duration) {
	if s.acceptedPackets.addNumber(number); number == s.acceptedPackets.largestNumber {
		s.peerAckDistance = min(uint64(received.ackDistance), number)
	}
	if received.frameType == ackFrame || received.frameType == paddingFrame {
		return
	}
	count := len(s.arrivals)
	needsTiming := count == 0 || received.frameType == pingFrame || receivedAt-s.arrivals[count-1].receivedAt >= minTimingInterval
	if needsTiming && count < maxTimingCount {
		s.arrivals = append(s.arrivals, arrival{number, receivedAt})
	}
	if s.ackDueAt == unscheduled {
		s.ackDueAt = now.Truncate(maxAckDelay) + maxAckDelay
		s.scheduleControl(s.ackDueAt)
	}
}

func (s *Session) writeAck(batch *sendBatch, now time.Duration) {
	var timings [maxTimingCount * timingSizeBytes]byte
	var bitmap [8 * windowWordCount]byte
	largestNumber := s.acceptedPackets.largestNumber
	sent := ack{largestNumber: largestNumber, sentAt: now, isBacklogged: s.isBacklogged(), timings: timings[:0], bitmap: bitmap[:0]}
	for _, entry := range s.arrivals {
		if distance := largestNumber - entry.number; distance <= windowSize {
			sent.timings = appendTiming(sent.timings, uint16(distance), now-entry.receivedAt)
		}
	}
	for offset := range min(largestNumber/64-(largestNumber-s.peerAckDistance)/64+1, windowWordCount) {
		sent.bitmap = binary.BigEndian.AppendUint64(sent.bitmap, s.acceptedPackets.words[(largestNumber/64-offset)%windowWordCount])
	}
	s.arrivals, s.ackDueAt = s.arrivals[:0], unscheduled
	s.writePacket(batch, now, sent.appendTo(s.startFrame(ackFrame)), nil)
}
