package apitest

import (
	"cmp"
	"context"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backfill"
)

// FetchAuditPath implements api.NodeView.
func (n *Node) FetchAuditPath(ctx context.Context, entry ledger.Entry) error {
	return n.backfill.Load().FetchAuditPath(ctx, entry)
}

// GetBackfillStatus implements api.NodeView.
func (n *Node) GetBackfillStatus() backfill.Status {
	return *cmp.Or(n.BackfillStatus.Load(), &backfill.Status{})
}

// RunBackfill runs the node's backfill until it has finished or ctx ends.
func (n *Node) RunBackfill(ctx context.Context) error { return n.backfill.Load().Run(ctx) }

// sendBackfillMessage delivers envelope from the node of sender. A member without a node responds that it lacks the entries.
func (l *Ledger) sendBackfillMessage(sender protocol.MemberIndex, envelope protocol.Envelope) {
	for _, recipient := range envelope.Recipients {
		from, to, message := sender, recipient, envelope.Message
		if request, isRequest := message.(*backfill.Request); isRequest && int(recipient) >= len(l.Nodes) {
			from, to, message = recipient, sender, &backfill.Response{ID: request.ID}
		}
		l.checkError(l.Nodes[to].backfill.Load().HandleFrame(from, message.GetType(), message.AppendTo(nil)))
	}
}

// RunBackfillUntilStalled runs the backfill of node until it has finished, or reports that no peer supplies the rest.
func (l *Ledger) RunBackfillUntilStalled(node *Node) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	result := make(chan error, 1)
	l.group.Go(func() { result <- node.RunBackfill(ctx) })
	l.waitUntil("the end of the backfill", func() bool { return len(result) > 0 || node.backfill.Load().GetStatus().IsStalled })
	cancel()
	l.checkError(<-result)
}
