package submission

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// GetCutoffMs returns the governance.MemberTimes.CutoffAtMs of the last cutoff of the node's member that the router has passed, or 0.
// The caller must add no revocable operation that was admitted before it.
func (r *Router) GetCutoffMs() int64 { return r.cutoffMs }

// applyCutoff discards the node's revocable operations if head has a cutoff after r.final. It must precede the change of
// r.final, because execution rejects those operations only in a batch that cites a block before the cutoff.
func (r *Router) applyCutoff(head *ledger.Summary) {
	cutoffMs := head.Governance.GetMemberTimes(r.config.Self).CutoffAtMs
	if cutoffMs <= r.config.Network.GetSlotTimeMs(r.final.Slot) {
		return
	}
	r.cutoffMs = cutoffMs
	r.queueSharedBatch() // The loop over r.tracked then covers its rows.
	r.operations = slices.DeleteFunc(r.operations, func(operation *protocol.Operation) bool {
		if operation.Kind.IsRevocable() {
			r.newUsage = r.newUsage.subtractLimits(measureOperation(operation))
		}
		return operation.Kind.IsRevocable()
	})
	for _, digest := range slices.SortedFunc(maps.Keys(r.tracked), func(a, b protocol.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		tracked := r.tracked[digest]
		if !tracked.isOwn {
			continue
		}
		operations := tracked.batch.Operations
		r.releaseBatch(tracked)
		for index := range operations {
			if !operations[index].Kind.IsRevocable() {
				r.AddOperation(&operations[index])
			}
		}
	}
}
