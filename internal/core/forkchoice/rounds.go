package forkchoice

import (
	"cmp"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxOpenAge is the age at which a round is closed whatever its blocks' arrival.
	maxOpenAge = 8 * time.Second
	// maxBypassedAgeFactor times Δ is the age up to which a round's best block gets a vote although a later one bypasses it.
	maxBypassedAgeFactor = 3
	// fallbackFactor times Δ is the age from which a block gets a vote although a better one of its round is missing.
	fallbackFactor = 4
	// maxProductionWait is how long a producer waits for the previous round's blocks, unless that exceeds a third of a slot.
	maxProductionWait = 60 * time.Millisecond
)

// getDeadline returns when round closes without its missing blocks. Δ after its first block is a lower
// bound, so a clock that is ahead, or a load that delays every block, does not close it early.
func (s *Selector) getDeadline(state State, round protocol.Round) time.Time {
	deadline := s.Network.GetSlotTime(round.LastSlot).Add(s.selectByBlockDelay(state.Now, deadlineFactor, slowDeadlineFactor) * state.DelayBound)
	var firstArrivalTime time.Time
	for slot, currentSlot := round.FirstSlot, s.Network.GetSlotAt(state.Now); slot <= currentSlot; slot++ {
		if held := s.slots[slot]; held != nil && (firstArrivalTime.IsZero() || held.firstArrivalTime.Before(firstArrivalTime)) {
			firstArrivalTime = held.firstArrivalTime
		}
	}
	if extended := firstArrivalTime.Add(state.DelayBound); extended.After(deadline) {
		return extended
	}
	return deadline
}

// mayBeOutranked reports whether a better block of the same round is missing, and may have reached other signers. The
// next round shows whether it has: a block that extends it cannot be accepted without it.
func (s *Selector) mayBeOutranked(state State, block *dag.Block) bool {
	return block != state.Descendants[0] && state.Now.Sub(s.GetStartTime(block.Slot)) < fallbackFactor*state.DelayBound &&
		!s.isDecided(state, s.schedule.GetRound(block.Slot), block)
}

// isDecided reports whether no missing block of round could replace best.
func (s *Selector) isDecided(state State, round protocol.Round, best *dag.Block) bool {
	return s.isUnused(round) || !s.lacksBlock(state, round, func(slot protocol.Slot, producer protocol.MemberIndex) bool {
		return !s.isPassedOver(producer) && (best == nil || s.outranks(slot, producer, best))
	})
}

// FindReady returns the best block of the closed rounds, which may be the anchor's, and when another round
// closes at the latest. A round is closed at its deadline, or once the earlier ones are closed and it is decided.
//
// If that block bypasses the best block of a recent round above afterSlot, FindReady returns the earliest
// such block instead: signers that closed the rounds one by one have voted for it.
func (s *Selector) FindReady(state State, afterSlot protocol.Slot) (ready *dag.Block, retryAt time.Time) {
	if len(state.Descendants) == 1 {
		return state.Descendants[0], state.Now.Add(maxOpenAge)
	}
	getScore := s.computeConfirmedScores(state)
	isUsable := func(block *dag.Block) bool {
		return (block == state.Descendants[0] || !s.isPassedOver(block.Producer)) && !s.mayBeOutranked(state, block)
	}
	anchorSlot, currentSlot := state.Descendants[0].Slot, s.Network.GetSlotAt(state.Now)
	recentSlot := s.Network.GetSlotAt(state.Now.Add(-maxBypassedAgeFactor * state.DelayBound))
	closedSlot := s.getFirstComparedSlot(state) // The blocks of the anchor's own round do not extend it.
	bests := []*dag.Block{s.findBestUpTo(state, closedSlot, nil, getScore, isUsable)}
	state.dropOldDescendants(closedSlot, bests[0])
	for {
		round := s.schedule.GetRound(closedSlot + 1)
		// Peers changes concurrently, so a producer that connects can make the previous block unusable, and leave no other.
		previous := bests[len(bests)-1]
		best := cmp.Or(s.findBestUpTo(state, round.LastSlot, previous, getScore, isUsable), previous)
		retryAt = s.getDeadline(state, round)
		if round.LastSlot > currentSlot || (state.Now.Before(retryAt) && !s.isDecided(state, round, best)) {
			break
		}
		closedSlot, bests = round.LastSlot, append(bests, best)
	}
	ready = bests[len(bests)-1]
	for _, best := range bests {
		if best.Slot > max(afterSlot, anchorSlot) && best.Slot >= recentSlot && !ready.HasOnChain(best) {
			return best, retryAt
		}
	}
	return ready, retryAt
}

// GetProductionTime returns when the own block of slot is due. The wait for the previous round keeps the
// round's blocks on one chain, with equal blue scores. While finality is overdue, a block that arrives so late is not citable.
func (s *Selector) GetProductionTime(state State, slot protocol.Slot) time.Time {
	if s.schedule.IsOverdue || s.isDecided(state, s.getPreviousRound(slot), nil) {
		return s.GetStartTime(slot)
	}
	return s.GetStartTime(slot).Add(min(maxProductionWait, s.Network.GetSlotDuration()/3))
}

func (s *Selector) getPreviousRound(slot protocol.Slot) protocol.Round {
	return s.schedule.GetRound(max(s.schedule.GetRound(slot).FirstSlot, 1) - 1)
}
