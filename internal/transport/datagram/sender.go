package datagram

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/transport/ratecontrol"
)

// The errors of Session.SendMessage.
var (
	ErrInactive  = errors.New("the datagram session is not active")
	ErrQueueFull = errors.New("the datagram session's queue is full")
)

const (
	// maxUrgentDataCount symbols cover a certificate. A larger control message waits as a bulk message does.
	maxUrgentDataCount = 8
	// The advances are how far urgent packets may be ahead of the rate and the window of their path, and of the aggregate rate.
	urgentPathAdvanceBytes      = 32 << 10
	urgentAggregateAdvanceBytes = 128 << 10
	// burstLossMemory is how long messages of one group are repeated after engine.recordBurstLoss.
	burstLossMemory = 30 * time.Second
	// repeatGranularity lets one system call carry the repeats of many messages.
	repeatGranularity = 5 * time.Millisecond
	// A session that will continue within maxPacingWait is not woken earlier.
	maxPacingWait = 4 * time.Millisecond
)

// The send queues, in descending priority. A repeat is a second copy of a small message, a quarter of a round trip
// after the first, because an outage drops the parity together with the data.
const (
	urgentQueue = iota
	urgentRepeatQueue
	retransmissionQueue
	bulkQueue
	repeatQueue
	queueCount
)

// sender holds a session's outgoing messages.
type sender struct {
	queues [queueCount][]symbolRange
	// messages starts with the oldest unacknowledged message, and has all later ones.
	messages     []*outgoingMessage
	messageCount uint64
	// queuedBytes are the payloads of the unacknowledged messages.
	queuedBytes      int
	carriesBulkUntil time.Duration
	isPeerBacklogged bool
	// burstLossUntil is set when the path has lost burstLossCount packets in a row without congestion.
	burstLossUntil time.Duration
}

type outgoingMessage struct {
	*Message           // Nil once the message is acknowledged or dropped.
	id                 uint64
	paritySymbols      []byte
	parityCount        int
	groups             []outgoingGroup
	incompleteCount    int // The groups that the receiver cannot decode yet.
	retransmittedCount int
	rank               time.Duration // The dueAt of Session.SendMessage.
	queuedAt           time.Duration
}

// symbolRange is a part of a message's symbols. Position p is symbol p/groupCount of group p%groupCount, so that
// consecutive losses spread over all groups.
type symbolRange struct {
	message       *outgoingMessage
	position, end int
	dueAt         time.Duration
	kind          packetKind
}

func (m *Message) isUrgent() bool {
	return m.class == ClassControl && m.groupCount*m.dataCount <= maxUrgentDataCount
}

// prepareMessage needs no lock.
func (s *Session) prepareMessage(message *Message) *outgoingMessage {
	parityCount := message.computeParityCount(math.Float64frombits(s.lossRatioBits.Load()))
	return &outgoingMessage{
		Message: message, paritySymbols: message.encodeParity(parityCount), parityCount: parityCount,
		groups: make([]outgoingGroup, message.groupCount), incompleteCount: message.groupCount,
	}
}

func (s *Session) hasQueueCapacity(message *Message) bool {
	if message.isUrgent() {
		return len(s.messages) < maxOpenMessageCount
	}
	maxQueuedBytes := maxSessionQueuedBytes
	if message.class == ClassHistory {
		maxQueuedBytes /= 2
	}
	return len(s.messages) < maxOpenMessageCount-urgentReserveCount && s.queuedBytes+len(message.payload) <= maxQueuedBytes &&
		(s.queuedBytes < reservedQueuedBytes || s.engine.queuedBytes+len(message.payload) <= maxTotalQueuedBytes)
}

func (s *Session) queueMessage(message *outgoingMessage, now time.Duration) error {
	if s.GetState() != StateActive {
		return ErrInactive
	}
	if !s.hasQueueCapacity(message.Message) {
		return ErrQueueFull
	}
	s.messageCount++
	message.id, message.queuedAt, s.messages = s.messageCount, now, append(s.messages, message)
	s.queuedBytes += len(message.payload)
	s.engine.queuedBytes += len(message.payload)
	queueIndex := bulkQueue
	if message.isUrgent() {
		queueIndex = urgentQueue
	} else if message.dataCount > maxUrgentDataCount {
		s.carriesBulkUntil = now + bulkMemory
	}
	s.queueRange(queueIndex, symbolRange{message: message, end: (message.dataCount + message.parityCount) * message.groupCount})
	s.scheduleQueues(now)
	return nil
}

