package replica

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/forkchoice"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
	"github.com/lindqvist-cooperative/ledger/internal/replica/repair"
	"github.com/lindqvist-cooperative/ledger/internal/replica/subscription"
)

// Frame is a peer's message before decoding, which the replica skips for a frame that it does not
// need. A node passes an EncodedFrame; the simulator shares one decoded message among its receivers.
type Frame interface {
	GetType() protocol.MessageType
	GetSizeBytes() int
	DecodeMessage() (protocol.Message, error)
}

// EncodedFrame is a Frame as it arrives on a connection.
type EncodedFrame struct {
	Type    protocol.MessageType
	Payload []byte
}

// GetType implements Frame.
func (f EncodedFrame) GetType() protocol.MessageType { return f.Type }

// GetSizeBytes implements Frame.
func (f EncodedFrame) GetSizeBytes() int { return len(f.Payload) }

// DecodeMessage implements Frame. The result aliases Payload.
func (f EncodedFrame) DecodeMessage() (protocol.Message, error) {
	switch f.Type.GetRange() {
	case protocol.FirstBroadcastMessageType:
		return broadcast.DecodeMessage(f.Type, f.Payload)
	case protocol.FirstFinalityMessageType:
		if f.Type == forkchoice.TypeInventory {
			return forkchoice.DecodeInventory(f.Payload)
		}
		if f.Type == TypeLagNotice {
			return protocol.DecodeMessage(f.Type, f.Payload, readLagNotice)
		}
		return finality.DecodeMessage(f.Type, f.Payload)
	case protocol.FirstSubscriptionMessageType:
		return subscription.DecodeMessage(f.Type, f.Payload)
	case protocol.FirstRepairMessageType:
		return repair.DecodeMessage(f.Type, f.Payload)
	case protocol.FirstSubmissionMessageType:
		return submission.DecodeMessage(f.Type, f.Payload)
	case protocol.FirstFetchMessageType:
		return catchup.DecodeMessage(f.Type, f.Payload)
	}
	return nil, fmt.Errorf("message type %d is undefined", f.Type)
}

// IsBulk reports whether message requests or carries old blocks, which must not delay recent ones.
func IsBulk(message protocol.Message) bool {
	if response, isResponse := message.(*catchup.EncodedBlockResponse); isResponse {
		message = response.Request
	}
	if response, isFiltered := message.(*catchup.FilteredBlockResponse); isFiltered {
		return response.IsBulk
	}
	request, isRequest := message.(*catchup.BlockRequest)
	return isRequest && request.IsBulk
}
