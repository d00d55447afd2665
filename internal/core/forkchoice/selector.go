// Package forkchoice selects the block that a producer extends and the block that a
// signer votes for. GHOSTDAG's blue score decides, except among nearly equal scores. No rule here affects
// validity, color, order or safety: nodes that choose differently only delay a checkpoint.
//
// With a third of the signers missing, a certificate needs every other one, so signers apply further rules:
//   - A signer votes for a round's best block once no missing block could beat it, or at the round's deadline, so that
//     arrival order does not decide. While a better block is missing it lets the next round decide, because other signers
//     may have voted for that one.
//   - A later round does not win a tie by bypassing only blocks that were still in transit to its producer.
//   - A score omits the blue blocks above the anchor that no quorum has listed, so a chain that only some signers hold does
//     not split them.
//
// During coordination, a signer waits for a round's best block and holds each new preference for a while, because empty
// Byzantine blocks arrive first. It prefers no block that omits acknowledged blocks of more than a third of the producers,
// because such a chain would be finalized without any transfer.
package forkchoice

import (
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// A score within the blocks of tiedRoundCount rounds of the highest one is tied with it. Without ties, a
	// private chain that merges every honest block is always the heaviest.
	tiedRoundCount = 2
	// deadlineFactor times Δ after the start of a round, its missing blocks count as absent.
	deadlineFactor = 2
	// A block may be in transit for transitPercent of the median delay of blocks. With more, a minority keeps to its own chain.
	transitPercent = 150
	// maxComparedRoundCount shortens maxOpenAge for short slots, because the cost of a choice grows with its square.
	maxComparedRoundCount = 40
)

// Config holds the dependencies of a Selector.
type Config struct {
	Network       *protocol.Network
	Self          protocol.MemberIndex
	Peers         protocol.PeerView
	IsEquivocator func(now time.Time, producer protocol.MemberIndex) bool
}

// Selector is one node's fork choice. It is not safe for concurrent use.
type Selector struct {
	Config
	schedule protocol.Schedule
	// slots has the accepted blocks above the final block.
	slots       map[protocol.Slot]*slotBlocks
	inventories map[protocol.MemberIndex]receivedInventory
	// recentBlocks are the latest accepted blocks that are not final, in the order of their arrival.
	recentBlocks []*dag.Block
	// ownBlock is the latest block of this node, or nil.
	ownBlock *dag.Block
	activity activity
	// confirmed has the unfinalized blocks that a quorum of inventories has listed.
	confirmed  map[*dag.Block]bool
	strides    strideState
	preference preference
	demotion   demotionState
}

type slotBlocks struct {
	blocks           []*dag.Block
	firstArrivalTime time.Time
}

// State is the part of a node's state that a choice depends on.
type State struct {
	Now        time.Time
	DelayBound time.Duration
	Epoch      *protocol.Epoch
	DAG        *dag.DAG
	// Descendants are the blocks that have the anchor's block on their chain. The first is that block, and
	// each other one follows its selected parent.
	Descendants []*dag.Block
}

// scaleDelayBound returns percent of Δ.
func (s *State) scaleDelayBound(percent time.Duration) time.Duration {
	return s.DelayBound * percent / 100
}

// NewSelector returns a selector without blocks.
func NewSelector(config Config) *Selector {
	return &Selector{
		Config: config, slots: map[protocol.Slot]*slotBlocks{}, inventories: map[protocol.MemberIndex]receivedInventory{},
		confirmed: map[*dag.Block]bool{}, strides: strideState{samples: map[protocol.MemberIndex]blockSample{}},
		demotion: demotionState{records: map[protocol.MemberIndex]latenessRecord{}, votedSlots: map[protocol.MemberIndex]protocol.Slot{}},
	}
}

// AddBlock records a block that has entered the DAG.
func (s *Selector) AddBlock(now time.Time, block *dag.Block) {
	s.recordActivity(now, block)
	if s.slots[block.Slot] == nil {
		s.slots[block.Slot] = &slotBlocks{firstArrivalTime: now}
	}
	s.slots[block.Slot].blocks = append(s.slots[block.Slot].blocks, block)
	s.RecordHeldBlock(block)
}

