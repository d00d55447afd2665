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

// isVersion1Marker reports whether marker was built in protocol version 1, even if it executed later. It tells no other
// node what expired (docs/submission.md, Expiry). A node builds none once its current checkpoints follow the activation.
func (c *checker) isVersion1Marker(marker *entry) bool {
	if !marker.isVersion2 {
		return true
	}
	requestedAtMs := marker.expiresAtMs - c.defaultLifetimeMs
	return !marker.hasAttemptCopy && c.version1Size > 0 && requestedAtMs <= c.ledger[c.version1Size].executedAtMs+maxCurrentAge.Milliseconds()
}

// reportsCancellation reports whether expired is the outcome of the acknowledged attempt, at the same node, after another
// attempt's marker canceled it. It has the expiry of the marker's attempt, which is earlier (docs/submission.md, Expiry).
func (c *checker) reportsCancellation(expired, acknowledged *response) bool {
	return c.isRememberedBy(acknowledged.origin, expired.origin) && expired.state.predecessor >= acknowledged.state.predecessor &&
		slices.ContainsFunc(c.markersByID[acknowledged.request.id], func(marker *entry) bool {
			return marker.isVersion2 && !acknowledged.state.isAfterEntry(marker) && marker.executedAtMs <= acknowledged.state.expiresAtMs
		})
}

// isRetryOfRejection reports whether retry names the tentative event rejection, which is a lack of funds in the final
// ledger. A node that lags holds both entries as tentative (docs/ledger.md, Execution).
func (c *checker) isRetryOfRejection(retry, rejection *event) bool {
	if rejection.reason != "AM04" || retry.predecessor != rejection.position+1 || rejection.position < 0 || rejection.position >= int64(len(c.ledger)) {
		return false
	}
	final := &c.ledger[rejection.position]
	return final.isVersion2 && final.content == rejection.content && final.reason == "AM04"
}

// isLocalExpirySuperseded reports whether only the node of expired could send its event, and another node sent the
// event payment of a later attempt first (docs/api.md, Events). payment may be nil.
func (c *checker) isLocalExpirySuperseded(expired *response, payment *event) bool {
	return payment != nil && payment.node != expired.node && payment.expiresAtMs > expired.state.expiresAtMs &&
		!slices.ContainsFunc(c.markersByID[expired.request.id], func(marker *entry) bool { return !c.isVersion1Marker(marker) })
}
