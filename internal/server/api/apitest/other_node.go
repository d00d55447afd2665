package apitest

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
)

// otherNodeIndex is the index under which a primary and its secondary address each other.
const otherNodeIndex protocol.MemberIndex = 1000

func (n *Node) listOtherNodes() []protocol.MemberIndex {
	if n.otherNode.Load() == nil {
		return nil
	}
	return []protocol.MemberIndex{otherNodeIndex}
}

// GetRoundTripTime implements protocol.PeerView.
func (n *Node) GetRoundTripTime(peer protocol.MemberIndex) (time.Duration, bool) {
	return time.Millisecond, peer != otherNodeIndex || n.otherNode.Load().runningOutbox.Load() != nil
}

// sendEnvelope delivers a message of the outbox of sender.
func (l *Ledger) sendEnvelope(sender *Node, envelope protocol.Envelope) {
	messageType := envelope.Message.GetType()
	if messageType < outboxservice.TypeIDRequest || messageType > outboxservice.TypeIDResponse {
		l.receiveBatches(envelope)
	} else if recipient := sender.otherNode.Load().runningOutbox.Load(); recipient != nil {
		l.checkError(recipient.HandleFrame(otherNodeIndex, messageType, envelope.Message.AppendTo(nil)))
	}
}
