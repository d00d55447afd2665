package promisecheck

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
)

// Each function here is a documented exception to a rule, and requires evidence of its cause in the record.

// isBeforeProvenEpoch reports whether refusal is that of a node which has not reached its last proven epoch (docs/api.md,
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
