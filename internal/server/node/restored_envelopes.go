package node

import (
	"context"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// findRestoredEnvelope is replica.Config.FindRestoredEnvelope. The replica opens before the outbox.
func (n *node) findRestoredEnvelope(operation *protocol.Operation) []byte {
	return n.submissions.FindRestoredEnvelope(operation)
}

// resolveEnvelope is backfill.Config.ResolveEnvelope. It prefers the outbox to the other parties.
func (n *node) resolveEnvelope(ctx context.Context, core ledger.Entry) (_ ledger.Entry, isResolved bool) {
	if whole, envelope := *core.Operation, n.findRestoredEnvelope(core.Operation); envelope != nil && whole.AttachEnvelope(envelope) == nil {
		core.Operation = &whole
		return core, true
	}
	return n.archive.ResolveEnvelope(ctx, core)
}
