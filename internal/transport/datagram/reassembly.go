package datagram

import (
	"bytes"
	"container/list"
	"fmt"
	"sync"
	"time"
)

// assembler collects the symbols of a session's incoming messages. Its memory grows only with the symbols that
// arrive, and not with the size that a header claims.
type assembler struct {
	incomplete      map[uint64]*reassembly // By message ID.
	incompleteBytes int
	endedMessages   replayWindow
	backlogs        [classCount]backlog
}

// backlog holds the complete messages of one class until its handler takes them.
type backlog struct {
	messages     []*reassembly
	sizeBytes    int
	isDelivering bool
}

type reassembly struct {
	session *Session
	header  symbolHeader // That of the first symbol that arrived.
	// A message of one symbol has payload, and any other has groups.
	payload       []byte
	groups        map[uint16]*incomingGroup
	completeCount int
	chargedBytes  int
	startedAt     time.Duration
	element       *list.Element // In engine.reassemblies.
}

type incomingGroup struct {
	symbols []receivedSymbol
	indexes symbolSet
}

var symbolPool = sync.Pool{New: func() any { return new([maxSymbolSizeBytes]byte) }}

func (a *assembler) isBacklogged() bool {
	return max(a.backlogs[ClassControl].sizeBytes, a.backlogs[ClassBulk].sizeBytes) >= backlogThresholdBytes
}

func (s *Session) hasMemoryFor(header symbolHeader) bool {
	return s.backlogs[header.class].sizeBytes < maxBacklogBytes && (header.messageSizeBytes <= maxSymbolSizeBytes || s.hasReassemblyMemory())
}

func (s *Session) hasReassemblyMemory() bool {
	const maxChargeBytes = messageOverheadBytes + maxSymbolSizeBytes + symbolOverheadBytes
	e := s.engine
	if e.reassemblyBytes < e.maxReassemblyBytes/2 {
		return s.incompleteBytes < maxSessionReassemblyBytes
	}
	return s.incompleteBytes < e.maxReassemblyBytes/2/len(e.sessions) && e.reassemblyBytes+maxChargeBytes <= e.maxReassemblyBytes
}

// addSymbol takes a result of parseSymbol.
func (s *Session) addSymbol(header symbolHeader, symbol []byte, now time.Duration) error {
	message := s.incomplete[header.messageID]
	switch {
	case message != nil:
		if header.messageSizeBytes != message.header.messageSizeBytes || header.class != message.header.class {
			return fmt.Errorf("symbol header %+v contradicts %+v", header, message.header)
		}
	case s.endedMessages.containsNumber(header.messageID):
		return nil
	case header.messageSizeBytes <= maxSymbolSizeBytes:
		s.endedMessages.addNumber(header.messageID)
		s.queueDelivery(&reassembly{header: header, payload: bytes.Clone(symbol), chargedBytes: len(symbol) + messageOverheadBytes})
		return nil
	default:
		message = &reassembly{session: s, header: header, groups: map[uint16]*incomingGroup{}, startedAt: now}
		s.incomplete[header.messageID], message.element = message, s.engine.reassemblies.PushBack(message)
		s.chargeReassembly(message, messageOverheadBytes)
	}
	shape, group := computeLayout(int(header.messageSizeBytes)), message.groups[header.groupIndex]
	if group == nil {
		group = &incomingGroup{}
		message.groups[header.groupIndex] = group
	}
	if len(group.symbols) == shape.dataCount || group.indexes.containsSymbol(header.symbolIndex) {
		return nil
	}
	data := symbolPool.Get().(*[maxSymbolSizeBytes]byte)
	copy(data[:], symbol)
	group.symbols = append(group.symbols, receivedSymbol{data, header.symbolIndex})
	group.indexes.addSymbol(header.symbolIndex)
	s.chargeReassembly(message, maxSymbolSizeBytes+symbolOverheadBytes)
	if len(group.symbols) == shape.dataCount {
		if message.completeCount++; message.completeCount == shape.groupCount {
			s.endReassembly(message)
			s.queueDelivery(message)
		}
	}
	return nil
}

func (s *Session) chargeReassembly(message *reassembly, sizeBytes int) {
	message.chargedBytes += sizeBytes
	s.incompleteBytes += sizeBytes
	s.engine.reassemblyBytes += sizeBytes
}

func (s *Session) endReassembly(message *reassembly) {
	delete(s.incomplete, message.header.messageID)
	s.endedMessages.addNumber(message.header.messageID)
	s.incompleteBytes -= message.chargedBytes
	s.engine.reassemblyBytes -= message.chargedBytes
	s.engine.reassemblies.Remove(message.element)
}

func (s *Session) dropReassembly(message *reassembly) {
	s.endReassembly(message)
	message.releaseSymbols()
	s.engine.metrics.incompleteMessages.Inc()
}

// dropReassemblies drops the messages that their senders have given up.
func (e *engine) dropReassemblies(now time.Duration) {
	for e.reassemblies.Len() > 0 {
		oldest := e.reassemblies.Front().Value.(*reassembly)
		if now-oldest.startedAt <= messageTimeout+maxRoundTrip {
			return
		}
		oldest.session.dropReassembly(oldest)
	}
}

func (s *Session) queueDelivery(message *reassembly) {
	class := message.header.class
	queue := &s.backlogs[class]
	queue.messages, queue.sizeBytes = append(queue.messages, message), queue.sizeBytes+message.chargedBytes
	if !queue.isDelivering {
		queue.isDelivering = true
		s.engine.tasks = append(s.engine.tasks, func() { s.deliverMessages(class) })
	}
}

// takeDelivery returns nil, and ends the delivery, if the backlog of class is empty. It still
// returns messages after Close, because the peer has their acknowledgments and will not send them again.
func (s *Session) takeDelivery(class Class) *reassembly {
	queue := &s.backlogs[class]
	if len(queue.messages) == 0 {
		queue.isDelivering = false
		return nil
	}
	message := queue.messages[0]
	queue.messages[0], queue.messages, queue.sizeBytes = nil, queue.messages[1:], queue.sizeBytes-message.chargedBytes
	return message
}

// decodePayload needs no lock, because only the caller of takeDelivery refers to r.
func (r *reassembly) decodePayload() []byte {
	if r.payload != nil {
		return r.payload
	}
	shape := computeLayout(int(r.header.messageSizeBytes))
	groupSizeBytes := shape.dataCount * shape.symbolSizeBytes
	payload := make([]byte, shape.groupCount*groupSizeBytes)
	for groupIndex, group := range r.groups {
		decodeGroup(payload[int(groupIndex)*groupSizeBytes:][:groupSizeBytes], group.symbols)
	}
	r.releaseSymbols()
	return payload[:r.header.messageSizeBytes:r.header.messageSizeBytes]
}

func (r *reassembly) releaseSymbols() {
	for _, group := range r.groups {
		for _, symbol := range group.symbols {
			symbolPool.Put(symbol.data)
		}
	}
	r.groups = nil
}
