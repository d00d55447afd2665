package node

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/platform/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/platform/transport"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// routeEnvelope hands a message to the transport, and to the core if this node is a recipient.
func (n *node) routeEnvelope(envelope protocol.Envelope) {
	if index := slices.Index(envelope.Recipients, n.self); index >= 0 {
		n.localEvents.addEvent(consensus.MessageEvent{From: n.self, Message: protocol.AssumeVerified(envelope.Message)})
		envelope.Recipients = slices.Delete(slices.Clone(envelope.Recipients), index, index+1)
	}
	if len(envelope.Recipients) > 0 && !n.isSuspendedRequest(envelope.Message) {
		n.inbound.expectResponses(envelope)
		n.transport.Send(selectLane(envelope.Message), envelope)
	}
}

// selectLane keeps votes apart from blocks, and live blocks apart from bulk history.
func selectLane(message protocol.Message) transport.Lane {
	if response, isResponse := message.(*catchup.EncodedBlockResponse); isResponse {
		message = response.Request
	}
	if request, isRequest := message.(*catchup.BlockRequest); (isRequest && request.IsBulk) || snapshot.IsBulk(message) {
		return transport.LaneHistory
	}
	if message.GetType().GetRange() == protocol.FirstFinalityMessageType {
		return transport.LaneControl
	}
	return transport.LaneBlock
}
