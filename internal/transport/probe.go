package transport

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

const (
	probeMessageType  protocol.MessageType = 0
	maxProbeSizeBytes                      = 48
	maxTimestampNs                         = 1 << 62 // Leaves room for arithmetic without overflow.
	// maxRoundTripTime is the longest round trip of a supported network.
	maxRoundTripTime = 2 * time.Second
)

// probe is both ping and pong, as in the symmetric mode of NTP: it echoes the latest probe received,
// with the time for which that was held. So no probe needs a prompt reply, and most accompany data.
type probe struct {
	expectsReply bool
	sentAt       time.Duration // The sender's uptime.
	unixTimeNs   int64         // The sender's reported time.
	echoedSentAt time.Duration // Zero if no probe has been received.
	holdTime     time.Duration
}

func (p probe) appendFrame(buffer []byte) []byte {
	payload := codec.AppendBool(make([]byte, 0, maxProbeSizeBytes), p.expectsReply)
	for _, value := range [...]int64{int64(p.sentAt), p.unixTimeNs, int64(p.echoedSentAt), int64(p.holdTime)} {
		payload = codec.AppendUint(payload, uint64(min(max(value, 0), maxTimestampNs)))
	}
	return append(appendFrameHeader(buffer, probeMessageType, uint32(len(payload))), payload...)
}

func decodeProbe(payload []byte) (probe, error) {
	return codec.Decode(payload, func(reader *codec.Reader) probe {
		return probe{
			expectsReply: reader.ReadBool("reply flag"),
			sentAt:       time.Duration(reader.ReadBounded("send time", maxTimestampNs)),
			unixTimeNs:   int64(reader.ReadBounded("wall clock", maxTimestampNs)),
			echoedSentAt: time.Duration(reader.ReadBounded("echoed send time", maxTimestampNs)),
			holdTime:     time.Duration(reader.ReadBounded("hold time", maxTimestampNs)),
		}
	})
}

func (c *connection) buildProbeLocked(now time.Duration, expectsReply bool) probe {
	return probe{
		expectsReply: expectsReply, sentAt: now, unixTimeNs: c.peer.transport.config.Clock.GetReportedTime().UnixNano(),
		echoedSentAt: c.receivedProbe.sentAt, holdTime: now - c.probeReceivedAt,
	}
}

func (c *connection) readProbe(sizeBytes uint32) error {
	if sizeBytes > maxProbeSizeBytes {
		return c.rejectMessage(probeMessageType, fmt.Errorf("size %d exceeds the maximum %d", sizeBytes, maxProbeSizeBytes))
	}
	payload := make([]byte, sizeBytes)
	if _, err := io.ReadFull(c.session, payload); err != nil {
		return err
	}
	received, err := decodeProbe(payload)
	if err != nil {
		return c.rejectMessage(probeMessageType, err)
	}
	// In this order, a pause between the two readings adds to the round trip, and so to the sample's error bound.
	p, unixTimeNs, now := c.peer, c.peer.transport.config.Clock.GetReferenceTime().UnixNano(), c.peer.transport.getUptime()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.receivedProbe, c.probeReceivedAt = received, now
	if received.expectsReply {
		c.owesReply.Store(true)
	}
	if roundTrip := now - received.echoedSentAt - received.holdTime; received.echoedSentAt != 0 {
		// Clock drift during the hold time can make a very short round trip negative.
		roundTrip = max(roundTrip, 0)
		p.samples.addSample(sample{roundTrip: roundTrip, clockOffset: time.Duration(received.unixTimeNs-unixTimeNs) + roundTrip/2, hasClockOffset: true})
	}
	p.updateLivenessLocked(now)
	return nil
}

type sample struct {
	roundTrip      time.Duration
	clockOffset    time.Duration // The peer's reported time minus the reference time.
	hasClockOffset bool
}

// sampleFilter selects the sample with the shortest round trip among the latest few. Queueing only
// adds delay, so that sample has the least error, in its clock offset too.
type sampleFilter struct {
	sample    // The selected values.
	window    [6]sample
	nextIndex int
}

func (f *sampleFilter) addSample(latest sample) {
	if latest.roundTrip > maxRoundTripTime {
		// The probe waited in a socket or the peer lies, so it measures no clock and must not set a longer timeout.
		latest = sample{roundTrip: maxRoundTripTime}
	}
	latest.roundTrip = max(latest.roundTrip, time.Microsecond) // Zero marks an unused entry.
	f.window[f.nextIndex], f.nextIndex = latest, (f.nextIndex+1)%len(f.window)
	f.sample = latest
	for _, candidate := range f.window {
		isMoreComplete := candidate.hasClockOffset && !f.hasClockOffset
		isShorter := candidate.hasClockOffset == f.hasClockOffset && candidate.roundTrip != 0 && candidate.roundTrip < f.roundTrip
		if isMoreComplete || isShorter {
			f.sample = candidate
		}
	}
	if latest.hasClockOffset { // Its error is at most half its round trip, so a larger difference is a change of the peer's clock.
		maxError := latest.roundTrip / 2
		f.clockOffset = max(latest.clockOffset-maxError, min(f.clockOffset, latest.clockOffset+maxError))
	}
}

// computeJitter returns the difference between the second longest and the shortest round trip. The longest may be that of
// a retransmitted probe, which says nothing about the messages that parity protects.
func (f *sampleFilter) computeJitter() time.Duration {
	window := f.window
	slices.SortFunc(window[:], func(a, b sample) int { return cmp.Compare(b.roundTrip, a.roundTrip) })
	return max(0, window[1].roundTrip-f.roundTrip)
}
