package node

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
)

// allowsDatagrams implements transport.Config.AllowsDatagrams. Of a lag notice, a quota message, a signer's report and the
// messages between one member's nodes, the latest replaces the earlier ones, so those keep the order of TCP.
func allowsDatagrams(messageType protocol.MessageType) bool {
	switch messageType.GetRange() {
	case protocol.FirstFinalityMessageType:
		return messageType != replica.TypeLagNotice
	case protocol.FirstBroadcastMessageType, protocol.FirstFetchMessageType:
		return true
	}
	return messageType == submission.BatchMessageType
}

func (c *Config) selectDatagramFilter() func(protocol.MessageType) bool {
	if !c.UsesDatagrams {
		return nil
	}
	return allowsDatagrams
}
