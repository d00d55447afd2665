package repair

import (
	"math/bits"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// The message types of this package.
const (
	TypeRequest = protocol.FirstRepairMessageType + iota
	TypeShard
)

const (
	// maxTurnCount bounds the turns of one Request. Further ones go in another.
	maxTurnCount = 256
	// maxVariantCount bounds the blocks of one turn that a signer serves. It admits one equivocation.
	maxVariantCount = 2
)

// DecodeMessage decodes a message of this package. The result aliases payload.
func DecodeMessage(messageType protocol.MessageType, payload []byte) (protocol.Message, error) {
	return protocol.DecodeMessage(messageType, payload, readMessage)
}

func readMessage(messageType protocol.MessageType, reader *codec.Reader) protocol.Message {
	switch messageType {
	case TypeRequest:
		return &Request{Turns: codec.ReadList(reader, "turn count", maxTurnCount, readTurn)}
	case TypeShard:
		return &Shard{
			Header: protocol.ReadHeader(reader),
			Root:   protocol.ReadHash(reader),
			Proof:  codec.ReadList(reader, "proof length", bits.Len(protocol.MaxMemberCount-1), protocol.ReadHash),
			Data:   reader.ReadRemainder(),
		}
	}
	reader.Fail("message type %d is not a repair message", messageType)
	return nil
}

func readTurn(reader *codec.Reader) protocol.Turn {
	return protocol.Turn{Slot: protocol.ReadSlot(reader), Producer: protocol.ReadMemberIndex(reader)}
}

func appendTurn(turn protocol.Turn, buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, turn.Slot), turn.Producer)
}

// Request asks a signer for its Shard of each block of Turns, at once or when it accepts that block.
type Request struct {
	protocol.Unsigned
	Turns []protocol.Turn
}

// GetType implements protocol.Message.
func (*Request) GetType() protocol.MessageType { return TypeRequest }

// AppendTo implements protocol.Message.
func (r *Request) AppendTo(buffer []byte) []byte {
	return codec.AppendList(buffer, r.Turns, appendTurn)
}

// Shard is a part of the body of a block that its sender has accepted. Its index is the sender's among the signers of the
// block's epoch.
type Shard struct {
	*protocol.Header
	Root  protocol.Hash   // Of the Merkle tree over all shards, as the sender has computed it.
	Proof []protocol.Hash // The inclusion proof of Data in Root.
	Data  []byte
}

// GetType implements protocol.Message.
func (*Shard) GetType() protocol.MessageType { return TypeShard }

// AppendTo implements protocol.Message.
func (s *Shard) AppendTo(buffer []byte) []byte {
	return append(codec.AppendList(s.Root.AppendTo(s.Header.AppendTo(buffer)), s.Proof, protocol.Hash.AppendTo), s.Data...)
}
