package submission

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// overQuotaIntervalMs is the ledger time between two resends for the entry quota. Until the earlier ones are
// final, the allowance does not show them.
const overQuotaIntervalMs = 2000

// overQuotaBatch is an executed batch with operations that got no position for lack of entry quota.
type overQuotaBatch struct {
	batch       *protocol.Batch
	isOwn       bool
	entryCost   int64 // Of those operations.
	maxExpiryMs int64
	// dueMs is the ledger time from which the producers take the batch again.
	dueMs int64
}

func (r *Router) holdIfOverQuota(tracked *trackedBatch, outcomes []protocol.Outcome) {
	held := overQuotaBatch{batch: tracked.batch, isOwn: tracked.isOwn, maxExpiryMs: tracked.maxExpiryMs}
	if !held.isOwn { // It keeps its digest.
		held.dueMs = r.config.Network.GetSlotTimeMs(r.final.Slot) + 2*includedGenerationMs
	}
	for index, outcome := range outcomes {
		if outcome == protocol.OutcomeEntryQuotaExceeded {
			held.entryCost += ledger.GetEntryCost(held.batch.Operations[index].Kind)
		}
	}
	if held.entryCost > 0 {
		r.overQuota = append(r.overQuota, held)
	}
}

// resendOverQuota queues, for each member, the oldest held batches that its allowance at final covers.
func (r *Router) resendOverQuota(final *ledger.Summary) {
	finalTimeMs := r.config.Network.GetSlotTimeMs(final.Checkpoint.Slot)
	if len(r.overQuota) == 0 || finalTimeMs < r.overQuotaDueMs {
		return
	}
	r.overQuotaDueMs = finalTimeMs + overQuotaIntervalMs
	costs := map[protocol.MemberIndex]int64{}
	r.overQuota = slices.DeleteFunc(r.overQuota, func(held overQuotaBatch) bool {
		if held.maxExpiryMs < finalTimeMs {
			return true
		}
		member := held.batch.Member
		if costs[member] += held.entryCost; costs[member] > final.GetEntryAllowance(member, finalTimeMs) || finalTimeMs < held.dueMs {
			return false
		}
		r.addReleasedBatch(held.batch, held.isOwn)
		return true
	})
}
