package promisecheck

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

// hasOutdatedBatch reports whether the record explains the client.CodeOutdatedSignature of item (docs/payments.md, Client-signed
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

// isExpiryOfOutdatedBatch reports whether item is the expiry of a batch that a node may have accepted before it had the change
// of the key. A request that still waits at that change gets client.CodeOutdatedSignature, like one that is refused afterwards.
func (c *checker) isExpiryOfOutdatedBatch(item *entry) bool {
	_, rotation := c.findKeylessRange(c.memberIndexes[item.getDebtor()])
	keyChange := cmp.Or(c.keyRevocations[item.getDebtor()], rotation)
	return item.status == client.StatusExpired && keyChange != nil && slices.ContainsFunc(c.responsesByID[item.id], func(sent *response) bool {
		return !sent.isLookup && sent.request == item.content && sent.requestedExpiryMs == item.expiresAtMs &&
			sent.hasCode(client.CodeOutdatedSignature) && sent.hasRetiringKey && c.getKnownSize(sent.origin) <= keyChange.position
	})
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
