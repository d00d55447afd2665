package promisecheck

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

// deriveRetryID follows docs/reference/protocol.md.
func deriveRetryID(id uuid.UUID) uuid.UUID {
	const highMask, lowMask = 1<<12 - 1, 1<<62 - 1
	digest, order := sha256.Sum256(id[:]), binary.BigEndian
	order.PutUint64(id[:], order.Uint64(id[:])&^highMask|order.Uint64(digest[:])&highMask)
	order.PutUint64(id[8:], order.Uint64(id[8:])&^lowMask|order.Uint64(digest[8:])&lowMask)
	return id
}

// outcomeKey identifies what has one outcome.
type outcomeKey struct {
	id uuid.UUID
	// debtor is set only for a fence, whose ID is derived and can equal that of another member's fence.
	debtor string
}

func (c content) getOutcomeKey() outcomeKey {
	if c.getKind() == kindFence {
		return outcomeKey{c.id, c.getDebtor()}
	}
	return outcomeKey{id: c.id}
}

// checkPermanence requires that all terminal states of an ID are equal, whichever node gave them and whenever.
func (c *checker) checkPermanence() {
	outcomes := map[outcomeKey]state{}
	c.visitStates(func(source *origin, actual *state) {
		if !actual.status.IsTerminal() || !c.isHonestDebtor(actual.content) || c.isCancellationEntry(actual) {
			return
		}
		outcome := state{content: actual.content, status: actual.status, reason: actual.reason, position: actual.position,
			decisionPosition: actual.decisionPosition, expiresAtMs: actual.expiresAtMs}
		expected, isKnown := outcomes[actual.getOutcomeKey()]
		if !isKnown {
			outcomes[actual.getOutcomeKey()] = outcome
			return
		}
		c.assertTrue(outcome == expected, source, "reported %v with expiry %d, but also %v with expiry %d", actual, actual.expiresAtMs, expected, expected.expiresAtMs)
	})
}

// isCancellationEntry reports whether actual is a cancellation in a ledger page, which does not show the cancelled attempt.
func (c *checker) isCancellationEntry(actual *state) bool {
	return actual.isFromLedgerPage && actual.getKind() == kindCancellation
}

func (c *checker) checkRetryIDs() {
	c.visitStates(func(source *origin, actual *state) {
		isUnpaid := actual.status == client.StatusRejected || actual.status == client.StatusExpired
		if actual.retryID != uuid.Nil {
			c.assertTrue(isUnpaid && actual.retryID == deriveRetryID(actual.id), source, "%v has the retry_id %s", actual, actual.retryID)
		}
	})
	for index := range c.responses {
		item := &c.responses[index]
		if item.state.position >= c.version4Position && item.state.status.IsTerminal() && item.state.status != client.StatusFinal {
			c.assertTrue(item.state.retryID != uuid.Nil, item.origin, "%v has no retry_id", &item.state)
		}
	}
}
