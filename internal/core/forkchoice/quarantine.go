package forkchoice

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Nodes spend nothing on a late producer's block: they do not vote for it, fetch it or rebroadcast it, and they relay
// it only if it is small. It is merged once it has reached every region by itself, and can then win by blue score.

// lateBlockMarginBytes is how far a late producer's block may exceed the median block.
const lateBlockMarginBytes = 128 << 10

// GetLateBlockLimit returns the size of the largest block that a late producer makes.
func (s *Selector) GetLateBlockLimit() int { return int(s.medianSizeBytes) + lateBlockMarginBytes }

// GetRelayLimits returns, for each producer that has one, the size of the largest block whose shards this node relays.
func (s *Selector) GetRelayLimits(slot protocol.Slot) map[protocol.MemberIndex]int {
	limits := map[protocol.MemberIndex]int{}
	for producer := range s.computeReportScores(s.Network.GetCurrentEpoch(), slot) {
		limits[producer] = int(getRegularSizeLimit(s.medianSizeBytes))
	}
	for _, producer := range s.schedule.GetLateProducers() {
		limits[producer] = 2 * s.GetLateBlockLimit() // Nodes differ in their medians.
	}
	return limits
}

// IsExtensible reports whether block may be the selected parent of the own block.
func (a *Availability) IsExtensible(block *dag.Block) bool {
	return !slices.Contains(a.quarantinedProducers, block.Producer) || a.isHeldEverywhere(block)
}

// IsMergeable reports whether block may be an additional parent of the own block. Only the best block of a round merges a
// quarantined one. Another would then have the higher blue score, and the next round could not merge it.
func (a *Availability) IsMergeable(block *dag.Block) bool {
	return !slices.Contains(a.quarantinedProducers, block.Producer) || (a.hasHighestRank && a.isHeldEverywhere(block))
}

func (a *Availability) isHeldEverywhere(block *dag.Block) bool {
	return !a.isLackedByRegion(block) && !a.isLackedByReporters(block)
}
