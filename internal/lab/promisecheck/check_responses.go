package promisecheck

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

func (a *answer) hasCode(codes ...string) bool {
	return a.problem != nil && slices.Contains(codes, a.problem.Code)
}

// isRefused excludes a lost response and a node that is shutting down, which may have stored the transfer.
func (a *answer) isRefused() bool {
	return a.problem != nil && !a.hasCode(client.CodeUnavailable, client.CodeInternalError, client.CodeHistoryPruned)
}

func (a *answer) isAcknowledged() bool { return !a.isLookup && a.state.status != "" }

// isRememberedBy reports whether the node of later gave the answer a before, and has kept its disk.
func (c *checker) isRememberedBy(a, later *origin) bool {
	return a.node == later.node && a.receivedAt.Before(later.sentAt) && !c.schedules[a.node].losesDisk(a.sentAt, later.receivedAt)
}

// findUnresolvedAnswers returns an acknowledgement of each transfer that has neither an entry nor an
// expiry, unless the node has lost its disk since or stays down.
func (c *checker) findUnresolvedAnswers() (unresolved []answer) {
	for id, answers := range c.answersByID {
		executed, marker := c.entriesByID[id], c.markersByID[id]
		index := slices.IndexFunc(answers, func(item *answer) bool {
			isCanceled := marker != nil && marker.isVersion2 && !item.state.isAfterEntry(marker) && marker.executedAtMs <= item.state.expiresAtMs
			if isCanceled || (executed != nil && !item.state.isAfterEntry(executed)) {
				return false
			}
			schedule := &c.schedules[item.node]
			return item.isAcknowledged() && !schedule.isDown && !schedule.losesDisk(item.sentAt, c.loadStart.Add(maxDuration)) &&
				!slices.ContainsFunc(answers, func(other *answer) bool {
					return other.state.status == client.StatusExpired && other.state.expiresAtMs >= item.state.expiresAtMs
				})
		})
		if index >= 0 {
			unresolved = append(unresolved, *answers[index])
		}
	}
	return unresolved
}

func (c *checker) checkAcknowledgements() {
	for _, item := range c.findUnresolvedAnswers() {
		c.assertTrue(false, item.origin, "%v never became terminal", item.state)
	}
	for _, answers := range c.answersByID {
		for _, item := range answers {
			if item.isAcknowledged() {
				c.assertTrue(!slices.ContainsFunc(answers, func(later *answer) bool {
					return later.hasCode(client.CodeNotFound) && c.isRememberedBy(item.origin, later.origin)
				}), item.origin, "acknowledged %v, and later answered 404", &item.state)
			}
		}
	}
}

// idChain is the last entries of one ID, each of which may be nil.
type idChain struct{ attempt, marker, latest *entry }

// isAdmitted reports whether item may be the next entry. sameKind is the last one of its kind.
func (c idChain) isAdmitted(item, sameKind *entry) bool {
	if !item.isVersion2 || c.latest == nil {
		return sameKind == nil
	}
	return item.predecessor == c.latest.position+1 && (c.attempt == nil || c.attempt.reason == "AM04")
}

func (c *checker) checkIDs() {
	chains := map[uuid.UUID]idChain{}
	for index := range c.ledger {
		if item := &c.ledger[index]; item.isExpiryMarker {
			chain := chains[item.getMarkedID()]
			c.assertTrue(chain.isAdmitted(item, chain.marker), nil, "the expiry marker %v is repeated, or follows %v", item, chain.attempt)
			chains[item.getMarkedID()] = idChain{chain.attempt, item, item}
			c.assertTrue(slices.ContainsFunc(c.answersByID[item.getMarkedID()], func(sent *answer) bool {
				return !sent.isLookup && sent.request.getDebtor() == item.getDebtor() && !sent.isRefused()
			}), nil, "the expiry marker %v belongs to no accepted transfer", item)
		} else if c.isHonestDebtor(item.content) {
			chain := chains[item.id]
			c.assertTrue(chain.isAdmitted(item, chain.attempt), nil, "%v repeats the ID of %v", item, chain.latest)
			chains[item.id] = idChain{item, chain.marker, item}
			c.assertTrue(slices.ContainsFunc(c.answersByID[item.id], func(sent *answer) bool {
				return !sent.isLookup && sent.request == item.content && !sent.isRefused() && (chain.attempt == nil || !item.isVersion2 || sent.isRetry)
			}), nil, "%v was never sent, or always refused", item)
		}
	}
	for _, answers := range c.answersByID {
		for _, item := range answers {
			switch {
			case item.isAcknowledged():
				c.assertTrue(item.state.content == item.request, item.origin, "a submission of amount %d was answered with %v", item.request.amount, &item.state)
			case item.state.status != "":
				c.assertTrue(item.state.id == item.request.id, item.origin, "a lookup of %s was answered with %v", item.request.id, &item.state)
			case item.hasCode(client.CodeIDConflict):
				c.assertTrue(slices.ContainsFunc(answers, func(other *answer) bool { return other.request != item.request }),
					item.origin, "ID %s has a conflict, but was sent with one content only: %s", item.request.id, item.problem.Detail)
			case !item.isLookup && !item.isRetry && item.hasCode(client.CodeStalled, client.CodeSyncing, client.CodeOverloaded):
				c.assertTrue(!slices.ContainsFunc(answers, func(earlier *answer) bool {
					return earlier.state.hasFinalPosition() && earlier.state.content == item.request && c.isRememberedBy(earlier.origin, item.origin)
				}), item.origin, "a repeat of the final transfer %s was refused: %s", item.request.id, item.problem.Detail)
			}
		}
	}
}

