package promisecheck

import (
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// indexRevocations sets c.fences and c.keyRevocations.
func (c *checker) indexRevocations() {
	c.keyRevocations = map[string]*entry{}
	for index := range c.ledger {
		if item := &c.ledger[index]; item.getKind() == kindFence {
			c.fences = append(c.fences, item)
		}
	}
	for _, fault := range c.faults {
		for _, member := range fault.Members {
			if fault.Action == labnet.ActionRevoke {
				c.keyRevocations[c.getMemberName(member)], _ = c.findKeylessRange(member)
			}
		}
	}
}

// mayHaveFence reports whether token has a fence from the start of its revocation up to endPosition, exclusive.
func (c *checker) mayHaveFence(token tokenReport, endPosition int64) bool {
	nameHash := protocol.NewCredential(token.name, 0).NameHash
	return slices.ContainsFunc(c.fences, func(fence *entry) bool {
		return fence.getDebtor() == c.getMemberName(token.creatorNode) && fence.position < endPosition && strings.Contains(fence.encoding, string(nameHash[:])) &&
			fence.executedAtMs >= token.revocationSentAt.Add(-clockError).UnixMilli()
	})
}

// mayBeCutOff reports whether item follows a revocation of its member's payment key, and a node may have admitted it before.
func (c *checker) mayBeCutOff(item *entry) bool {
	revocation := c.keyRevocations[item.getDebtor()]
	return revocation != nil && revocation.position < item.position && slices.ContainsFunc(c.responsesByID[item.id], func(sent *response) bool {
		return !sent.isLookup && !sent.isRefused() && c.getKnownSize(sent.origin) <= revocation.position
	})
}

// mayBeRevoked reports whether a cutoff or the fence of a token that submitted item explains its rejection with DS02.
func (c *checker) mayBeRevoked(item *entry) bool {
	return c.mayBeCutOff(item) || c.mayBeFenced(item, item.position) || c.isAcceptanceOfRevokedTransfer(item)
}

// mayBeFenced reports whether a token that submitted item has a fence before endPosition.
func (c *checker) mayBeFenced(item *entry, endPosition int64) bool {
	return slices.ContainsFunc(c.tokens, func(token tokenReport) bool {
		isSubmitter := slices.ContainsFunc(c.responsesByID[item.id], func(sent *response) bool { return sent.secret == token.secret })
		return isSubmitter && c.mayHaveFence(token, endPosition)
	})
}

// isAcceptanceOfRevokedTransfer reports whether item is an acceptance with DS02 that follows a cutoff or fence of its reserved transfer.
// Protocol version 5 rejects those. A fence counts only if that version made the reservation, because earlier ones store no credential.
func (c *checker) isAcceptanceOfRevokedTransfer(item *entry) bool {
	original := c.entriesByID[item.getDetails().originalID]
	if item.getKind() != kindAcceptance || item.reason != "DS02" || original == nil || item.position < c.version5Position {
		return false
	}
	revocation := c.keyRevocations[original.getDebtor()]
	return (revocation != nil && original.position < revocation.position && revocation.position < item.position) ||
		(original.position >= c.version5Position && c.mayBeFenced(original, item.position))
}

// isAfterVersion4Entry reports whether protocol version 4 was active at the node of source when that request was sent.
func (c *checker) isAfterVersion4Entry(source *origin) bool {
	return c.version4Position < min(c.getKnownSize(source), int64(len(c.ledger)))
}

func (e *entry) isPaidFrom(position int64) bool {
	return e != nil && e.position >= position && (e.status == client.StatusFinal || e.status == client.StatusReserved)
}

// checkFence requires that payment, which token sent, does not pay after that token's revocation has succeeded.
func (c *checker) checkFence(token tokenReport, payment *response) {
	if item := c.entriesByID[payment.request.id]; token.revokedSize > 0 && c.isAfterVersion4Entry(payment.origin) {
		c.assertTrue(!item.isPaidFrom(token.revokedSize), payment.origin, "%v follows the revocation of its token at size %d", item, token.revokedSize)
	}
}

// checkCutoffs requires that no attempt that a node acknowledged before the revocation of a payment key pays after it.
func (c *checker) checkCutoffs() {
	for index := range c.responses {
		sent := &c.responses[index]
		revocation := c.keyRevocations[sent.request.getDebtor()]
		if revocation == nil || revocation.position < c.version4Position || !sent.isAcknowledged() {
			continue
		}
		// The chain block of the revocation still executes under the old key.
		if item := c.entriesByID[sent.request.id]; sent.receivedAt.Add(clockError).Before(time.UnixMilli(revocation.executedAtMs)) {
			c.assertTrue(!item.isPaidFrom(revocation.position) || item.executedAtMs == revocation.executedAtMs || c.isLaterAttempt(item, sent),
				sent.origin, "%v follows the revocation %v", item, revocation)
		}
	}
}
