package outboxservice

import (
	"fmt"
	"math"
	"slices"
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
	// announcementInterval is the time between two repeats of runAnnouncer.
	announcementInterval = 200 * time.Millisecond
	// repeatSequence is the sequence of each such repeat. The other messages of a node have consecutive sequences.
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

func buildAnnouncementMessages(announcements []outbox.Announcement) (messages []*announcementMessage) {
	for chunk := range slices.Chunk(announcements, maxMessageAnnouncementCount) {
		messages = append(messages, &announcementMessage{announcements: chunk})
	}
	return messages
}

// announceAttempts returns once the member's other nodes know the new attempts of write and the surpluses of its accounts, or are silent. Only runWriter calls it.
func (s *Service) announceAttempts(write *outbox.Write) {
	nodes := s.listOtherNodes()
	if len(nodes) == 0 {
		return
	}
	messages := buildAnnouncementMessages(write.ListAnnouncements(s.config.Self))
	if accounts := write.ListOrderedAccounts(); accounts != nil {
		s.runStep(func() {
			messages = append(messages, &announcementMessage{surpluses: s.machine.ListSurpluses(accounts, maxMessageAnnouncementCount)})
		})
	}
	s.deliverMessages(messages, nodes)
}

// runAnnouncer repeats the announcements of the pending attempts, for a node that was cut off or has restarted. An empty
// message follows each repeat. Its confirmation measures the round trip, and makes a silent node awaited again before it is ready.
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
		s.confirmations.pruneEntries()
		nodes := s.config.ListOtherNodes()
		if len(nodes) == 0 {
			continue
		}
		message := &announcementMessage{messageType: TypeAnnouncements, sequence: repeatSequence}
		s.runStep(func() {
			message.announcements, message.surpluses = s.machine.ListPendingAnnouncements(maxMessageAnnouncementCount), s.machine.ListCoveredSurpluses(maxMessageAnnouncementCount)
		})
		s.config.Send(protocol.Envelope{Recipients: nodes, Message: message})
		s.sendTrackedMessage(&announcementMessage{}, nodes)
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
	s.confirmations.contacts.recordMessage(sender, message.sequence)
	return nil
}
