package consensus

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// mayHaveSigned reports whether an earlier process may have signed a block for slot, which is after
// the start by the local clock. That is possible only if a clock is or was wrong.
//
// An intact disk holds every such block. A lost or restored one does not, so
// the node then waits for a measurement of its clock, and skips the slots that began before the start
// by its peers' clocks.
func (c *Core) mayHaveSigned(slot protocol.Slot) bool {
	if c.production.signedSlots[slot] {
		return true
	}
	if !c.production.hasLostBlocks || c.config.GetClockOffset == nil {
		return false
	}
	offset, isMeasured := c.config.GetClockOffset()
	return !isMeasured || slot <= c.network.GetSlotAt(c.production.startedAt.Add(offset))
}

// mayBeFutureSlot reports whether a slot that is due may not have begun. After a lost disk, a later process could not
// tell that a block was signed for it.
func (c *Core) mayBeFutureSlot() bool {
	return c.config.IsClockCorroborated != nil && !c.config.IsClockCorroborated()
}

func newProductionState(network *protocol.Network, now time.Time, stored StoredState) productionState {
	// A block for the current slot may have been signed before the restart.
	// The recovery step for a corrupt store keeps the vote log, and leaves genesis or a snapshot, which have no certificate.
	return productionState{
		lastSlot: network.GetSlotAt(now), signedSlots: map[protocol.Slot]bool{},
		startedAt: now, hasLostBlocks: !stored.IsVoteLogIntact || stored.Certificate == nil,
	}
}
