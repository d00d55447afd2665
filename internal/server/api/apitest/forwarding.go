package apitest

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// ForwardBatch passes batch to the node as the node of the member from does.
func (n *Node) ForwardBatch(from protocol.MemberIndex, batch *protocol.Batch) {
	n.submissions.HandleBatches(from, []*protocol.Batch{batch})
}
