package outboxservice

import (
	"fmt"
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// The messages between the nodes of one member. Only release 0.3.0 sends TypeAnnouncements.
const (
	TypeAnnouncements = protocol.FirstOutboxMessageType + iota
	TypeConfirmation
	// TypeIDRequest asks which of its IDs the recipient may have stored.
	TypeIDRequest
	// TypeOrderNotice has the two IDs of a rowLink.
	TypeOrderNotice
	// TypeIDResponse responds to either.
	TypeIDResponse
)

const maxMessageAnnouncementCount = 1024

// confirmationMessage states that the announcements of the message with sequence are durable.
type confirmationMessage struct {
	protocol.Unsigned
	sequence uint64
}

func (m *confirmationMessage) GetType() protocol.MessageType { return TypeConfirmation }

func (m *confirmationMessage) AppendTo(buffer []byte) []byte {
	const announcementCount, surplusCount = 0, 0
	return append(codec.AppendUint(buffer, m.sequence), announcementCount, surplusCount)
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

func readAnnouncementMessage(reader *codec.Reader) (message receivedMessage) {
	message.sequence = reader.ReadUint("sequence")
	message.added = codec.ReadList(reader, "announcement count", maxMessageAnnouncementCount, readAnnouncement)
	reader.ReadRemainder() // The surpluses of accounts, by which release 0.3.0 ordered rows.
	return message
}

// HandleFrame processes a message of the range protocol.FirstOutboxMessageType from sender, another node of the member.
func (s *Service) HandleFrame(sender protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	if messageType >= TypeIDRequest {
		return s.handleIDMessage(sender, messageType, payload)
	}
	message, err := codec.Decode(payload, readAnnouncementMessage)
	if err != nil {
		return fmt.Errorf("message type %d: %w", messageType, err)
	}
	if messageType != TypeAnnouncements {
		return nil
	}
	s.runStep(func() {
		added, droppedCount := s.machine.AddAnnouncements(message.added)
		s.droppedEvents.Add(float64(droppedCount))
		appendToQueue(s.receivedMessages, []receivedMessage{{sender, message.sequence, added}})
	})
	return nil
}

func (s *Service) listOtherNodes() []protocol.MemberIndex {
	if s.config.ListOtherNodes == nil {
		return nil
	}
	return s.config.ListOtherNodes()
}
