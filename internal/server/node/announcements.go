package node

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// handleOutboxFrame takes announcements only from a node of the same member.
func (n *node) handleOutboxFrame(from protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	if !slices.Contains(n.listTokenPeers(), from) {
		n.countDrop("foreign_announcements")
		return nil
	}
	return n.submissions.HandleFrame(from, messageType, payload)
}
