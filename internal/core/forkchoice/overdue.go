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
	// lagTimeoutPercent of the network's Δ replaces overdueTimeoutPercent for RecordLag.
	lagTimeoutPercent = 400
	// A block is overdue for maxOverdueDuration at most, because a block that too few signers hold never becomes final.
	maxOverdueDuration = 8 * time.Second
)

// UpdateOverdue sets protocol.Schedule.IsOverdue, which starts and ends the coordination. Finality is overdue while a
// held block with operations is, or while even the blocks of an idle network would be. That depends on no earlier result.
func (s *Selector) UpdateOverdue(state State, final *dag.Block) {
	dueTime := s.getDueTime(state.Now, state.scaleDelayBound(overdueTimeoutPercent))
	s.schedule.IsOverdue = dueTime.Sub(s.GetStartTime(final.Slot)) > protocol.IdleInterval || s.hasUnfinalizedBlockBefore(dueTime)
}

// RecordLag starts the counts of late blocks before finality is overdue, if most producers can be Byzantine. Their large blocks
// raise Δ, which would put that off for many seconds.
func (s *Selector) RecordLag(now time.Time, epoch *protocol.Epoch, networkDelayBound time.Duration) {
	if epoch.MayHaveFaultyProducerMajority() && s.hasUnfinalizedBlockBefore(s.getDueTime(now, networkDelayBound*lagTimeoutPercent/100)) {
		s.demotion.overdueAt = now
	}
}

// getDueTime returns the time that is overdueRoundCount rounds and timeout before now.
func (s *Selector) getDueTime(now time.Time, timeout time.Duration) time.Time {
	slotCount := overdueRoundCount * s.schedule.GetRound(s.Network.GetSlotAt(now)).GetStride()
	return now.Add(-timeout - time.Duration(slotCount)*s.Network.GetSlotDuration())
}

func (s *Selector) hasUnfinalizedBlockBefore(dueTime time.Time) bool {
	firstSlot, endSlot := s.Network.GetSlotAt(dueTime.Add(-maxOverdueDuration)), s.schedule.GetRound(s.Network.GetSlotAt(dueTime)+1).FirstSlot
	return slices.ContainsFunc(s.recentBlocks, func(block *dag.Block) bool {
		return block.Slot >= firstSlot && block.Slot < endSlot && block.OperationCount > 0 && !s.schedule.IsDemoted(block.Producer)
	})
}
