package replica

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/subscription"
)

// AllowsDatagrams reports whether messages of messageType may arrive in any order. Of a lag notice, a quota message, a signer's
// report, a subscription and the messages between one member's nodes, the latest replaces the earlier ones, so those keep the order of TCP.
func AllowsDatagrams(messageType protocol.MessageType) bool {
	switch messageType.GetRange() {
	case protocol.FirstFinalityMessageType:
		return messageType != TypeLagNotice
	case protocol.FirstBroadcastMessageType, protocol.FirstFetchMessageType, protocol.FirstRepairMessageType:
		return true
	case protocol.FirstSubscriptionMessageType:
		return messageType != subscription.TypeRequest && messageType != subscription.TypeRefusal
	}
	return messageType == submission.BatchMessageType
}
