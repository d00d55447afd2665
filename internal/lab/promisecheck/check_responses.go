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
	return a.problem != nil && !a.hasCode(client.CodeUnavailable, client.CodeInternalError, client.CodeHistoryPruned)
}

// isAbsent excludes the 404 of a submission, which is about its original, and that of a lookup with retry_of.
func (a *response) isAbsent() bool {
	return a.hasCode(client.CodeNotFound) && a.requestedPredecessor == 0 && (a.isLookup || a.request.isTransfer())
}

func (a *response) isAcknowledged() bool { return !a.isLookup && a.state.status != "" }

// isRememberedBy reports whether the node of later gave the response a before, and has kept its disk.
func (c *checker) isRememberedBy(a, later *origin) bool {
	return a.node == later.node && a.receivedAt.Before(later.sentAt) && !c.schedules[a.node].losesDisk(a.sentAt, later.receivedAt)
}

// findUnresolvedResponses returns an acknowledgement of each transfer that has neither an entry nor an
// expiry, unless the node has lost its disk since or stays down.
func (c *checker) findUnresolvedResponses() (unresolved []response) {
	for id, responses := range c.responsesByID {
		executed := c.entriesByID[id]
		index := slices.IndexFunc(responses, func(item *response) bool {
			if executed != nil && !item.state.isAfterEntry(executed) {
				return false
			}
			schedule := &c.schedules[item.node]
			return item.isAcknowledged() && !schedule.isDown && !schedule.losesDisk(item.sentAt, c.loadStart.Add(maxDuration)) &&
				!slices.ContainsFunc(responses, func(other *response) bool {
					return other.state.status == client.StatusExpired && (other.state.expiresAtMs >= item.state.expiresAtMs || c.reportsCancellation(other, item))
				})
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
					isSuperseded := later.state.hasFinalPosition() && later.state.position < item.state.predecessor
					return (later.isAbsent() || isSuperseded) && c.isRememberedBy(item.origin, later.origin)
				}), item.origin, "acknowledged %v, and later responded with 404 or an earlier attempt", &item.state)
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
			c.assertTrue(slices.ContainsFunc(c.responsesByID[item.getMarkedID()], func(sent *response) bool {
				return !sent.isLookup && sent.request.getDebtor() == item.getDebtor() && !sent.isRefused()
			}), nil, "the expiry marker %v belongs to no accepted transfer", item)
		} else if c.isHonestDebtor(item.content) {
			chain := chains[item.id]
			c.assertTrue(chain.isAdmitted(item, chain.attempt), nil, "%v repeats the ID of %v", item, chain.latest)
			chains[item.id] = idChain{item, chain.marker, item}
			isUnrecorded := item.getKind() == kindTimeout || item.getKind() == kindTokenRevocation || // checkTokens counts those.
				(item.getKind() == kindGovernance && slices.ContainsFunc(c.faults, labnet.Fault.IsGovernance))
			c.assertTrue(isUnrecorded || slices.ContainsFunc(c.responsesByID[item.id], func(sent *response) bool {
				return !sent.isLookup && sent.request == item.content && !sent.isRefused() && (chain.attempt == nil || sent.isRetry)
			}), nil, "%v was never sent, or always refused", item)
		}
	}
	for _, responses := range c.responsesByID {
		for _, item := range responses {
			switch {
			case item.isAcknowledged():
				c.assertTrue(item.state.content == item.request, item.origin, "a submission of amount %d got the response %v", item.request.amount, &item.state)
			case item.state.status != "":
				c.assertTrue(item.state.id == item.request.id, item.origin, "a lookup of %s got the response %v", item.request.id, &item.state)
			case item.hasCode(client.CodeIDConflict):
				c.assertTrue(slices.ContainsFunc(responses, func(other *response) bool { return other.request != item.request }),
					item.origin, "ID %s has a conflict, but was sent with one content only: %s", item.request.id, item.problem.Detail)
			case !item.isLookup && item.hasCode(client.CodeStalled, client.CodeSyncing, client.CodeOverloaded) && !c.isBeforeProvenEpoch(item):
				c.assertTrue(!slices.ContainsFunc(responses, func(earlier *response) bool {
					isNewAttempt := item.isRetry && earlier.state.status == client.StatusRejected
					return earlier.state.hasFinalPosition() && !isNewAttempt && earlier.state.content == item.request && c.isRememberedBy(earlier.origin, item.origin)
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
		c.assertTrue(len(c.markersByID[expired.id]) > 0, source, "reported %v, but the ledger has no expiry marker", expired)
	})
	for id, markers := range c.markersByID {
		for _, marker := range markers {
			c.checkMarker(marker, c.entriesByID[id], c.responsesByID[id])
		}
	}
}

// checkMarker requires that marker follows the expiry of an attempt other than executed, which may be nil.
func (c *checker) checkMarker(marker, executed *entry, responses []*response) {
	c.assertTrue(marker.status == client.StatusFinal, nil, "the expiry marker %v is not final", marker)
	c.assertTrue(slices.ContainsFunc(responses, func(sent *response) bool {
		// The default expiry of a submission without a response is unknown, and counts as 0.
		expiresAtMs := cmp.Or(sent.requestedExpiryMs, sent.state.expiresAtMs)
		return !sent.isLookup && !sent.isRefused() && expiresAtMs < marker.executedAtMs && (executed == nil || marker.isAfterEntry(executed) || expiresAtMs < executed.expiresAtMs)
	}), nil, "the expiry marker %v follows no expired attempt; the ID's entry is %v", marker, executed)
}

func (c *checker) checkAttempts() {
	c.visitStates(func(source *origin, expired *state) {
		if expired.status != client.StatusExpired {
			return
		}
		item := c.entriesByID[expired.id]
		c.assertTrue(item == nil || item.content != expired.content || expired.isAfterEntry(item) || (item.expiresAtMs > expired.expiresAtMs &&
			slices.ContainsFunc(c.responsesByID[item.id], func(sent *response) bool {
				return sent.requestedExpiryMs == item.expiresAtMs && sent.state.status != client.StatusExpired && !sent.isRefused()
			})), source, "reported %v, but the ledger has %v without an accepted later explicit expiry", expired, item)
	})
	for index := range c.responses {
		expired := &c.responses[index]
		if item := c.entriesByID[expired.request.id]; item != nil && expired.state.status == client.StatusExpired && !expired.state.isAfterEntry(item) {
			// An event may describe an earlier attempt. A response must be true of a current checkpoint.
			isRecent := expired.sentAt.Sub(time.UnixMilli(item.executedAtMs)) <= maxCurrentAge+clockError
			c.assertTrue(isRecent && item.position >= max(c.getKnownSize(expired.origin), c.getMinCurrentSize(expired.origin)),
				expired.origin, "reported %v, but every current checkpoint has %v", &expired.state, item)
		}
	}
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
