package snapshot

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/canonicaljson"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const maxTransitionCount = 4

const (
	typeOfferRequest = protocol.FirstSnapshotMessageType + iota
	typeOffer
	typeChunkRequest
	typeChunkResponse
	typeTransitionRequest
	typeTransitionResponse
)

// OfferRequest asks for an Offer.
type OfferRequest struct {
	protocol.Unsigned
	// IsAfterRemoval asks for the snapshot of the sender's removal. Release 0.4.0 never does, and must not install that snapshot,
	// because it would take the absent IDs for unpaid. The encoding omits false.
	IsAfterRemoval bool
}

// Offer attests the snapshots that a node holds. Its receiver checks the signature, in the latest
// epoch that it has verified.
type Offer struct {
	protocol.Unsigned
	Epoch uint32
	// BaseHeight is the last chain block that the node cannot serve.
	BaseHeight uint64
	Snapshots  []Descriptor
	Signature  protocol.Signature // By the consensus key.
}

// ChunkRequest asks for a chunk, a manifest, or with attestationsHash for the stored offers.
type ChunkRequest struct {
	protocol.Unsigned
	Hash protocol.Hash
}

// ChunkResponse has no Data if the node lacks the chunk.
type ChunkResponse struct {
	protocol.Unsigned
	Hash protocol.Hash
	Data []byte
}

// TransitionRequest asks for the ends of the epochs from Epoch on.
type TransitionRequest struct {
	protocol.Unsigned
	Epoch uint32
}

// TransitionResponse lists consecutive transitions. Each can be verified only after the one before.
type TransitionResponse struct {
	protocol.Unsigned
	Transitions []encodedTransition
}

// encodedTransition has the encoding of a statestore.Transition. Its configuration stays undecoded until the
// certificate has authenticated those bytes, because JSON can expand to hundreds of times its size.
type encodedTransition struct {
	certificate   *protocol.Certificate
	configuration []byte // The canonical JSON, whose hash the certificate holds.
}

func encodeTransition(transition statestore.Transition) encodedTransition {
	return encodedTransition{transition.Certificate, canonicaljson.Encode(transition.Configuration, protocol.LatestVersion)}
}

func (t encodedTransition) appendTo(buffer []byte) []byte {
	return codec.AppendBytes(t.certificate.AppendTo(buffer), t.configuration)
}

func readEncodedTransition(reader *codec.Reader) encodedTransition {
	return encodedTransition{protocol.ReadCertificate(reader), reader.ReadBytes("configuration size", protocol.MaxMessageSizeBytes)}
}

// GetType implements protocol.Message.
func (*OfferRequest) GetType() protocol.MessageType { return typeOfferRequest }

// GetType implements protocol.Message.
func (*Offer) GetType() protocol.MessageType { return typeOffer }

// GetType implements protocol.Message.
func (*ChunkRequest) GetType() protocol.MessageType { return typeChunkRequest }

// GetType implements protocol.Message.
func (*ChunkResponse) GetType() protocol.MessageType { return typeChunkResponse }

// GetType implements protocol.Message.
func (*TransitionRequest) GetType() protocol.MessageType { return typeTransitionRequest }

// GetType implements protocol.Message.
func (*TransitionResponse) GetType() protocol.MessageType { return typeTransitionResponse }

// AppendTo implements protocol.Message.
func (m *OfferRequest) AppendTo(buffer []byte) []byte {
	if m.IsAfterRemoval {
		return codec.AppendBool(buffer, true)
	}
	return buffer
}

func (m *Offer) appendContent(buffer []byte) []byte {
	return codec.AppendList(codec.AppendUint(codec.AppendUint(buffer, m.Epoch), m.BaseHeight), m.Snapshots, Descriptor.appendTo)
}

// Sign sets Signature from the other fields.
func (m *Offer) Sign(genesisHash protocol.Hash, signer protocol.Signer) {
	m.Signature = signer.Sign(protocol.BuildSignedMessage(protocol.DomainSnapshot, genesisHash, m.appendContent(nil)))
}

// AppendTo implements protocol.Message.
func (m *Offer) AppendTo(buffer []byte) []byte {
	return append(m.appendContent(buffer), m.Signature[:]...)
}

// AppendTo implements protocol.Message.
func (m *ChunkRequest) AppendTo(buffer []byte) []byte { return m.Hash.AppendTo(buffer) }

// AppendTo implements protocol.Message.
func (m *ChunkResponse) AppendTo(buffer []byte) []byte {
	return append(m.Hash.AppendTo(buffer), m.Data...)
}

// AppendTo implements protocol.Message.
func (m *TransitionRequest) AppendTo(buffer []byte) []byte { return codec.AppendUint(buffer, m.Epoch) }

// AppendTo implements protocol.Message.
func (m *TransitionResponse) AppendTo(buffer []byte) []byte {
	return codec.AppendList(buffer, m.Transitions, encodedTransition.appendTo)
}

// IsBulk reports whether message belongs with history instead of votes.
func IsBulk(message protocol.Message) bool {
	return message.GetType() >= typeChunkRequest && message.GetType() <= typeTransitionResponse
}

// DecodeMessage decodes a message of this package's range.
func DecodeMessage(messageType protocol.MessageType, payload []byte) (protocol.Message, error) {
	return protocol.DecodeMessage(messageType, payload, readMessage)
}

func readOffer(reader *codec.Reader) *Offer {
	return &Offer{Epoch: readEpochNumber(reader), BaseHeight: reader.ReadUint("base height"), Snapshots: readDescriptors(reader), Signature: protocol.ReadSignature(reader)}
}

func readMessage(messageType protocol.MessageType, reader *codec.Reader) protocol.Message {
	switch messageType {
	case typeOfferRequest:
		request := &OfferRequest{IsAfterRemoval: reader.HasMore()}
		if request.IsAfterRemoval && !reader.ReadBool("is after removal") {
			reader.Fail("the flag of a removal is false, expected it to be omitted")
		}
		return request
	case typeOffer:
		return readOffer(reader)
	case typeChunkRequest:
		return &ChunkRequest{Hash: protocol.ReadHash(reader)}
	case typeChunkResponse:
		return &ChunkResponse{Hash: protocol.ReadHash(reader), Data: reader.ReadRemainder()}
	case typeTransitionRequest:
		return &TransitionRequest{Epoch: readEpochNumber(reader)}
	case typeTransitionResponse:
		return &TransitionResponse{Transitions: codec.ReadList(reader, "transition count", maxTransitionCount, readEncodedTransition)}
	}
	reader.Fail("undefined message type")
	return nil
}
