package promisecheck

import (
	"cmp"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
)

func (a *response) hasCode(codes ...string) bool {
	return a.problem != nil && slices.Contains(codes, a.problem.Code)
}

// isRefused excludes a lost response and a node that is shutting down, which may have stored the transfer.
func (a *response) isRefused() bool {
	return a.problem != nil && !a.hasCode(client.CodeUnavailable, client.CodeOutcomeUnknown, client.CodeInternalError, client.CodeHistoryPruned)
}

// isAbsent excludes the 404 of a submission, which is about its original.
func (a *response) isAbsent() bool {
	return a.hasCode(client.CodeNotFound) && (a.isLookup || a.request.isTransfer())
}

func (a *response) isAcknowledged() bool { return !a.isLookup && a.state.status != "" }

// isRememberedBy reports whether the node of later gave the response a before, and has kept its disk.
func (c *checker) isRememberedBy(a, later *origin) bool {
	return a.node == later.node && a.receivedAt.Before(later.sentAt) && !c.schedules[a.node].losesDisk(a.sentAt, later.receivedAt)
}

// isResolved reports whether id has an entry, or an expiry marker that a node has reported.
func (c *checker) isResolved(id uuid.UUID) bool {
	isExpired := func(item *response) bool { return item.state.status == client.StatusExpired }
	return c.entriesByID[id] != nil || (c.findOutcome(id) != nil && slices.ContainsFunc(c.responsesByID[id], isExpired))
}

// findUnresolvedResponses returns an acknowledgement of each transfer for which isResolved is false,
// unless the node has lost its disk since or stays down.
func (c *checker) findUnresolvedResponses() (unresolved []response) {
	for id, responses := range c.responsesByID {
		index := slices.IndexFunc(responses, func(item *response) bool {
			schedule := &c.schedules[item.node]
			return !c.isResolved(id) && item.isAcknowledged() && !schedule.isDown && !schedule.losesDisk(item.sentAt, c.loadStart.Add(maxDuration))
		})
		if index >= 0 {
			unresolved = append(unresolved, *responses[index])
		}
	}
	return unresolved
}

func (c *checker) checkAcknowledgements() {
	for _, item := range c.findUnresolvedResponses() {
		c.assertTrue(false, item.origin, "%v never became terminal", item.state)
	}
	for _, responses := range c.responsesByID {
		for _, item := range responses {
			if item.isAcknowledged() {
				c.assertTrue(!slices.ContainsFunc(responses, func(later *response) bool {
					return later.isAbsent() && c.isRememberedBy(item.origin, later.origin)
				}), item.origin, "acknowledged %v, and later responded with 404", &item.state)
			}
		}
	}
}

// wasSent reports whether a node may have accepted a submission of operation.
func (c *checker) wasSent(operation content) bool {
	return slices.ContainsFunc(c.responsesByID[operation.id], func(sent *response) bool { return !sent.isLookup && sent.request == operation && !sent.isRefused() })
}

// hasSubmission reports whether a node may have accepted any content for id of the debtor of item.
func (c *checker) hasSubmission(id uuid.UUID, item *entry) bool {
	return slices.ContainsFunc(c.responsesByID[id], func(sent *response) bool {
		return !sent.isLookup && sent.request.getDebtor() == item.getDebtor() && !sent.isRefused()
	})
}

// isWrittenByNode reports whether item needs no submission of its own content.
func (c *checker) isWrittenByNode(item *entry) bool {
	switch item.getKind() {
	case kindTimeout, kindTokenRevocation: // checkDecisions and checkTokens count those.
		return true
	case kindFence:
		return slices.ContainsFunc(c.tokens, func(token tokenReport) bool {
			return c.getMemberName(token.creatorNode) == item.getDebtor() && c.mayHaveFence(token, item.position+1)
		})
	case kindCancellation:
		return c.mayBeCutOff(item)
	case kindGovernance:
		return slices.ContainsFunc(c.faults, labnet.Fault.IsGovernance)
	case kindExpiryMarker:
		return c.hasSubmission(item.getMarkedID(), item)
	}
	return false
}

