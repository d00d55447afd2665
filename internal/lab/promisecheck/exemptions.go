package promisecheck

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

// Each function here is a documented exception to a rule, and requires evidence of its cause in the record.

const (
	// minCPUWait is how long a request waits for CPU time before a node refuses it.
	minCPUWait = 2 * time.Second
	// maxSaturationDistance is the longest time between two refusals that count as one saturation.
	maxSaturationDistance = 5 * time.Second
)

// isBeforeProvenEpoch reports whether refusal is that of a node which has not reached its last proven epoch (docs/reference/api.md,
// Node states). Some node must have reported that epoch, and this one must not have before the request.
func (c *checker) isBeforeProvenEpoch(refusal *response) bool {
	var ownEpoch, provenEpoch uint32
	_, epochs, _ := strings.Cut(refusal.problem.Detail, "catching up from epoch ")
	if _, err := fmt.Sscanf(epochs, "%d to epoch %d", &ownEpoch, &provenEpoch); err != nil {
		return false
	}
	isProvenEpoch := func(item checkpointReport) bool { return item.Epoch >= provenEpoch }
	wasReached := slices.ContainsFunc(c.checkpointsByNode[refusal.node], func(item checkpointReport) bool {
		return isProvenEpoch(item) && c.isRememberedBy(item.origin, refusal.origin)
	})
	return refusal.hasCode(client.CodeSyncing) && refusal.problem.IsRetryable && ownEpoch < provenEpoch && !wasReached && slices.ContainsFunc(c.checkpoints, isProvenEpoch)
}

// isUndecodedBulkRequest reports whether a saturated node refused a bulk request before it read the IDs (docs/architecture.md, Overload).
// The request must have waited for CPU time, or the node must have refused new work of another request at that time.
// A saturated node still serves each member's share, so it must also have acknowledged a submission around that time.
func (c *checker) isUndecodedBulkRequest(refusal *response) bool {
	path, _, _ := strings.Cut(refusal.path, "?")
	isBulk := strings.HasSuffix(path, "/bulk") || strings.HasSuffix(path, "/concurrent")
	if !isBulk || !refusal.hasCode(client.CodeOverloaded) || !refusal.problem.IsRetryable {
		return false
	}
	isServing := slices.ContainsFunc(c.responses, func(other response) bool {
		return other.node == refusal.node && other.isAcknowledged() &&
			other.receivedAt.After(refusal.sentAt.Add(-maxSaturationDistance)) && other.sentAt.Before(refusal.receivedAt.Add(maxSaturationDistance))
	})
	if !isServing {
		return false
	}
	if strings.Contains(refusal.problem.Detail, "CPU time") {
		return refusal.receivedAt.Sub(refusal.sentAt) >= minCPUWait
	}
	return strings.Contains(refusal.problem.Detail, "exceeds its fair share") && slices.ContainsFunc(c.responses, func(other response) bool {
		if other.node != refusal.node || other.origin == refusal.origin || !other.hasCode(client.CodeOverloaded) || other.receivedAt.Sub(refusal.receivedAt).Abs() > maxSaturationDistance {
			return false
		}
		outcome := c.findOutcome(other.request.id)
		return outcome == nil || outcome.executedAtMs > other.sentAt.UnixMilli()
	})
}

// isBeyondRetention reports whether the retention period explains problem (docs/reference/node.md, Requests for
// missing history): the request needs an older entry, and is no look-up of one of the own member's entries.
func (c *checker) isBeyondRetention(source *origin, problem *client.Problem) bool {
	position, isFound := findRequestedPosition(source.path)
	isLookup := !isFound
	if problem.Position != nil {
		position, isFound = *problem.Position, true
	} else if unpaid := c.findRetriableOutcome(source.path); unpaid != nil && problem.IsRetryable {
		position, isFound = uint64(unpaid.position), true
	}
	if c.retention == 0 || problem.Code != client.CodeHistoryPruned || !isFound || position >= uint64(len(c.ledger)) {
		return false
	}
	item := &c.ledger[position]
	isOwn := item.getDebtor() == c.getMemberName(source.node) || (item.involvesMember(c.getMemberName(source.node)) && item.status != client.StatusExpired)
	return (!isLookup || !isOwn) && time.UnixMilli(item.executedAtMs).Add(c.retention).Before(source.receivedAt.Add(clockError))
}

// findRetriableOutcome returns the expiry marker or the lack of funds, from before protocol version 4, of the ID that path looks up, or nil.
// A 410 states no position for those, because that would mean that the ID must not be paid again.
func (c *checker) findRetriableOutcome(path string) *entry {
	path, _, _ = strings.Cut(path, "?")
	path = strings.TrimSuffix(path, "/receipt")
	id, _ := uuid.Parse(path[strings.LastIndex(path, "/")+1:]) // An invalid ID is zero, which has no outcome.
	if outcome := c.findOutcome(id); outcome != nil && outcome.position < c.version4Position && (outcome.isExpiryMarker || outcome.reason == "AM04") {
		return outcome
	}
	return nil
}

// findRequestedPosition returns the first position that the request for a ledger page or a consistency proof needs.
func findRequestedPosition(path string) (_ uint64, isFound bool) {
	_, rawQuery, _ := strings.Cut(path, "?")
	query, _ := url.ParseQuery(rawQuery) // An invalid query has no position.
	position, err := strconv.ParseUint(cmp.Or(query.Get("from"), query.Get("old_size")), 10, 64)
	if query.Has("old_size") {
		position--
	}
	return position, err == nil
}

// isLaterAttempt reports whether item is another attempt than the one that earlier acknowledged, and one that a node
// can have admitted only under the new payment key. The expiry identifies an attempt, since a repeat never changes it.
func (c *checker) isLaterAttempt(item *entry, earlier *response) bool {
	_, rotation := c.findKeylessRange(c.memberIndexes[item.getDebtor()])
	return item.expiresAtMs != earlier.state.expiresAtMs && slices.ContainsFunc(c.responsesByID[item.id], func(later *response) bool {
		hasExpiry := later.requestedExpiryMs == item.expiresAtMs ||
			(later.requestedExpiryMs == 0 && item.expiresAtMs-c.defaultLifetimeMs >= rotation.executedAtMs)
		return !later.isLookup && !later.isRefused() && !later.hasRetiringKey && later.request == item.content && hasExpiry &&
			later.receivedAt.Add(clockError).After(time.UnixMilli(rotation.executedAtMs))
	})
}
