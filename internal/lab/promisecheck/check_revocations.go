package promisecheck

import (
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

// maxMarkerDelay is the ledger time within which a current node must get one of its due expiry markers finalized.
const maxMarkerDelay = 5 * time.Second

func (c *checker) checkTokens() {
	paymentsBySecret := map[string][]*response{}
	for index := range c.responses {
		if item := &c.responses[index]; item.secret != "" {
			paymentsBySecret[item.secret] = append(paymentsBySecret[item.secret], item)
		}
	}
	requestedCounts, succeededCounts, entryCounts := map[string]int{}, map[string]int{}, map[string]int{}
	var nameRevocationIDs []uuid.UUID
	c.checkCutoffs()
	for _, token := range c.tokens {
		for _, payment := range paymentsBySecret[token.secret] {
			c.checkFence(token, payment)
			c.checkTokenPayment(token, payment, paymentsBySecret[token.secret])
		}
		member := c.getMemberName(token.creatorNode)
		requestedCounts[member]++
		if len(c.listNodes(c.getMember(token.creatorNode))) > 1 { // A member's only node revokes without waiting for the entry.
			nameRevocationIDs = append(nameRevocationIDs, token.nameRevocationIDs...)
			if token.revocation != nil {
				succeededCounts[member]++
				hasNameEntry := slices.ContainsFunc(c.ledger, func(item entry) bool { return slices.Contains(token.nameRevocationIDs, item.id) })
				c.assertTrue(hasNameEntry || c.mayHaveFence(token, int64(len(c.ledger))), token.revocation, "the ledger has no revocation of the token's name")
			}
		} else if token.revocation != nil && c.hadTimeToPublish(token.creatorNode) {
			succeededCounts[member]++
		}
	}
	for index := range c.ledger {
		if item := &c.ledger[index]; item.getKind() == kindTokenRevocation && !slices.Contains(nameRevocationIDs, item.id) {
			entryCounts[item.getDebtor()]++
		}
	}
	for member := range c.memberIndexes {
		if actual := entryCounts[member]; actual+requestedCounts[member] > 0 {
			c.assertTrue(succeededCounts[member] <= actual && actual <= requestedCounts[member], nil,
				"the ledger has %d token revocations of %s, expected %d to %d", actual, member, succeededCounts[member], requestedCounts[member])
		}
	}
}

// hadTimeToPublish reports whether node stayed current for maxCurrentAge after the load and its faults, on a protocol
// version that has entries for revocations.
func (c *checker) hadTimeToPublish(node int) bool {
	isCurrentAfter := func(start time.Time) func(checkpointReport) bool {
		return func(checkpoint checkpointReport) bool { return checkpoint.IsCurrent && checkpoint.Time.After(start) }
	}
	checkpoints := c.checkpointsByNode[node]
	index := slices.IndexFunc(checkpoints, isCurrentAfter(c.loadEnd))
	return index >= 0 && len(c.ledger) > 0 &&
		slices.ContainsFunc(checkpoints, isCurrentAfter(checkpoints[index].Time.Add(maxCurrentAge)))
}

// checkTokenPayment judges one of payments, each of which has a new ID.
func (c *checker) checkTokenPayment(token tokenReport, payment *response, payments []*response) {
	if payment.hasCode(client.CodeUnauthenticated) && payment.receivedAt.Before(token.revocationSentAt) {
		wasAccepted := slices.ContainsFunc(payments, func(earlier *response) bool {
			return earlier.node == payment.node && earlier.isAcknowledged() && earlier.receivedAt.Before(payment.sentAt)
		})
		c.assertTrue(!wasAccepted && payment.node != token.creatorNode, payment.origin, "the node lost a token: %v", payment.problem)
	}
	revocation := token.revocation
	if revocation == nil || payment.sentAt.Before(revocation.receivedAt) {
		return
	}
	hasEntry := token.revokedSize > 0 && c.getKnownSize(payment.origin) >= token.revokedSize
	if delay := payment.sentAt.Sub(revocation.receivedAt); payment.node == revocation.node || hasEntry || delay > maxCurrentAge {
		c.assertTrue(!payment.isAcknowledged() && c.entriesByID[payment.request.id] == nil, payment.origin,
			"accepted transfer %s from a token, %v after node %d revoked it", payment.request.id, delay, revocation.node)
	}
}

// findKeylessRange returns the entries that revoked and replaced the payment key of member, or nil.
func (c *checker) findKeylessRange(member int) (revocation, rotation *entry) {
	name := c.getMemberName(member)
	for index := range min(c.rotationSizes[member], int64(len(c.ledger))) {
		if item := &c.ledger[index]; item.getKind() == kindGovernance && item.getDebtor() == name {
			revocation, rotation = rotation, item
		}
	}
	return revocation, rotation
}

// checkMarkersWithoutKey requires a marker between the revocation and the replacement of a payment key, if one was due.
// It limits no single marker's delay, since other faults overlap.
func (c *checker) checkMarkersWithoutKey() {
	for member := range c.rotationSizes {
		revocation, rotation := c.findKeylessRange(member)
		// From protocol version 4 on, which has no markers, only a registered key ends an attempt.
		if revocation == nil || c.version4Position <= revocation.position {
			continue
		}
		endPosition := min(rotation.position, c.version4Position)
		hasMarker := slices.ContainsFunc(c.ledger[revocation.position:endPosition], func(item entry) bool {
			// The revoked key signs until the end of its epoch.
			return item.isExpiryMarker && item.getDebtor() == revocation.getDebtor() && item.executedAtMs > revocation.executedAtMs+keyRevocationAttemptLifetime.Milliseconds()
		})
		for index := range c.responses {
			if item := &c.responses[index]; c.getMember(item.node) == member && c.isMarkerDue(item, revocation, rotation) {
				c.assertTrue(hasMarker, item.origin, "%v got no expiry marker before the key rotation or activation at position %d", &item.state, endPosition)
			}
		}
	}
}

// isMarkerDue reports whether item acknowledged an attempt that expired unpaid after revocation, and its node then
// ran for maxMarkerDelay before rotation and before the activation of protocol version 4.
func (c *checker) isMarkerDue(item *response, revocation, rotation *entry) bool {
	isUnpaid := item.isAcknowledged() && item.state.status == client.StatusPending && c.entriesByID[item.request.id] == nil
	expiresAt := time.UnixMilli(item.state.expiresAtMs)
	if !isUnpaid || item.request.getDebtor() != revocation.getDebtor() || expiresAt.Add(-keyRevocationAttemptLifetime).UnixMilli() < revocation.executedAtMs {
		return false
	}
	deadline := expiresAt.Add(maxMarkerDelay)
	wasDown := slices.ContainsFunc(c.schedules[item.node].downtimes, func(downtime interval) bool {
		return downtime.start.Before(deadline.Add(clockError)) && downtime.start.Add(faultDelay).After(item.sentAt)
	})
	return !wasDown && slices.ContainsFunc(c.checkpointsByNode[item.node], func(checkpoint checkpointReport) bool {
		return checkpoint.IsCurrent && checkpoint.Time.After(deadline) && int64(checkpoint.LedgerSize) <= min(rotation.position, c.version4Position-1)
	})
}
