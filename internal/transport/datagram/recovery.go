package datagram

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/transport/ratecontrol"
	"github.com/lindqvist-cooperative/ledger/internal/transport/uplink"
)

const (
	// A packet is lost once one that was sent reorderingWindow later has arrived. No timer declares a
	// loss, so a packet that only waits in a queue is never sent again.
	reorderingWindow = 10 * time.Millisecond
	// The window bounds the unacknowledged bytes. It starts at initialWindowBytes, and each acknowledged byte adds one,
	// up to what the path's rate sends in a round trip plus windowQueueDelay.
	initialWindowBytes = 2 << 20
	minWindowBytes     = 64 << 10
	maxWindowBytes     = 8 << 20
	windowQueueDelay   = 300 * time.Millisecond
	// maxInFlightDistance keeps the unacknowledged packets within the receiver's replayWindow, with room for pings and acknowledgments.
	maxInFlightDistance = windowSize - 512
	// On average, one in meanSkipDistance packet numbers is not used. A peer that acknowledges it hides losses.
	meanSkipDistance = 256
	// Independent loss almost never drops burstLossCount packets in a row.
	burstLossCount = 6
)

// recovery matches a session's packets with their acknowledgments.
type recovery struct {
	firstNumber, nextNumber, nextSkippedNumber uint64
	skippedNumbers                             []uint64     // The latest ones, in ascending order.
	unresolved                                 []sentPacket // In ascending order.
	inFlightBytes, acknowledgedBytes           int
	consecutiveLossCount                       int
	latestQueueDelay                           time.Duration
	lastSentAt                                 time.Duration
	latestAckSentAt                            time.Duration // On the peer's clock.
	// roundTrip follows an increase at once, and a decrease slowly.
	roundTrip                     time.Duration
	roundTripFilter, oneWayFilter ratecontrol.DelayFilter
}

type sentPacket struct {
	number                      uint64
	sentAt                      time.Duration
	sizeBytes                   int
	pathSample, aggregateSample *ratecontrol.Sample
	message                     *outgoingMessage // Nil for a ping.
	groupIndex                  uint16
	symbolIndex                 uint8
	kind                        packetKind
	// queueDelay is valid if an acknowledgment had a timing for the packet.
	queueDelay time.Duration
	hasTiming  bool
	// witness is nil unless the packet is a ping of a train.
	endsTrain bool
	witness   *trainWitness
}

type symbolSet [(maxDataCount + maxParityCount + 63) / 64]uint64

func (s *symbolSet) addSymbol(index uint8)           { s[index/64] |= 1 << (index % 64) }
func (s *symbolSet) containsSymbol(index uint8) bool { return s[index/64]>>(index%64)&1 != 0 }
func (s *symbolSet) countSymbols() int               { return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) }

type outgoingGroup struct {
	// acknowledged includes repeats. The other fields ignore them.
	acknowledged, lost           symbolSet
	deliveredCount, pendingCount int
}

func (s *Session) drawSkippedNumber() {
	s.nextSkippedNumber = s.nextNumber + 1 + s.engine.random.Uint64N(2*meanSkipDistance)
}

func (s *Session) skipNumberIfDue() {
	if s.nextNumber != s.nextSkippedNumber {
		return
	}
	s.skippedNumbers = append(s.skippedNumbers, s.nextNumber)
	for s.nextNumber-s.skippedNumbers[0] > windowSize {
		s.skippedNumbers = s.skippedNumbers[1:]
	}
	s.nextNumber++
	s.drawSkippedNumber()
}

// getAckDistance returns the distance from the next packet number back to the oldest unresolved one.
func (s *Session) getAckDistance() uint64 {
	if len(s.unresolved) == 0 {
		return 0
	}
	return s.nextNumber - s.unresolved[0].number
}

func (s *Session) trackPacket(packet *sentPacket) {
	packet.pathSample, _ = s.controller.RecordPacket(packet.sentAt, packet.sizeBytes)
	// The aggregate samples are evaluated in order, so they must not wait for the probes of a blocked path.
	if packet.aggregateSample == nil && s.GetState() == StateActive {
		var isDecisive bool
		if packet.aggregateSample, isDecisive = s.engine.aggregate.RecordPacket(packet.sentAt, packet.sizeBytes); isDecisive {
			s.engine.unreferencedSample = packet.aggregateSample
		}
	}
	s.unresolved, s.inFlightBytes, s.lastSentAt = append(s.unresolved, *packet), s.inFlightBytes+packet.sizeBytes, packet.sentAt
	s.needsTailPing = packet.message != nil && packet.message.dataCount > 1
	if packet.sizeBytes == fullPacketSizeBytes+networkOverheadBytes {
		s.lastProbeAt = packet.sentAt
	}
	s.scheduleControl(s.getPingTime())
}

