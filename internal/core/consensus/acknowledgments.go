package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// acknowledgmentLeadTimes are how long before its turn a producer is to get a signer's inventories: one as late as
// possible, and one earlier in case that is delayed.
var acknowledgmentLeadTimes = [...]time.Duration{220 * time.Millisecond, 20 * time.Millisecond}

// acknowledgmentState schedules the inventories for the producers.
type acknowledgmentState struct {
	// dueAt is zero while this node sends none.
	dueAt time.Time
	// sentCounts has the number of acknowledgmentLeadTimes that have passed for each coming turn.
	sentCounts map[protocol.Turn]int
}

// sendsInventories reports whether this node is a signer that follows the live blocks.
func (c *Core) sendsInventories(now time.Time) bool {
	return c.chain.epoch.IsSigner(c.config.Self) && !c.chain.epoch.IsReadOnly() && !c.isStalled(now) && !c.IsLagging()
}

// isIdle reports whether the network has neither operations nor a lagging anchor, and so skips most rounds.
func (c *Core) isIdle(now time.Time) bool {
	return c.selector.IsIdle(c.network.GetSlotAt(now)) && now.Sub(c.progress.finalizedAt) < protocol.IdleInterval+historyPollDelay
}

// acknowledgeBlocksIfDue sends the inventory to the producers whose turn is about to begin.
func (c *Core) acknowledgeBlocksIfDue(now time.Time) {
	state := &c.acknowledgments
	if !c.sendsInventories(now) || c.isIdle(now) {
		state.dueAt = time.Time{}
		return
	}
	if waitTime := state.dueAt.Sub(now); waitTime > 0 && waitTime <= c.network.GetSlotDuration() {
		return
	}
	nextSlot := c.network.GetSlotAt(now) + 1
	firstSlot, maxDelay := c.GetSchedule().GetRound(nextSlot).FirstSlot, 2*c.voting.GetDelayBound()
	state.dueAt = c.network.GetSlotTime(nextSlot)
	lastSlot := c.network.GetSlotAt(state.dueAt.Add(maxDelay + acknowledgmentLeadTimes[0]))
	maps.DeleteFunc(state.sentCounts, func(turn protocol.Turn, _ int) bool { return turn.Slot < firstSlot || turn.Slot > lastSlot })
	var recipients []protocol.MemberIndex
	for _, turn := range listTurns(c.chain.epoch, firstSlot, lastSlot) {
		roundTripTime, _ := c.config.Peers.GetRoundTripTime(turn.Producer)
		for _, leadTime := range acknowledgmentLeadTimes[state.sentCounts[turn]:] {
			if sendTime := c.selector.GetStartTime(turn.Slot).Add(-min(roundTripTime/2, maxDelay) - leadTime); now.Before(sendTime) {
				if sendTime.Before(state.dueAt) {
					state.dueAt = sendTime
				}
				break
			}
			state.sentCounts[turn]++
			recipients = append(recipients, turn.Producer)
		}
	}
	if slices.Sort(recipients); len(recipients) > 0 {
		c.sendInventory(now, slices.Compact(recipients))
	}
}

func (c *Core) sendInventory(now time.Time, recipients []protocol.MemberIndex) {
	inventory := c.selector.BuildInventory(c.getForkChoiceState(now))
	if preferred := c.coordination.preferred; preferred != nil {
		inventory.SetPreference(preferred.Hash)
	}
	c.output.Messages = append(c.output.Messages, protocol.Envelope{Recipients: recipients, Message: inventory})
}

func listTurns(epoch *protocol.Epoch, firstSlot, lastSlot protocol.Slot) (turns []protocol.Turn) {
	for slot := firstSlot; slot <= lastSlot; slot++ {
		for _, producer := range epoch.GetSlotProducers(slot) {
			turns = append(turns, protocol.Turn{Slot: slot, Producer: producer})
		}
	}
	return turns
}
