package submission

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// collectOldBranch schedules the next resends of the batches that are on the other branch of a healed split.
func (r *Router) collectOldBranch(now time.Time) {
	if len(r.oldInclusions) == 0 || r.isStalled(now) {
		r.oldBranchLag = 0
		return
	}
	if !now.Before(r.oldBranchDueAt) {
		const slotCount = 2
		r.oldBranchLag = r.getCheckpointAge(now)
		r.oldBranchDueAt = now.Add(time.Duration(float64(slotCount*r.config.Network.GetSlotDuration()) / GetBacklogSpeed(r.oldBranchLag-r.allowance.DistanceDelay)))
		r.collectOldSlots(slotCount)
	}
	r.lowerDeadline(r.oldBranchDueAt)
}

// collectOldSlots schedules the oldest batch that still needs a block, and those of the slotCount slots from its own on.
func (r *Router) collectOldSlots(slotCount protocol.Slot) {
	var collected *dispatch
	var endSlot protocol.Slot
	for ; len(r.oldInclusions) > 0; r.oldInclusions[0], r.oldInclusions = (inclusion{}), r.oldInclusions[1:] {
		included := r.oldInclusions[0]
		r.releaseIfExpired(included.trackedBatch)
		switch {
		case included.batch == nil:
			continue
		case collected == nil:
			endSlot = included.arrivalSlot + slotCount
		case included.arrivalSlot >= endSlot:
			return
		}
		collected = r.addBypassedBatch(collected, included)
		collected.failureCount = 0 // One copy is enough.
	}
}