func (s *Session) queueRange(queueIndex int, symbols symbolRange) {
	for position := symbols.position; position < symbols.end; position++ {
		symbols.message.groups[position%symbols.message.groupCount].pendingCount++
	}
	queue := s.queues[queueIndex]
	index := len(queue)
	if queueIndex == bulkQueue {
		index = sort.Search(len(queue), func(index int) bool { return queue[index].message.rank > symbols.message.rank })
	}
	s.queues[queueIndex] = slices.Insert(queue, index, symbols)
}

// getRank returns the rank of the next message that is not urgent.
func (s *Session) getRank(now time.Duration) time.Duration {
	for _, queue := range s.queues[retransmissionQueue:repeatQueue] {
		if len(queue) > 0 {
			return queue[0].message.rank
		}
	}
	return now + messageTimeout // A repeat follows all other messages.
}

// queueRepeat follows the first transmission of message. A message of one packet is repeated if the link has
// spare capacity or outages have occurred, and one of one group if both hold.
func (s *Session) queueRepeat(message *outgoingMessage, now time.Duration) {
	hasCapacity, hasOutages := !s.isLinkFull(now), now < max(s.burstLossUntil, s.engine.burstLossUntil)
	isRepeated := hasCapacity || hasOutages
	if message.dataCount > 1 {
		isRepeated = hasCapacity && hasOutages && message.groupCount == 1
	}
	if !isRepeated {
		return
	}
	dueAt := (now + s.roundTripFilter.GetMinimum()/4).Truncate(repeatGranularity) + repeatGranularity
	queueIndex := repeatQueue
	if message.isUrgent() {
		queueIndex = urgentRepeatQueue
	}
	// A repeat is not pending: it has the lowest priority, so a retransmission must not wait for it.
	repeat := symbolRange{message: message, end: message.dataCount, dueAt: dueAt, kind: repeatedPacket}
	s.queues[queueIndex] = append(s.queues[queueIndex], repeat)
}

// writeSymbols serves one turn of the queues from firstQueue to before endQueue, and returns when they can continue.
func (s *Session) writeSymbols(batch *sendBatch, now time.Duration, firstQueue, endQueue int) (dueAt time.Duration) {
	dueAt, packetCount := unscheduled, 0
	for queueIndex := firstQueue; queueIndex < endQueue; queueIndex++ {
		for queue := &s.queues[queueIndex]; len(*queue) > 0; {
			symbols := &(*queue)[0]
			message := symbols.message
			if message.Message == nil || symbols.position == symbols.end {
				if message.Message != nil && symbols.kind == dataPacket {
					s.queueRepeat(message, now)
				}
				(*queue)[0], *queue = symbolRange{}, (*queue)[1:]
				continue
			}
			if message.groups[symbols.position%message.groupCount].acknowledged.countSymbols() >= message.dataCount {
				symbols.position++
				continue
			}
			if symbols.dueAt > now {
				dueAt = min(dueAt, symbols.dueAt)
				break
			}
			if sendAt := s.getSendTime(now, queueIndex < retransmissionQueue); sendAt > now || packetCount == s.engine.turnPacketCount {
				return min(dueAt, sendAt)
			}
			packetCount++
			symbols.position++
			s.writeSymbol(batch, now, message, symbols.position-1, symbols.kind)
		}
	}
	return dueAt
}

// getSendTime returns unscheduled if only an acknowledgment can allow the next packet.
func (s *Session) getSendTime(now time.Duration, isUrgent bool) time.Duration {
	pathAdvanceBytes, aggregateAdvanceBytes := 0, 0
	if isUrgent {
		pathAdvanceBytes, aggregateAdvanceBytes = urgentPathAdvanceBytes, urgentAggregateAdvanceBytes
	}
	isWindowFull := s.inFlightBytes >= s.GetWindowBytes()+pathAdvanceBytes || s.getAckDistance() >= maxInFlightDistance
	if isWindowFull || (s.isPeerBacklogged && !isUrgent) {
		return unscheduled
	}
	if sendAt := s.controller.GetSendTime(now, pathAdvanceBytes); sendAt > now {
		return sendAt
	}
	e := s.engine
	sendAt := e.aggregate.GetSendTime(now, aggregateAdvanceBytes)
	if sendAt > now && !isUrgent { // A wait before the busy time was for the session's own path.
		e.lateUntil = max(e.lateUntil, now+min(now-s.getRank(now), e.aggregate.GetBusyTime(now)))
	}
	return sendAt
}

