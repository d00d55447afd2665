package promisecheck

import (
	"net/http"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
)

func (c *checker) checkErrors() {
	for _, err := range c.nodeExits {
		c.assertTrue(false, nil, "%v", err)
	}
	for _, item := range c.problems {
		isRefusal := item.Status == http.StatusTooManyRequests || item.Status == http.StatusServiceUnavailable
		c.assertTrue(item.Code != "" && item.Code != client.CodeInternalError && (!isRefusal || (item.IsRetryable && item.hasRetryAfter)),
			item.origin, "HTTP %d with code %q, retryable %t, Retry-After %t: %s", item.Status, item.Code, item.IsRetryable, item.hasRetryAfter, item.Detail)
	}
	for index := range c.responses {
		item := &c.responses[index]
		switch isPermanent := item.problem != nil && !item.problem.IsRetryable; {
		case item.isMalformed:
			c.assertTrue(item.state.status == "" && (!isPermanent || item.hasCode(client.CodeInvalidField) && item.problem.Field != ""),
				item.origin, "an amount with three decimal digits got status %q and problem %v", item.state.status, item.problem)
		case isPermanent:
			c.assertTrue(c.hasCause(item), item.origin, "the valid %s %s got a permanent error: %v", item.request.getKind(), item.request.id, item.problem)
		}
	}
}

func (c *checker) isAfterKeyChange(source *origin, member int) bool {
	changedAt := c.findKeyChange(member)
	return !changedAt.IsZero() && source.receivedAt.After(changedAt)
}

// refusesRevokedRecall reports whether operation is the refusal of a recall that a cutoff has ended.
func (c *checker) refusesRevokedRecall(operation content) bool {
	return operation.getKind() == kindRecallRefusal && slices.ContainsFunc(c.responses, func(sent response) bool {
		if sent.request.getKind() != kindRecall || sent.request.getDetails().originalID != operation.getDetails().originalID {
			return false
		}
		recall := c.entriesByID[sent.request.id]
		return recall != nil && recall.reason == "DS02"
	})
}

// hasCause reports whether the record explains the permanent error of item.
func (c *checker) hasCause(item *response) bool {
	switch {
	case item.problem.Reason == "DT01" && item.requestedExpiryMs != 0:
		return item.receivedAt.Add(clockError).After(time.UnixMilli(item.requestedExpiryMs))
	case item.hasCode(client.CodeKeyNotAuthorized):
		member := c.memberIndexes[item.request.getDebtor()]
		rotationSize := c.rotationSizes[member]
		return c.isAfterKeyChange(item.origin, member) && (item.hasRetiringKey || rotationSize == 0 || c.getKnownSize(item.origin) < rotationSize)
	case item.hasCode(client.CodeOutdatedSignature):
		return c.hasOutdatedBatch(item)
	case item.hasCode(client.CodeUnauthenticated):
		return item.secret != "" // checkTokens requires a cause.
	case item.problem.Field == "retry_of":
		return item.hasRetryOf
	case item.hasCode(client.CodeNotFinal) && c.refusesRevokedRecall(item.request):
		return true
	case item.hasCode(client.CodeNotFinal):
		original := c.entriesByID[item.request.getDetails().originalID]
		isDecidable := item.request.isDecision() && original != nil && original.status == client.StatusReserved
		return !item.request.isTransfer() && !isDecidable && !c.isSettled(original, c.getKnownSize(item.origin))
	}
	return item.hasCode(client.CodeIDConflict, client.CodeBatchRefused, client.CodeHistoryPruned)
}
