package promisecheck

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
)

func (c *checker) checkRetryLookups() {
	for index := range c.responses {
		switch item := &c.responses[index]; {
		case item.requestedPredecessor == 0:
		case item.state.status != "":
			isPaid := item.state.status == client.StatusFinal || item.state.status == client.StatusReserved
			c.assertTrue(isPaid || item.state.predecessor >= item.requestedPredecessor, item.origin, "a lookup with retry_of %d reported the earlier %v", item.requestedPredecessor-1, &item.state)
		case item.hasCode(client.CodeNotFound):
			c.checkAbsentRetry(item)
		}
	}
}

// checkAbsentRetry requires that the node of lookup has not acknowledged the retry, and that its checkpoint has no outcome of it.
func (c *checker) checkAbsentRetry(lookup *response) {
	id, checkpoint := lookup.request.id, lookup.problem.Checkpoint
	isAcknowledged := slices.ContainsFunc(c.responsesByID[id], func(earlier *response) bool {
		return earlier.isAcknowledged() && earlier.state.predecessor >= lookup.requestedPredecessor && c.isRememberedBy(earlier.origin, lookup.origin)
	})
	isOutcome := func(item *entry) bool {
		return item != nil && item.position >= lookup.requestedPredecessor && item.position < int64(checkpoint.LedgerSize)
	}
	c.assertTrue(checkpoint != nil && !isAcknowledged && !isOutcome(c.entriesByID[id]) && !slices.ContainsFunc(c.markersByID[id], isOutcome),
		lookup.origin, "404 at checkpoint %+v for retry_of %d of %v", checkpoint, lookup.requestedPredecessor-1, state{content: lookup.request})
}