func (s *Session) writeSymbol(batch *sendBatch, now time.Duration, message *outgoingMessage, position int, kind packetKind) {
	groupIndex, symbolIndex := position%message.groupCount, position/message.groupCount
	symbol := message.getSymbol(message.paritySymbols, groupIndex, symbolIndex)
	if kind == dataPacket && symbolIndex >= message.dataCount {
		kind = parityPacket
	}
	header := symbolHeader{message.id, uint32(len(message.payload)), uint16(groupIndex), uint8(symbolIndex), min(message.class, ClassBulk)}
	s.writePacket(batch, now, append(header.appendTo(s.startFrame(symbolFrame)), symbol...),
		&sentPacket{message: message, groupIndex: header.groupIndex, symbolIndex: header.symbolIndex, kind: kind})
}

// writePing adds the packet to aggregateSample, unless that is nil.
func (s *Session) writePing(batch *sendBatch, now time.Duration, paddingBytes int, aggregateSample *ratecontrol.Sample) {
	plaintext := append(s.startFrame(pingFrame), make([]byte, paddingBytes)...)
	s.writePacket(batch, now, plaintext, &sentPacket{kind: controlPacket, aggregateSample: aggregateSample})
}

func (s *Session) startFrame(frameType frameType) []byte {
	s.skipNumberIfDue()
	return binary.BigEndian.AppendUint16(append(s.engine.plaintext[:0], byte(frameType)), uint16(min(s.getAckDistance(), windowSize)))
}

// writePacket is the only user of packet numbers as nonces. packet is nil for a frame that elicits no acknowledgment.
func (s *Session) writePacket(batch *sendBatch, now time.Duration, plaintext []byte, packet *sentPacket) {
	number, previousSizeBytes := s.nextNumber, len(batch.buffer)
	s.nextNumber++
	s.engine.plaintext = plaintext
	var err error
	batch.buffer, err = s.sendKeys.sealPacket(batch.buffer, number, plaintext)
	sizeBytes, kind := len(batch.buffer)-previousSizeBytes, controlPacket
	if packet != nil {
		packet.number, packet.sentAt, packet.sizeBytes, kind = number, now, sizeBytes+networkOverheadBytes, packet.kind
		s.trackPacket(packet)
	}
	if err != nil {
		s.abortSession(err)
		return
	}
	batch.addPacket(s.config.Address, sizeBytes)
	s.engine.metrics.sentBytes[kind].Add(float64(sizeBytes))
	s.engine.metrics.totalSentBytes.Add(float64(sizeBytes))
	s.engine.metrics.sentPackets.Inc()
	s.engine.unchargedBytes += sizeBytes + networkOverheadBytes
}

func (s *Session) releaseMessage(message *outgoingMessage) {
	s.queuedBytes -= len(message.payload)
	s.engine.queuedBytes -= len(message.payload)
	*message = outgoingMessage{rank: message.rank}
	for len(s.messages) > 0 && s.messages[0].Message == nil {
		s.messages[0], s.messages = nil, s.messages[1:]
	}
	for index := range s.queues { // writeSymbols does not reach a queue while those above it are busy.
		for queue := &s.queues[index]; len(*queue) > 0 && (*queue)[0].message.Message == nil; {
			(*queue)[0], *queue = symbolRange{}, (*queue)[1:]
		}
	}
}

// dropStaleMessages returns when it must run again.
func (s *Session) dropStaleMessages(now time.Duration) time.Duration {
	for len(s.messages) > 0 {
		if expiresAt := s.messages[0].queuedAt + messageTimeout; now < expiresAt {
			return expiresAt
		}
		s.releaseMessage(s.messages[0])
		s.engine.metrics.staleMessages.Inc()
	}
	return unscheduled
}

// stopSending enters state, and passes the unacknowledged messages to SessionConfig.HandleFallback.
func (s *Session) stopSending(state State) {
	s.state.Store(uint32(state))
	var unacknowledged []*Message
	for len(s.messages) > 0 {
		unacknowledged = append(unacknowledged, s.messages[0].Message)
		s.releaseMessage(s.messages[0])
	}
	s.queues, s.isPeerBacklogged, s.hasExcessiveLoss, s.failingSizeBytes = [queueCount][]symbolRange{}, false, false, 0
	s.discardPackets(unscheduled)
	if len(unacknowledged) > 0 {
		s.engine.tasks = append(s.engine.tasks, func() {
			for _, message := range unacknowledged {
				s.config.HandleFallback(message.class, message.payload)
			}
		})
	}
}