func (c *checker) checkIDs() {
	outcomes := map[outcomeKey]*entry{}
	for index := range c.ledger {
		item := &c.ledger[index]
		key := item.getOutcomeKey()
		if item.isExpiryMarker {
			key.id = item.getMarkedID()
		} else if !c.isHonestDebtor(item.content) {
			continue
		}
		outcomes[key] = cmp.Or(outcomes[key], item)
		c.assertTrue(outcomes[key] == item, nil, "%v is a second outcome of the ID of %v", item, outcomes[key])
		c.assertTrue(c.isWrittenByNode(item) || (!item.isExpiryMarker && c.wasSent(item.content)) || c.isExpiryOfOutdatedBatch(item), nil, "%v was never sent, or always refused", item)
	}
	for _, responses := range c.responsesByID {
		for _, item := range responses {
			switch {
			case item.isAcknowledged():
				hasCancellation := item.state.id == item.request.id && (item.request.getKind() == kindCancellation || item.state.getKind() == kindCancellation)
				c.assertTrue(item.state.content == item.request || hasCancellation, item.origin, "a submission of amount %d got the response %v", item.request.amount, &item.state)
			case item.state.status != "":
				c.assertTrue(item.state.id == item.request.id, item.origin, "a lookup of %s got the response %v", item.request.id, &item.state)
			case item.hasCode(client.CodeIDConflict):
				c.assertTrue(slices.ContainsFunc(responses, func(other *response) bool {
					return other.request != item.request && other.request.getKind() != kindCancellation
				}),
					item.origin, "ID %s has a conflict, but was sent with one content only: %s", item.request.id, item.problem.Detail)
			case !item.isLookup && item.hasCode(client.CodeStalled, client.CodeSyncing, client.CodeOverloaded) && !c.isBeforeProvenEpoch(item) && !c.isUndecodedBulkRequest(item):
				c.assertTrue(!slices.ContainsFunc(responses, func(earlier *response) bool {
					return earlier.state.hasFinalPosition() && earlier.state.content == item.request && c.isRememberedBy(earlier.origin, item.origin)
				}), item.origin, "a repeat of the final transfer %s was refused: %s", item.request.id, item.problem.Detail)
			}
		}
	}
}

func (c *checker) checkExpiries() {
	for _, item := range c.entriesByID {
		canExecuteLate := item.getKind() == kindCancellation || item.getKind() == kindTokenRevocation || item.getKind() == kindFence
		c.assertTrue((item.status == client.StatusExpired) == (item.executedAtMs > item.expiresAtMs && !canExecuteLate),
			nil, "%v executed %d ms after its expiry", item, item.executedAtMs-item.expiresAtMs)
	}
	c.visitStates(func(source *origin, expired *state) {
		if expired.status != client.StatusExpired || !c.isHonestDebtor(expired.content) {
			return
		}
		c.assertTrue(source.receivedAt.IsZero() || source.receivedAt.Add(clockError).After(time.UnixMilli(expired.expiresAtMs)), source, "%v precedes its expiry", expired)
		outcome := c.findOutcome(expired.id)
		c.assertTrue(outcome != nil && (outcome.isExpiryMarker || outcome.status == client.StatusExpired), source, "reported %v, but the ledger has %v", expired, outcome)
	})
	for id, markers := range c.markersByID {
		for _, marker := range markers {
			c.checkMarker(marker, c.entriesByID[id], c.responsesByID[id])
		}
	}
}

// checkMarker requires that marker follows the expiry of an attempt, and that executed is nil.
func (c *checker) checkMarker(marker, executed *entry, responses []*response) {
	c.assertTrue(marker.status == client.StatusFinal, nil, "the expiry marker %v is not final", marker)
	c.assertTrue(executed == nil && slices.ContainsFunc(responses, func(sent *response) bool {
		// The default expiry of a submission without a response is unknown, and counts as 0.
		return !sent.isLookup && !sent.isRefused() && cmp.Or(sent.requestedExpiryMs, sent.state.expiresAtMs) < marker.executedAtMs
	}), nil, "the expiry marker %v follows no expired attempt; the ID's entry is %v", marker, executed)
}

func (c *checker) checkMemos() { c.visitStates(c.checkMemo) }

func (c *checker) checkMemo(source *origin, actual *state) {
	if !c.isHonestDebtor(actual.content) {
		return
	}
	var expected string
	switch fields := actual.getDetails(); {
	case len(c.markersByID[actual.getMarkedID()]) > 0 || !actual.involvesMember(c.getMemberName(source.node)):
	case actual.memoChecksum == 0 && source.hasRetiringKey && c.isAfterKeyChange(source, c.memberIndexes[actual.getDebtor()]):
		// The response to a key without authority has no memos.
	case actual.isTransfer() || fields.kind == kindReturn || fields.kind == kindRecall:
		expected = actual.getMemo()
	case actual.isDecision() && (actual.status == client.StatusFinal || actual.memoChecksum != 0):
		expected = content{id: fields.originalID}.getMemo()
	}
	c.assertTrue(actual.memoChecksum == computeChecksum(expected), source, "%v has memo checksum %d, expected the memo %q", actual, actual.memoChecksum, expected)
}