// RecordHeldBlock is the part of AddBlock that also applies to a block from before a restart.
func (s *Selector) RecordHeldBlock(block *dag.Block) {
	s.recentBlocks = append(s.recentBlocks[max(0, len(s.recentBlocks)+2-maxInventoryBlockCount):], block)
	if block.Producer == s.Self {
		s.ownBlock = block
	}
}

// SetFinal forgets the rounds before that of final.
func (s *Selector) SetFinal(final *dag.Block) {
	if final.Slot > s.activity.unfinalizedSlot {
		s.activity.unfinalizedSlot = 0
	}
	s.recentBlocks = slices.DeleteFunc(s.recentBlocks, func(block *dag.Block) bool { return includesBlock(final, block) })
	maps.DeleteFunc(s.slots, func(slot protocol.Slot, _ *slotBlocks) bool { return slot+protocol.MaxStride <= final.Slot })
	maps.DeleteFunc(s.confirmed, func(block *dag.Block, _ bool) bool { return block.Slot <= final.Slot })
}

// FindParent returns the best descendant of the anchor that isUsable, by its blue score, or nil.
func (s *Selector) FindParent(state State, isUsable func(*dag.Block) bool) *dag.Block {
	getScore := func(block *dag.Block) uint64 { return block.BlueScore }
	slot, isUsable := s.getFirstComparedSlot(state), s.restrictToSupported(state, isUsable)
	best := s.findBestUpTo(state, slot, nil, getScore, isUsable)
	state.dropOldDescendants(slot, best)
	for slot < s.Network.GetSlotAt(state.Now) {
		slot = s.schedule.GetRound(slot + 1).LastSlot
		best = s.findBestUpTo(state, slot, best, getScore, isUsable)
	}
	return best
}

// dropOldDescendants drops the descendants up to slot, except for the anchor's block and best. A stall leaves thousands,
// which must not be compared again in every round. The rest no longer follow their selected parents.
func (s *State) dropOldDescendants(slot protocol.Slot, best *dag.Block) {
	anchorBlock := s.Descendants[0]
	s.Descendants = slices.DeleteFunc(slices.Clone(s.Descendants), func(block *dag.Block) bool {
		return block.Slot <= slot && block != best && block != anchorBlock
	})
}

// getFirstComparedSlot returns the last slot of the first round whose best block findBestUpTo should protect.
func (s *Selector) getFirstComparedSlot(state State) protocol.Slot {
	currentSlot := s.Network.GetSlotAt(state.Now)
	comparedSlotCount := protocol.Slot(maxComparedRoundCount * s.schedule.GetRound(currentSlot).GetStride())
	openSlot := max(s.Network.GetSlotAt(state.Now.Add(-maxOpenAge)), currentSlot-min(currentSlot, comparedSlotCount))
	return s.schedule.GetRound(max(state.Descendants[0].Slot, openSlot)).LastSlot
}

// findBestUpTo returns the best usable descendant up to slot, given previous, the best one of the earlier rounds, or nil.
func (s *Selector) findBestUpTo(state State, slot protocol.Slot, previous *dag.Block, getScore func(*dag.Block) uint64, isUsable func(*dag.Block) bool) *dag.Block {
	return s.findBest(state, state.Descendants, getScore, func(block *dag.Block) bool {
		return block.Slot <= slot && (previous == nil || s.mayReplace(state, block, previous)) && isUsable(block)
	})
}

// mayReplace reports whether block competes with best, the best block of the earlier rounds. While finality is overdue,
// producers skip the previous round, so the even and the odd rounds could each keep to a chain of their own. Only the rounds
// that contain a multiple of an interval may then change the chain. Nodes with different intervals share such rounds.
func (s *Selector) mayReplace(state State, block, best *dag.Block) bool {
	transitTime := s.strides.medianDelay * transitPercent / 100
	if s.schedule.IsOverdue {
		interval, citationDelay := protocol.Slot(1), state.scaleDelayBound(citationDelayPercent)
		for time.Duration(interval)*s.Network.GetSlotDuration() < citationDelay {
			interval *= 2
		}
		if round := s.schedule.GetRound(block.Slot); round.FirstSlot > max(best.Slot, round.LastSlot-round.LastSlot%interval) {
			return block.HasOnChain(best)
		}
		transitTime = max(transitTime, citationDelay)
	}
	return !s.bypassesInTransit(block, best, transitTime)
}