func (s *Session) findPacket(number uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.unresolved, number, func(packet sentPacket, number uint64) int {
		return cmp.Compare(packet.number, number)
	})
}

func (s *Session) handleAck(received *ack, receivedAt, now time.Duration) error {
	if received.largestNumber < s.firstNumber || received.largestNumber >= s.nextNumber ||
		slices.ContainsFunc(s.skippedNumbers, received.containsNumber) {
		return fmt.Errorf("the acknowledgment up to packet %d includes a packet that was not sent", received.largestNumber)
	}
	if received.sentAt < s.latestAckSentAt {
		return nil // A later acknowledgment has overtaken it.
	}
	s.latestAckSentAt, s.isPeerBacklogged = received.sentAt, received.isBacklogged
	s.lastAckAtNs.Store(int64(now))
	for timing := range slices.Chunk(received.timings, timingSizeBytes) {
		distance, holdTime := parseTiming(timing)
		if index, isFound := s.findPacket(received.largestNumber - distance); isFound {
			s.recordTiming(&s.unresolved[index], received.sentAt-holdTime, receivedAt-holdTime, now)
		}
	}
	endIndex, _ := s.findPacket(received.largestNumber + 1)
	for endIndex > 0 && !received.containsNumber(s.unresolved[endIndex-1].number) {
		endIndex--
	}
	resolvedCount := 0
	for ; resolvedCount < endIndex; resolvedCount++ {
		packet := &s.unresolved[resolvedCount]
		isLost := !received.containsNumber(packet.number)
		if isLost && s.unresolved[endIndex-1].sentAt-packet.sentAt < reorderingWindow {
			break
		}
		s.resolvePacket(packet, isLost, now)
	}
	s.reportDeliveries(s.unresolved[:resolvedCount], received, now)
	clear(s.unresolved[:resolvedCount])
	s.unresolved = s.unresolved[resolvedCount:]
	s.controller.UpdateRate(now)
	s.engine.aggregate.UpdateRate(now)
	s.publishEstimates(now)
	s.scheduleQueues(now)
	s.scheduleControl(max(now, s.getPingTime()))
	return nil
}

// recordTiming takes the packet's arrival on the peer's clock, and when an immediate acknowledgment would have returned.
func (s *Session) recordTiming(packet *sentPacket, arrivedAt, returnedAt, now time.Duration) {
	roundTrip := min(max(returnedAt-packet.sentAt, 0), maxRoundTrip)
	s.roundTripFilter.RecordDelay(now, roundTrip)
	s.roundTrip = max(roundTrip, s.roundTrip+(roundTrip-s.roundTrip)/16)
	// The one-way delay excludes the queues of the acknowledgments' direction.
	queueDelay := min(s.oneWayFilter.RecordDelay(now, arrivedAt-packet.sentAt), now-packet.sentAt)
	packet.queueDelay, packet.hasTiming = queueDelay, true
	if packet.witness != nil {
		packet.witness.recordArrival(packet, arrivedAt)
	}
	packet.pathSample.RecordQueueDelay(queueDelay)
	if s.minQueueDelay = min(s.minQueueDelay, queueDelay); packet.aggregateSample != nil && now >= s.hidesQueueUntil {
		packet.aggregateSample.RecordQueueDelay(queueDelay)
	}
}

// reportDeliveries tells the pacer when the received ones of packets left the uplink, in one report per timing.
func (s *Session) reportDeliveries(packets []sentPacket, received *ack, now time.Duration) {
	sizeBytes := 0
	for index := range packets {
		packet := &packets[index]
		// A queue that the reference pings do not meet is the peer's own, or its invention.
		if !s.engine.aggregate.IsCongested(now) {
			s.latestQueueDelay = 0
		} else if packet.hasTiming {
			s.latestQueueDelay = packet.queueDelay
		}
		if received.containsNumber(packet.number) {
			sizeBytes += packet.sizeBytes
		}
		if sizeBytes > 0 && (index+1 == len(packets) || packets[index+1].hasTiming) {
			s.engine.pacer.RecordDelivery(s.engine.startTime.Add(now), uplink.Delivery{
				Peer: s.config.Peer, SizeBytes: sizeBytes, RoundTrip: now - packet.sentAt, MinRoundTrip: max(0, now-packet.sentAt-s.latestQueueDelay),
			})
			sizeBytes = 0
		}
	}
}

