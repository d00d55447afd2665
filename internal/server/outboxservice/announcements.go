package outboxservice

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// The messages between the nodes of one member.
const (
	TypeAnnouncements = protocol.FirstOutboxMessageType + iota
	TypeConfirmation
)

const (
	maxMessageAnnouncementCount = 1024
	// confirmationTimeout bounds how long a node that is down or cut off delays a write. It then delays none
	// until it has confirmed a message again.
	confirmationTimeout = time.Second
	// announcementInterval is the time between two messages of runAnnouncer.
	announcementInterval = 200 * time.Millisecond
	// repeatSequence is the sequence of each message of runAnnouncer.
	repeatSequence = math.MaxUint64
)

// announcementMessage has no announcements if it is the confirmation of sequence.
type announcementMessage struct {
	protocol.Unsigned
	messageType   protocol.MessageType
	sequence      uint64
	announcements []outbox.Announcement
	surpluses     []outbox.Surplus
}

func (m *announcementMessage) GetType() protocol.MessageType { return m.messageType }

func (m *announcementMessage) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendUint(buffer, m.sequence), m.announcements, appendAnnouncement)
	return codec.AppendList(buffer, m.surpluses, func(surplus outbox.Surplus, buffer []byte) []byte {
		return codec.AppendUint(codec.AppendBytes(buffer, []byte(surplus.Account)), surplus.Amount)
	})
}

func appendAnnouncement(announced outbox.Announcement, buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(append(buffer, announced.ID[:]...), uint64(announced.Predecessor)), uint64(announced.ExpiresAtMs))
}

func readAnnouncement(reader *codec.Reader) (announced outbox.Announcement) {
	reader.ReadInto(announced.ID[:])
	announced.Predecessor, announced.ExpiresAtMs = protocol.Predecessor(reader.ReadUint("predecessor")), readTimeMs(reader)
	return announced
}

func readTimeMs(reader *codec.Reader) int64 { return int64(reader.ReadBounded("time", math.MaxInt64)) }

func readAnnouncementMessage(reader *codec.Reader) (message announcementMessage) {
	message.sequence = reader.ReadUint("sequence")
	message.announcements = codec.ReadList(reader, "announcement count", maxMessageAnnouncementCount, readAnnouncement)
	message.surpluses = codec.ReadList(reader, "surplus count", maxMessageAnnouncementCount, func(reader *codec.Reader) outbox.Surplus {
		return outbox.Surplus{Account: string(reader.ReadBytes("account size", protocol.MaxAccountNameBytes)), Amount: reader.ReadUint("amount")}
	})
	return message
}

// confirmations tracks which of the member's other nodes have the last announcements.
type confirmations struct {
	mutex    sync.Mutex
	sequence uint64
	// awaited are the nodes that have not confirmed sequence, and silent those that have missed a timeout since their last confirmation.
	awaited, silent []protocol.MemberIndex
	complete        chan struct{} // Closed when awaited becomes empty.
	contacts        contacts
}

// startWait returns the channel that closes when the responsive ones of nodes have confirmed sequence, or nil if there are none.
func (c *confirmations) startWait(sequence uint64, nodes []protocol.MemberIndex) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sequence, c.complete = sequence, make(chan struct{})
	c.awaited = slices.DeleteFunc(slices.Clone(nodes), func(node protocol.MemberIndex) bool { return slices.Contains(c.silent, node) })
	if len(c.awaited) == 0 {
		return nil
	}
	return c.complete
}

func (c *confirmations) isAnySilent(nodes []protocol.MemberIndex) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(nodes, func(node protocol.MemberIndex) bool { return slices.Contains(c.silent, node) })
}

func (c *confirmations) recordTimeout() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.silent, c.awaited = append(c.silent, c.awaited...), nil
}

func (c *confirmations) recordConfirmation(sender protocol.MemberIndex, sequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isSender := func(node protocol.MemberIndex) bool { return node == sender }
	c.silent = slices.DeleteFunc(c.silent, isSender)
	if sequence == c.sequence && slices.Contains(c.awaited, sender) {
		if c.awaited = slices.DeleteFunc(c.awaited, isSender); len(c.awaited) == 0 {
			close(c.complete)
		}
	}
}

// announceAttempts returns once the member's other nodes know the new attempts of write and the surpluses of its accounts, or are silent. Only runWriter calls it.
func (s *Service) announceAttempts(write *outbox.Write) {
	nodes := s.listOtherNodes()
	if len(nodes) == 0 {
		return
	}
	var messages []*announcementMessage
	for chunk := range slices.Chunk(write.ListAnnouncements(s.config.Self), maxMessageAnnouncementCount) {
		messages = append(messages, &announcementMessage{announcements: chunk})
	}
	if accounts := write.ListOrderedAccounts(); accounts != nil {
		s.runStep(func() {
			messages = append(messages, &announcementMessage{surpluses: s.machine.ListSurpluses(accounts, maxMessageAnnouncementCount)})
		})
	}
	if len(messages) == 0 {
		return
	}
	// A connection delivers in order, so the confirmation of the last message covers them all.
	firstSequence := s.announcedCount
	s.announcedCount += uint64(len(messages))
	complete := s.confirmations.startWait(s.announcedCount-1, nodes)
	for index, message := range messages {
		message.messageType, message.sequence = TypeAnnouncements, firstSequence+uint64(index)
		s.config.Send(protocol.Envelope{Recipients: nodes, Message: message})
	}
	if complete == nil {
		return
	}
	select {
	case <-complete:
	case <-time.After(confirmationTimeout):
		s.confirmations.recordTimeout()
	case <-s.stopped:
	}
}

// runAnnouncer repeats the announcements of the pending attempts, for a node that was cut off or has restarted. The
// confirmation of a silent node also makes it awaited again, before it is ready. An empty list shows that this node is reachable.
func (s *Service) runAnnouncer() error {
	if s.config.ListOtherNodes == nil {
		return nil
	}
	for ticks := time.Tick(announcementInterval); ; {
		select {
		case <-s.stopped:
			return nil
		case <-ticks:
		}
		nodes := s.config.ListOtherNodes()
		if len(nodes) == 0 {
			continue
		}
		message := &announcementMessage{messageType: TypeAnnouncements, sequence: repeatSequence}
		s.runStep(func() {
			message.announcements, message.surpluses = s.machine.ListPendingAnnouncements(maxMessageAnnouncementCount), s.machine.ListCoveredSurpluses(maxMessageAnnouncementCount)
		})
		s.config.Send(protocol.Envelope{Recipients: nodes, Message: message})
	}
}

// HandleFrame processes a message of the range protocol.FirstOutboxMessageType from sender, another node of the member.
func (s *Service) HandleFrame(sender protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	message, err := codec.Decode(payload, readAnnouncementMessage)
	if err != nil {
		return fmt.Errorf("message type %d: %w", messageType, err)
	}
	if messageType == TypeConfirmation {
		s.confirmations.recordConfirmation(sender, message.sequence)
		return nil
	}
	s.runStep(func() {
		added, droppedCount := s.machine.AddAnnouncements(message.announcements)
		s.droppedEvents.Add(float64(droppedCount))
		s.machine.AddSurpluses(message.surpluses)
		appendToQueue(s.receivedMessages, []receivedMessage{{sender, message.sequence, added}})
	})
	s.confirmations.contacts.recordMessage(sender, message.sequence == repeatSequence)
	return nil
}
