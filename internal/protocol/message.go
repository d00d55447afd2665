package protocol

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// MessageType is the first byte of a frame between peers.
type MessageType uint8

// The first message type of each package's range. A range has 16 types.
const (
	FirstFinalityMessageType     MessageType = 16
	FirstSubmissionMessageType   MessageType = 32
	FirstFetchMessageType        MessageType = 48
	FirstBroadcastMessageType    MessageType = 64
	FirstSnapshotMessageType     MessageType = 80
	FirstBackfillMessageType     MessageType = 96
	FirstTokenMessageType        MessageType = 112
	FirstHealthMessageType       MessageType = 144
	FirstOutboxMessageType       MessageType = 176
	FirstRepairMessageType       MessageType = 192
	FirstSubscriptionMessageType MessageType = 208
	FirstArchiveMessageType      MessageType = 224
)

// GetRange returns the first message type of t's range.
func (t MessageType) GetRange() MessageType { return t &^ 15 }

// Message is a decoded peer message whose signatures may be unverified. It is immutable.
type Message interface {
	Signed
	GetType() MessageType
	// AppendTo appends the payload, without the type.
	AppendTo(buffer []byte) []byte
}

// DecodeMessage decodes all of payload with read, and names messageType in an error.
func DecodeMessage(messageType MessageType, payload []byte, read func(MessageType, *codec.Reader) Message) (Message, error) {
	message, err := codec.Decode(payload, func(reader *codec.Reader) Message { return read(messageType, reader) })
	if err != nil {
		return nil, fmt.Errorf("message type %d: %w", messageType, err)
	}
	return message, nil
}

// Unsigned is embedded in a message that is authenticated by its connection only.
type Unsigned struct{}

// CollectSignatures implements Signed.
func (Unsigned) CollectSignatures(*SignatureChecks) error { return nil }

// VerifiedMessage is a message that passed its stateless checks. Protocol logic accepts only this type.
type VerifiedMessage struct{ message Message }

// AssumeVerified wraps a message that passed VerifyAll, or that this process created or simulated.
func AssumeVerified(message Message) VerifiedMessage { return VerifiedMessage{message} }

// GetMessage returns the wrapped message.
func (v VerifiedMessage) GetMessage() Message { return v.message }

// Envelope addresses one message to its recipients. The node loops a copy for itself back.
type Envelope struct {
	Recipients []MemberIndex
	Message    Message
}

// NewEnvelope addresses message to one recipient.
func NewEnvelope(recipient MemberIndex, message Message) Envelope {
	return Envelope{Recipients: []MemberIndex{recipient}, Message: message}
}
