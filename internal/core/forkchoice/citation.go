package forkchoice

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A block that cites one which other nodes lack misses its round. So signers send their inventories to each producer,
// which cites only acknowledged blocks. A withheld block then delays only its own transfers (journal/decisions/consensus/acknowledged-citations.md).
// Each constant whose name ends in Percent is a percentage of Δ.
const (
	// A block takes up to acknowledgmentDelayPercent to be acknowledged. Unless finality is overdue, younger blocks and those
	// of the previous round are cited without acknowledgments.
	acknowledgmentDelayPercent = 250
	// While finality is overdue, no block younger than minCitedAgePercent is cited. It is acknowledged only to
	// some of a round's producers, which would then extend different chains.
	minCitedAgePercent = 150
	// transferMargin is how much longer than Δ a large block takes.
	transferMargin = 150 * time.Millisecond
	// A block may be in transit for repairDelayPercent of the measured delay of blocks, not of Δ.
	repairDelayPercent = 125
)

// NewCitationCheck returns a function that reports whether the own block of slot may have a block in its past.
// It always admits the past of the previous own block, so that the branches of a partition are merged after it.
func (s *Selector) NewCitationCheck(state State, slot protocol.Slot) func(*dag.Block) bool {
	isAcknowledged, previousSlot := s.newAcknowledgmentCheck(state), s.getPreviousRound(slot).FirstSlot
	voterReports := s.resolveInventoriesOf(state, s.listVoters(state.Epoch), time.Time{})
	supported := s.FindSupported(state)
	acknowledgmentDelay := state.scaleDelayBound(s.selectByBlockDelay(state.Now, acknowledgmentDelayPercent, slowAcknowledgmentDelayPercent))
	return func(block *dag.Block) bool {
		switch age := s.GetStartTime(slot).Sub(s.GetStartTime(block.Slot)); {
		case s.schedule.IsOverdue && age < state.scaleDelayBound(minCitedAgePercent):
			return false
		case supported != nil && includesBlock(supported, block): // Signers prefer nothing but its descendants.
			return true
		case s.isPassedOver(block.Producer):
			return countHolders(voterReports, block) >= state.Epoch.Quorum
		case !s.schedule.IsOverdue && (block.Slot >= previousSlot || age < acknowledgmentDelay):
			return true
		}
		return (s.ownBlock != nil && includesBlock(s.ownBlock, block)) || isAcknowledged(block)
	}
}

// newAcknowledgmentCheck returns a function that reports whether a quorum remains without the signers whose current
// inventories omit a block. A signer without such an inventory is down, cut off, idle or stalled, and prevents no citation.
// A Byzantine one gains nothing by its silence, because it could list the block instead.
func (s *Selector) newAcknowledgmentCheck(state State) func(*dag.Block) bool {
	reports := s.resolveInventories(state, state.Now.Add(-state.scaleDelayBound(inventoryLifetimePercent)))
	results := map[*dag.Block]bool{state.Descendants[0]: true}
	requiredCount := state.Epoch.Quorum - (len(state.Epoch.Signers) - len(reports))
	return func(block *dag.Block) bool {
		if _, isKnown := results[block]; !isKnown {
			results[block] = countHolders(reports, block) >= requiredCount
		}
		return results[block]
	}
}

// GetRepairTime returns when the missing blocks of round are requested: once they are late, and the next round has started.
// Blocks that have grown take longer, and their needless repairs would add half as many bytes again.
func (s *Selector) GetRepairTime(networkDelayBound time.Duration, round protocol.Round) time.Time {
	slotDuration, measuredDelay := s.Network.GetSlotDuration(), s.strides.medianDelay*repairDelayPercent/100
	expectedDelay := s.strides.growthDelay + max(networkDelayBound+transferMargin, time.Duration(round.GetStride())*slotDuration+slotDuration/2)
	return s.GetStartTime(round.LastSlot).Add(max(measuredDelay, expectedDelay))
}
