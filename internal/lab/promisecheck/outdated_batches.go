package promisecheck

import (
	"context"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

// hasOutdatedBatch reports whether the record explains the client.CodeOutdatedSignature of item (docs/submission.md, Client-signed
// batches): its node got an expired batch with that ID under a key that has changed. A look-up gets that code only at another
// member's node, because the debtor's nodes have the new key.
func (c *checker) hasOutdatedBatch(item *response) bool {
	member := c.memberIndexes[item.request.getDebtor()]
	isOutdated := func(sent *response) bool {
		return sent.node == item.node && sent.hasRetiringKey && item.receivedAt.Add(clockError).After(time.UnixMilli(sent.requestedExpiryMs))
	}
	if !c.isAfterKeyChange(item.origin, member) {
		return false
	}
	return isOutdated(item) || (c.getMember(item.node) != member && slices.ContainsFunc(c.responsesByID[item.request.id], isOutdated))
}

// collectOutdatedIDs returns the IDs of unresolved for which the acknowledging node has responded with client.CodeOutdatedSignature.
// That excuses no node of the debtor, which can sign again by itself.
func (c *checker) collectOutdatedIDs(unresolved []response) map[uuid.UUID]bool {
	ids := map[uuid.UUID]bool{}
	for _, item := range unresolved {
		for _, later := range c.responsesByID[item.request.id] {
			if later.node == item.node && c.getMemberName(item.node) != item.request.getDebtor() && later.hasCode(client.CodeOutdatedSignature) {
				ids[item.request.id] = true
			}
		}
	}
	return ids
}

// followOutdatedBatch cancels transfer at its debtor's nodes. The node that acknowledged it must then report the outcome.
func (r *recorder) followOutdatedBatch(ctx context.Context, transfer content) {
	for _, node := range r.honestNodes {
		if r.getMemberName(node) == transfer.getDebtor() {
			r.submitTransfers(ctx, node, submission{transfers: []content{transfer.buildCancellation()}}, "")
		}
	}
}
