package node

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
)

// listAnnouncementPeers implements outboxservice.Config.ListOtherNodes.
func (n *node) listAnnouncementPeers() []protocol.MemberIndex {
	return slices.DeleteFunc(n.listTokenPeers(), func(peer protocol.MemberIndex) bool {
		capabilities, isKnown := n.transport.GetCapabilities(peer)
		return isKnown && !capabilities.MessageTypes.Contains(outboxservice.TypeAnnouncements)
	})
}

// ignoresPaymentQueries implements outboxservice.Config.IgnoresPaymentQueries.
func (n *node) ignoresPaymentQueries(peer protocol.MemberIndex) bool {
	capabilities, isKnown := n.transport.GetCapabilities(peer)
	return isKnown && !capabilities.MessageTypes.Contains(outboxservice.TypePaymentQuery)
}

// handleOutboxFrame takes announcements only from a node of the same member.
func (n *node) handleOutboxFrame(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	if messageType == outboxservice.TypePaymentQuery || messageType == outboxservice.TypePaymentReport {
		return n.submissions.HandlePaymentFrame(from, messageType, payload)
	}
	if !slices.Contains(n.listTokenPeers(), from) {
		driver{n}.CountDrop("foreign_announcements")
		return nil
	}
	return n.submissions.HandleFrame(from, messageType, payload)
}
