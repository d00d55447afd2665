package consensus

import (
	"maps"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxCheckedSlotCount is the distance from the current slot up to which a missing block is requested.
const maxCheckedSlotCount = 16

// missingBlockState schedules the requests for a repair.
type missingBlockState struct {
	// checkedSlot is the last slot whose missing blocks have been requested, and dueAt the time for the next round, or zero.
	checkedSlot protocol.Slot
	dueAt       time.Time
	// hasBody has the unchecked turns whose body has arrived, whether or not its past has.
	hasBody map[protocol.Turn]bool
}

func (c *Core) recordBody(now time.Time, header *protocol.Header) {
	if state := &c.missingBlocks; header.Slot > state.checkedSlot && header.Slot <= c.network.GetSlotAt(now)+maxCheckedSlotCount {
		state.hasBody[header.GetTurn()] = true
	}
}

// requestMissingBlocksIfDue requests a repair of the scheduled blocks that have not arrived in time. While finality is
// overdue, the inventories name the missing blocks, and a pull takes a third of the bytes.
func (c *Core) requestMissingBlocksIfDue(now time.Time) {
	state, epoch, currentSlot := &c.missingBlocks, c.chain.epoch, c.network.GetSlotAt(now)
	previousSlot := state.checkedSlot
	state.checkedSlot = min(currentSlot, max(state.checkedSlot, currentSlot-min(currentSlot, maxCheckedSlotCount)))
	var turns []protocol.Turn
	for {
		round := c.GetSchedule().GetRound(state.checkedSlot + 1)
		if state.dueAt = c.selector.GetRepairTime(c.voting.GetDelayBound(), round); now.Before(state.dueAt) {
			break
		}
		for _, turn := range listTurns(epoch, state.checkedSlot+1, round.LastSlot) {
			if !state.hasBody[turn] && turn.Producer != c.config.Self && !c.selector.IsIdle(turn.Slot) {
				c.selector.RecordLateBlock(now, turn)
				// Nothing waits for a demoted producer's block. After its repair, every node would merge and execute it.
				if !c.GetSchedule().IsDemoted(turn.Producer) {
					turns = append(turns, turn)
				}
			}
		}
		state.checkedSlot = round.LastSlot
	}
	if state.checkedSlot != previousSlot {
		maps.DeleteFunc(state.hasBody, func(turn protocol.Turn, _ bool) bool { return turn.Slot <= state.checkedSlot })
	}
	if !epoch.HasRole(c.config.Self) || epoch.IsReadOnly() || c.isIdle(now) {
		state.dueAt = time.Time{}
		return
	}
	// What a node lacks behind a full CPU or link is in a queue, which further copies would only lengthen.
	if !c.GetSchedule().IsOverdue && !c.forkChoice.isOverloaded && !c.IsLagging() && !c.isStalled(now) && c.GetLinkDelay(now) == 0 {
		c.output.MissingTurns = turns
	}
}
