package forkchoice

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// A block is overdue after overdueRoundCount rounds and overdueTimeoutPercent of Δ. That must exceed the time to
	// finality while nodes coordinate on a healthy network, or the coordination would never end.
	overdueRoundCount     = 2
	overdueTimeoutPercent = 600
	// It is overdue for maxOverdueDuration at most, because a block that too few signers hold never becomes final.
	maxOverdueDuration = 8 * time.Second
)

// UpdateOverdue sets protocol.Schedule.IsOverdue, which starts and ends the coordination. Finality is overdue while a
// held block with operations is, or while even the blocks of an idle network would be. That depends on no earlier result.
func (s *Selector) UpdateOverdue(state State, final *dag.Block) {
	slotCount := overdueRoundCount * s.schedule.GetRound(s.Network.GetSlotAt(state.Now)).GetStride()
	dueTime := state.Now.Add(-state.scaleDelayBound(overdueTimeoutPercent) - time.Duration(slotCount)*s.Network.GetSlotDuration())
	firstSlot, endSlot := s.Network.GetSlotAt(dueTime.Add(-maxOverdueDuration)), s.schedule.GetRound(s.Network.GetSlotAt(dueTime)+1).FirstSlot
	s.schedule.IsOverdue = dueTime.Sub(s.GetStartTime(final.Slot)) > protocol.IdleInterval || slices.ContainsFunc(s.recentBlocks, func(block *dag.Block) bool {
		return block.Slot >= firstSlot && block.Slot < endSlot && block.OperationCount > 0 && !s.schedule.IsDemoted(block.Producer)
	})
}
