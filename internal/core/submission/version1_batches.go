package submission

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// An expiry marker of protocol version 1 cancels no attempt. A node that is behind may have missed one, so it gives up its
// old client batches, and the outbox adds them again once it knows the markers. See journal/bug-version-1-expired-id-is-paid.md.

// staleBatchCheckInterval bounds how often releaseStaleBatches visits every batch.
const staleBatchCheckInterval = 200 * time.Millisecond

// CanPrecedeMarker reports whether an expiry marker can have been written for an operation of batch.
func CanPrecedeMarker(batch *protocol.Batch) bool {
	return slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.Kind != protocol.KindGovernance })
}

// releaseStaleBatches releases the client batches that are older than protocol.MaxFinalityLag, while the last checkpoint is too.
func (r *Router) releaseStaleBatches(now time.Time) {
	if r.epoch.IsVersion2() || !r.isStalled(now) || now.Sub(r.staleBatchesCheckedAt).Abs() < staleBatchCheckInterval {
		return
	}
	r.staleBatchesCheckedAt = now
	for _, tracked := range r.tracked {
		if !tracked.isOwn && now.Sub(tracked.trackedAt) > protocol.MaxFinalityLag && CanPrecedeMarker(tracked.batch) {
			r.releaseBatch(tracked)
			r.statistics.StaleBatchCount++
		}
	}
}