// bypassesInTransit reports whether block bypasses the chain of best, but only blocks that may have been in transit to its
// producer. The next producers hold those, and so do the signers: switching to block would waste their votes.
func (s *Selector) bypassesInTransit(block, best *dag.Block, transitTime time.Duration) bool {
	deliveredTime := s.GetStartTime(block.Slot).Add(-transitTime)
	firstTransitSlot := s.schedule.GetRound(s.Network.GetSlotAt(deliveredTime) + 1).FirstSlot
	delivered := best
	for delivered.Slot >= firstTransitSlot && delivered.SelectedParent != nil {
		delivered = delivered.SelectedParent
	}
	return block.HasOnChain(delivered) && !block.HasOnChain(best)
}

// findBest returns the usable block with the highest score, or nil. Ties go to the later round,
// and then the higher rank. It passes over the blocks of known equivocators, unless one is the anchor's.
func (s *Selector) findBest(state State, blocks []*dag.Block, getScore func(*dag.Block) uint64, isUsable func(*dag.Block) bool) (best *dag.Block) {
	var eligible []*dag.Block
	var highestScore uint64
	for _, block := range blocks {
		if isUsable(block) && (block == state.Descendants[0] || !s.IsEquivocator(state.Now, block.Producer)) {
			eligible = append(eligible, block)
			highestScore = max(highestScore, getScore(block))
		}
	}
	tiedSlotCount := tiedRoundCount * s.schedule.GetRound(s.Network.GetSlotAt(state.Now)).GetStride()
	if s.schedule.IsOverdue {
		tiedSlotCount = coordinatedTiedSlotCount
	}
	tolerance := uint64(tiedSlotCount * state.Epoch.Parameters.ProducersPerSlot)
	for _, block := range eligible {
		if getScore(block)+tolerance >= highestScore && (best == nil || s.outranks(block.Slot, block.Producer, best)) {
			best = block
		}
	}
	return best
}

// outranks reports whether the block of producer in slot wins a tie with other. Within a round, the rank is
// GHOSTDAG's own tie-break: the earlier slot, then the higher priority.
func (s *Selector) outranks(slot protocol.Slot, producer protocol.MemberIndex, other *dag.Block) bool {
	switch {
	case s.isPassedOver(producer) != s.isPassedOver(other.Producer):
		return s.isPassedOver(other.Producer)
	case slot == other.Slot:
		return s.Network.GetBlockPriority(slot, producer) > s.Network.GetBlockPriority(slot, other.Producer)
	case s.schedule.GetRound(slot) == s.schedule.GetRound(other.Slot):
		return slot < other.Slot
	}
	return slot > other.Slot
}

// GetStartTime returns when the blocks of the round that contains slot are produced.
func (s *Selector) GetStartTime(slot protocol.Slot) time.Time {
	return s.Network.GetSlotTime(s.schedule.GetRound(slot).LastSlot)
}

// lacksBlock reports whether a block of round that satisfies isRelevant is due from a reachable producer.
func (s *Selector) lacksBlock(state State, round protocol.Round, isRelevant func(protocol.Slot, protocol.MemberIndex) bool) bool {
	for slot := round.FirstSlot; slot <= round.LastSlot; slot++ {
		for _, producer := range state.Epoch.GetSlotProducers(slot) {
			if s.hasBlock(slot, producer) || s.IsEquivocator(state.Now, producer) {
				continue
			}
			if s.isLive(producer) && isRelevant(slot, producer) {
				return true
			}
		}
	}
	return false
}

func (s *Selector) hasBlock(slot protocol.Slot, producer protocol.MemberIndex) bool {
	if held := s.slots[slot]; held != nil {
		for _, block := range held.blocks {
			if block.Producer == producer {
				return true
			}
		}
	}
	return false
}

func (s *Selector) isLive(producer protocol.MemberIndex) bool {
	_, isLive := s.Peers.GetRoundTripTime(producer)
	return isLive || producer == s.Self
}