func (c *checker) checkExpiries() {
	for _, item := range c.entriesByID {
		c.assertTrue(item.executedAtMs <= item.expiresAtMs, nil, "%v executed %d ms after its expiry", item, item.executedAtMs-item.expiresAtMs)
	}
	c.visitStates(func(source *origin, expired *state) {
		if expired.status != client.StatusExpired {
			return
		}
		c.assertTrue(source.receivedAt.IsZero() || source.receivedAt.Add(clockError).After(time.UnixMilli(expired.expiresAtMs)), source, "%v precedes its expiry", expired)
		item := c.entriesByID[expired.id]
		c.assertTrue(item == nil || item.content != expired.content || expired.isAfterEntry(item) || (item.expiresAtMs > expired.expiresAtMs &&
			slices.ContainsFunc(c.answersByID[item.id], func(sent *answer) bool { return sent.requestedExpiryMs == item.expiresAtMs })),
			source, "reported %v, but the ledger has %v without a later explicit expiry", expired, item)
		c.assertTrue(c.markersByID[expired.id] != nil || slices.ContainsFunc(c.answersByID[expired.id], func(sent *answer) bool { return sent.isClientSigned }),
			source, "reported %v, which the node signed, but the ledger has no expiry marker", expired)
	})
	for id, marker := range c.markersByID {
		c.checkMarker(marker, c.entriesByID[id], c.answersByID[id])
	}
}

// checkMarker requires that marker follows the expiry of an attempt other than executed, which may be nil.
func (c *checker) checkMarker(marker, executed *entry, answers []*answer) {
	c.assertTrue(marker.status == client.StatusFinal, nil, "the expiry marker %v is not final", marker)
	c.assertTrue(slices.ContainsFunc(answers, func(sent *answer) bool {
		// The default expiry of a submission without a response is unknown, and counts as 0.
		expiresAtMs := cmp.Or(sent.requestedExpiryMs, sent.state.expiresAtMs)
		return !sent.isLookup && !sent.isRefused() && expiresAtMs < marker.executedAtMs && (executed == nil || marker.isAfterEntry(executed) || expiresAtMs < executed.expiresAtMs)
	}), nil, "the expiry marker %v follows no expired attempt; the ID's entry is %v", marker, executed)
}

func (c *checker) checkMemos() {
	c.visitStates(func(source *origin, actual *state) {
		if !c.isHonestDebtor(actual.content) {
			return
		}
		var expected uint32
		if isMarker := c.markersByID[actual.getMarkedID()] != nil; !isMarker && actual.involvesMember(devnet.GetMemberName(source.node)) {
			expected = computeChecksum(actual.getMemo())
		}
		c.assertTrue(actual.memoChecksum == expected, source, "%v has memo checksum %d, expected %d", actual, actual.memoChecksum, expected)
	})
}

func (c *checker) checkErrors() {
	for _, err := range c.nodeExits {
		c.assertTrue(false, nil, "%v", err)
	}
	for _, item := range c.problems {
		isRefusal := item.Status == http.StatusTooManyRequests || item.Status == http.StatusServiceUnavailable
		c.assertTrue(item.Code != "" && item.Code != client.CodeInternalError && (!isRefusal || (item.IsRetryable && item.hasRetryAfter)),
			item.origin, "HTTP %d with code %q, retryable %t, Retry-After %t: %s", item.Status, item.Code, item.IsRetryable, item.hasRetryAfter, item.Detail)
	}
	for index := range c.answers {
		item := &c.answers[index]
		switch isPermanent := item.problem != nil && !item.problem.IsRetryable; {
		case item.isMalformed:
			c.assertTrue(item.state.status == "" && (!isPermanent || item.hasCode(client.CodeInvalidField) && item.problem.Field != ""),
				item.origin, "an amount with three decimal digits got status %q and problem %v", item.state.status, item.problem)
		case isPermanent:
			isPastExpiry := item.problem.Reason == "DT01" && item.requestedExpiryMs != 0 && item.receivedAt.Add(clockError).After(time.UnixMilli(item.requestedExpiryMs))
			needsExplicitExpiry := item.problem.Reason == "DT01" && item.requestedExpiryMs == 0 && c.markersByID[item.request.id] != nil &&
				c.schedules[item.node].losesDisk(c.loadStart, item.receivedAt)
			c.assertTrue(isPastExpiry || needsExplicitExpiry || item.hasCode(client.CodeIDConflict, client.CodeBatchRefused, client.CodeHistoryPruned),
				item.origin, "the valid request for %s got a permanent error: %v", item.request.id, item.problem)
		}
	}
}
