package forkchoice

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// idleLagFactor times Δ is how long the block of an idle network may take to be final, before every slot is used again.
const idleLagFactor = 5

// activity is the latest run of slots in which every producer makes its block.
type activity struct {
	firstSlot, lastSlot protocol.Slot
	// unfinalizedSlot is that of the latest block with operations, until a later round is final, and then 0.
	unfinalizedSlot protocol.Slot
}

func (s *Selector) recordActivity(now time.Time, block *dag.Block) {
	if block.OperationCount == 0 {
		return
	}
	if block.Slot > s.activity.lastSlot && s.activity.unfinalizedSlot == 0 {
		s.activity.firstSlot = block.Slot
	}
	s.activity.unfinalizedSlot = max(s.activity.unfinalizedSlot, s.schedule.GetRound(block.Slot).LastSlot)
	s.activity.lastSlot = s.Network.GetSlotAt(now.Add(protocol.IdleInterval)) + 1
}

// IsIdle reports whether no block with operations arrived shortly before slot, or awaits finality.
func (s *Selector) IsIdle(slot protocol.Slot) bool {
	return slot < s.activity.firstSlot || (slot > s.activity.lastSlot && s.activity.unfinalizedSlot == 0)
}

// NeedsEmptyBlock reports whether a producer without operations makes its block of slot on parent. An idle
// network makes one round per protocol.IdleInterval, which keeps the ledger time current.
func (s *Selector) NeedsEmptyBlock(state State, slot protocol.Slot, parent, final *dag.Block) bool {
	getAge := func(block *dag.Block) time.Duration { return s.GetStartTime(slot).Sub(s.GetStartTime(block.Slot)) }
	return !s.IsIdle(slot) || getAge(parent) >= protocol.IdleInterval || getAge(final) > protocol.IdleInterval+idleLagFactor*state.DelayBound
}

// isUnused reports whether the producers of round have presumably skipped it.
func (s *Selector) isUnused(round protocol.Round) bool {
	for slot := round.FirstSlot; slot <= round.LastSlot; slot++ {
		if s.slots[slot] != nil || !s.IsIdle(slot) {
			return false
		}
	}
	return true
}