func (s *Session) isLinkFull(now time.Duration) bool {
	return s.controller.IsCongested(now) || s.engine.pacer.GetRate(s.engine.startTime.Add(now)) > 0
}

func (s *Session) publishEstimates(now time.Duration) {
	rateWindowBytes := int(s.controller.GetRate() * (s.roundTripFilter.GetMinimum() + windowQueueDelay).Seconds())
	s.windowBytes.Store(int64(max(minWindowBytes, min(initialWindowBytes+s.acknowledgedBytes, rateWindowBytes, maxWindowBytes))))
	lossRatio := s.controller.GetRandomLossRatio()
	if !s.isLinkFull(now) {
		lossRatio = max(lossRatio, minAssumedLossRatio)
	}
	s.lossRatioBits.Store(math.Float64bits(lossRatio))
}

func (s *Session) resolvePacket(packet *sentPacket, isLost bool, now time.Duration) {
	s.inFlightBytes -= packet.sizeBytes
	packet.pathSample.RecordOutcome(packet.sizeBytes, isLost)
	if packet.aggregateSample != nil {
		packet.aggregateSample.RecordOutcome(packet.sizeBytes, isLost)
	}
	if isLost {
		s.engine.metrics.lostPackets.Inc()
		if s.consecutiveLossCount++; s.consecutiveLossCount == burstLossCount && !s.controller.IsCongested(now) {
			s.engine.recordBurstLoss(s, now)
		}
	} else {
		s.consecutiveLossCount = 0
		s.acknowledgedBytes = min(s.acknowledgedBytes+packet.sizeBytes, maxWindowBytes)
	}
	s.recordPathOutcome(packet, isLost, now)
	message := packet.message
	if message == nil || message.Message == nil {
		return
	}
	group := &message.groups[packet.groupIndex]
	if group.acknowledged.countSymbols() >= message.dataCount {
		return
	}
	if packet.kind != repeatedPacket {
		if group.pendingCount--; isLost {
			group.lost.addSymbol(packet.symbolIndex)
		} else {
			group.deliveredCount++
		}
	}
	if !isLost {
		group.acknowledged.addSymbol(packet.symbolIndex)
	}
	if group.acknowledged.countSymbols() >= message.dataCount {
		if message.incompleteCount--; message.incompleteCount == 0 {
			s.releaseMessage(message)
		}
	} else if group.deliveredCount+group.pendingCount < message.dataCount {
		s.retransmitGroup(message, int(packet.groupIndex), now)
	}
}

// retransmitGroup queues all lost symbols of a group that lacks one symbol, which restores its whole parity.
func (s *Session) retransmitGroup(message *outgoingMessage, groupIndex int, now time.Duration) {
	group, queueIndex := &message.groups[groupIndex], retransmissionQueue
	if message.isUrgent() {
		queueIndex = urgentQueue
	}
	for symbolIndex := range message.dataCount + message.parityCount {
		if position := symbolIndex*message.groupCount + groupIndex; group.lost.containsSymbol(uint8(symbolIndex)) {
			s.queueRange(queueIndex, symbolRange{message: message, position: position, end: position + 1, kind: retransmittedPacket})
			message.retransmittedCount++
		}
	}
	group.lost = symbolSet{}
	symbolCount := (message.dataCount + message.parityCount) * message.groupCount
	if message.retransmittedCount > maxRetransmissionFactor*max(symbolCount, maxUrgentDataCount) {
		s.hasExcessiveLoss = true
		s.scheduleControl(now)
	}
}

// discardPackets forgets the packets that were sent before sentBefore. None of them may belong to an unreleased message.
func (s *Session) discardPackets(sentBefore time.Duration) {
	for ; len(s.unresolved) > 0 && s.unresolved[0].sentAt < sentBefore; s.unresolved = s.unresolved[1:] {
		packet := &s.unresolved[0]
		s.inFlightBytes -= packet.sizeBytes
		packet.pathSample.DiscardPacket()
		if packet.aggregateSample != nil {
			packet.aggregateSample.DiscardPacket()
		}
		*packet = sentPacket{}
	}
}
