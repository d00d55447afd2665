// Package subscription delivers live blocks and certificates to the nodes that stay out of the broadcast.
//
// Such a node, a subscriber, gets both from one holder, its source, and each block with only its member's memos. Two other
// holders send it notices, which reveal a source that omits or delays them. Subscriptions affect speed only: consensus pulls
// whatever it needs and lacks. docs/consensus.md has an overview, and journal/decisions/network/subscribers.md its measurements.
package subscription

import (
	"math/rand/v2"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// The message types of this package.
const (
	TypeBlock = protocol.FirstSubscriptionMessageType + iota
	TypeBlockNotice
	TypeRequest
	TypeRefusal
	TypeCertificate
	TypeFinalizationNotice
)

const (
	renewalInterval      = time.Second
	subscriptionLifetime = 4 * renewalInterval
)

// Config holds the dependencies of a Server or a Client. Its functions are called from several goroutines.
type Config struct {
	Network  *protocol.Network
	Self     protocol.MemberIndex
	GetTime  func() time.Time
	Send     func(protocol.Envelope)
	RunAfter func(delay time.Duration, run func())
	// CountDrop receives a metric label.
	CountDrop func(reason string)
}

// Mode is what a subscriber gets from a holder.
type Mode uint8

// The modes. ModeBlocks includes the certificates.
const (
	ModeNone Mode = iota
	ModeNotices
	ModeCertificates
	ModeBlocks
)

// Request starts, renews or ends the subscription of its sender.
type Request struct {
	protocol.Unsigned
	Mode Mode
}

// Refusal states that a holder has no capacity to be its recipient's source.
type Refusal struct{ protocol.Unsigned }

// BlockMessage carries a block that its sender has verified, filtered for its recipient.
type BlockMessage struct{ protocol.FilteredBlock }

// BlockNotice states that its sender has verified a block.
type BlockNotice struct{ *protocol.Header }

// CertificateMessage carries a notarization or a finalization.
type CertificateMessage struct{ *protocol.Certificate }

// FinalizationNotice states that its sender holds the finalization of View.
type FinalizationNotice struct {
	protocol.Unsigned
	View protocol.View
}

// GetType implements protocol.Message.
func (*Request) GetType() protocol.MessageType { return TypeRequest }

// GetType implements protocol.Message.
func (*Refusal) GetType() protocol.MessageType { return TypeRefusal }

// GetType implements protocol.Message.
func (*BlockMessage) GetType() protocol.MessageType { return TypeBlock }

// GetType implements protocol.Message.
func (*BlockNotice) GetType() protocol.MessageType { return TypeBlockNotice }

// GetType implements protocol.Message.
func (*CertificateMessage) GetType() protocol.MessageType { return TypeCertificate }

// GetType implements protocol.Message.
func (*FinalizationNotice) GetType() protocol.MessageType { return TypeFinalizationNotice }

// AppendTo implements protocol.Message.
func (m *Request) AppendTo(buffer []byte) []byte { return codec.AppendUint(buffer, m.Mode) }

// AppendTo implements protocol.Message.
func (*Refusal) AppendTo(buffer []byte) []byte { return buffer }

// AppendTo implements protocol.Message.
func (m *FinalizationNotice) AppendTo(buffer []byte) []byte { return m.View.AppendTo(buffer) }

// DecodeMessage decodes a message of this package. The result aliases payload.
func DecodeMessage(messageType protocol.MessageType, payload []byte) (protocol.Message, error) {
	return protocol.DecodeMessage(messageType, payload, readMessage)
}

func readMessage(messageType protocol.MessageType, reader *codec.Reader) protocol.Message {
	switch messageType {
	case TypeBlock:
		return &BlockMessage{protocol.ReadUndecodedBlock(reader)}
	case TypeBlockNotice:
		return &BlockNotice{protocol.ReadHeader(reader)}
	case TypeRequest:
		return &Request{Mode: Mode(reader.ReadBounded("mode", uint64(ModeBlocks)))}
	case TypeRefusal:
		return &Refusal{}
	case TypeCertificate:
		return &CertificateMessage{protocol.ReadCertificate(reader)}
	case TypeFinalizationNotice:
		return &FinalizationNotice{View: protocol.ReadView(reader)}
	}
	reader.Fail("undefined message type")
	return nil
}

// computeRank orders the holders of a subscriber, and the subscribers of a holder. Lower is preferred.
func computeRank(subscriber, holder protocol.MemberIndex) uint64 {
	return rand.NewPCG(uint64(subscriber), uint64(holder)).Uint64()
}
