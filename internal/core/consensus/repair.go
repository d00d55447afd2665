package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxCheckedSlotCount is the distance from the current slot up to which a missing block is requested.
	maxCheckedSlotCount = 16
	// maxTurnBodyCount bodies of one turn prove an equivocation, so no further one is recorded or requested.
	maxTurnBodyCount = 2
)

// Repair names the blocks to request from the signers as shards: those of Turns, other than Held.
type Repair struct {
	Turns []protocol.Turn
	Held  []protocol.Hash
}

// missingBlockState schedules the requests for a repair.
type missingBlockState struct {
	// checkedSlot is the last slot whose missing blocks have been requested, and dueAt the time for the next round, or zero.
	checkedSlot protocol.Slot
	dueAt       time.Time
	// bodies has the blocks of the unchecked turns whose body has arrived, whether or not their past has.
	bodies map[protocol.Turn][]protocol.Hash
}

func (c *Core) recordBody(now time.Time, header *protocol.Header) {
	state, turn := &c.missingBlocks, protocol.Turn{Slot: header.Slot, Producer: header.Producer}
	isUnchecked := header.Slot > state.checkedSlot && header.Slot <= c.network.GetSlotAt(now)+maxCheckedSlotCount
	if held := state.bodies[turn]; isUnchecked && len(held) < maxTurnBodyCount && !slices.Contains(held, header.Hash) {
		state.bodies[turn] = append(held, header.Hash)
	}
}

// requestMissingBlocksIfDue requests a repair of the scheduled blocks that have not arrived in time. While finality is
// overdue, it also requests the turns whose block it holds, because the signers may hold another.
func (c *Core) requestMissingBlocksIfDue(now time.Time) {
	state, epoch, currentSlot := &c.missingBlocks, c.chain.epoch, c.network.GetSlotAt(now)
	previousSlot := state.checkedSlot
	state.checkedSlot = min(currentSlot, max(state.checkedSlot, currentSlot-min(currentSlot, maxCheckedSlotCount)))
	var turns []protocol.Turn
	var held []protocol.Hash
	for {
		round := c.GetSchedule().GetRound(state.checkedSlot + 1)
		if state.dueAt = c.selector.GetRepairTime(c.voting.GetDelayBound(), round); now.Before(state.dueAt) {
			break
		}
		for _, turn := range listTurns(epoch, state.checkedSlot+1, round.LastSlot) {
			bodies := state.bodies[turn]
			mayLackBody := len(bodies) == 0 || (c.GetSchedule().IsOverdue && len(bodies) < maxTurnBodyCount)
			if mayLackBody && turn.Producer != c.config.Self && !c.selector.IsIdle(turn.Slot) {
				turns, held = append(turns, turn), append(held, bodies...)
				if len(bodies) == 0 {
					c.selector.RecordLateBlock(now, turn)
				}
			}
		}
		state.checkedSlot = round.LastSlot
	}
	if state.checkedSlot != previousSlot {
		maps.DeleteFunc(state.bodies, func(turn protocol.Turn, _ []protocol.Hash) bool { return turn.Slot <= state.checkedSlot })
	}
	if !epoch.HasRole(c.config.Self) || epoch.IsReadOnly() || c.isIdle(now) {
		state.dueAt = time.Time{}
		return
	}
	// What a node lacks behind a full CPU or link is in a queue, which further copies would only lengthen.
	if len(turns) > 0 && !c.forkChoice.isOverloaded && !c.IsLagging() && !c.isStalled(now) && c.GetLinkDelay(now) == 0 {
		c.output.Repair = Repair{turns, held}
	}
}
