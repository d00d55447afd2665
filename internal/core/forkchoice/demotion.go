package forkchoice

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Coordination bounds the delay that withheld blocks cause, but is slow. So a node demotes the producers whose blocks
// repeatedly reach a quorum late, and then rarely needs to coordinate. It decides that alone, from what it receives anyway.
// Finality never depends on it: every demotion ends in a stall, and a nominated block always gets a vote (journal/decisions/consensus/acknowledged-citations.md).
const (
	// A block is late at a signer that lacks it lateBlockPercent of Δ after its production.
	lateBlockPercent = 250
	// MinLateBlockCount late blocks demote a producer. Its count, which stops at maxLateBlockCount, lapses
	// lapseRotationCount rotations and lapseMargin per late block after the last one. Counts start for demotionDuration after finality was overdue.
	lapseRotationCount = 2
	lapseMargin        = 4 * time.Second
	MinLateBlockCount  = 2
	maxLateBlockCount  = 16
	demotionDuration   = 30 * time.Second
	// A signer is a voter if it has signed a finalization of the last voterDuration before the latest one.
	voterDuration = 2 * time.Second
	// Packet loss rarely keeps an honest signer out of the finalizations of withholdingDuration.
	withholdingDuration = 3 * time.Second
	// Every count ends once the final block has not changed for stallPercent of Δ, when nominations start. Producers skip turns in a
	// stall, and a nominator selects no block that is passed over.
	stallPercent = 2000
)

type demotionState struct {
	records map[protocol.MemberIndex]latenessRecord
	// votedSlots has the slot of each signer's latest finalization, and finalSlot the highest of them.
	votedSlots map[protocol.MemberIndex]protocol.Slot
	finalSlot  protocol.Slot
	// checkedSlot has been finalSlot since checkedAt.
	checkedSlot protocol.Slot
	checkedAt   time.Time
	// overdueAt is when finality was last overdue.
	overdueAt time.Time
	// absentSigners is replaced, and never modified.
	absentSigners []protocol.MemberIndex
}

type latenessRecord struct {
	lateBlockCount      int
	firstSlot, lastSlot protocol.Slot
}

// RecordFinalization records which signers vote.
func (s *Selector) RecordFinalization(certificate *protocol.Certificate) {
	s.demotion.finalSlot = max(s.demotion.finalSlot, certificate.Checkpoint.Slot)
	for _, signature := range certificate.Signatures {
		s.demotion.votedSlots[signature.Signer] = max(s.demotion.votedSlots[signature.Signer], certificate.Checkpoint.Slot)
	}
}

func (s *Selector) listVoters(epoch *protocol.Epoch) []protocol.MemberIndex {
	slotCount := s.Network.Timing.CountSlots(voterDuration.Milliseconds())
	return slices.DeleteFunc(slices.Clone(epoch.Signers), func(signer protocol.MemberIndex) bool {
		return s.demotion.votedSlots[signer]+slotCount < s.demotion.finalSlot
	})
}

// GetAbsentSigners returns the signers that are no voters, if finality has recently been overdue. Blocks should not depend on
// them: a Byzantine signer that withholds its votes makes every honest one necessary, so it also withholds their blocks.
// The caller must not modify the result.
func (s *Selector) GetAbsentSigners() []protocol.MemberIndex { return s.demotion.absentSigners }

// RecordLateBlock counts the block of turn, which is missing at the time of its repair. A third of the slow blocks are, so recordMissingBlocks counts those later.
func (s *Selector) RecordLateBlock(now time.Time, turn protocol.Turn) {
	if !s.hasSlowBlocks(now) {
		s.countLateBlock(now, turn)
	}
}

// countLateBlock starts a count only if finality has recently been overdue.
func (s *Selector) countLateBlock(now time.Time, turn protocol.Turn) {
	record, isKnown := s.demotion.records[turn.Producer]
	if turn.Slot > record.lastSlot && (isKnown || now.Sub(s.demotion.overdueAt).Abs() < demotionDuration) {
		s.demotion.records[turn.Producer] = latenessRecord{min(record.lateBlockCount+1, maxLateBlockCount), cmp.Or(record.firstSlot, turn.Slot), turn.Slot}
	}
}

// UpdateDemotions counts the late blocks that the inventories show, and sets the schedule's demoted producers.
func (s *Selector) UpdateDemotions(state State) {
	demotion := &s.demotion
	if s.schedule.IsOverdue {
		demotion.overdueAt = state.Now
	}
	if demotion.absentSigners = nil; state.Now.Sub(demotion.overdueAt).Abs() < demotionDuration {
		voters := s.listVoters(state.Epoch)
		demotion.absentSigners = slices.DeleteFunc(slices.Clone(state.Epoch.Signers), func(signer protocol.MemberIndex) bool { return slices.Contains(voters, signer) })
	}
	if len(demotion.records) == 0 && state.Now.Sub(demotion.overdueAt).Abs() >= demotionDuration {
		return
	}
	if demotion.checkedAt.IsZero() || demotion.checkedSlot != demotion.finalSlot {
		demotion.checkedSlot, demotion.checkedAt = demotion.finalSlot, state.Now
	}
	if s.hasSlowBlocks(state.Now) {
		s.recordMissingBlocks(state)
	}
	s.recordBlocksThatVotersLack(state)
	if s.schedule.IsOverdue && state.Now.Sub(demotion.checkedAt) > state.scaleDelayBound(stallPercent) {
		clear(demotion.records)
	}
	maps.DeleteFunc(demotion.records, func(_ protocol.MemberIndex, record latenessRecord) bool {
		return state.Now.Sub(s.GetStartTime(record.lastSlot)).Abs() > GetLapseTime(s.Network, state.Epoch, record.lateBlockCount)
	})
	s.schedule.SetDemotedProducers(s.selectDemotedProducers(state.Epoch))
}

// selectDemotedProducers returns no more producers than can be Byzantine, of which those that are down come first. Load and packet loss make every producer's blocks late,
// so the count of a voter must be over twice that of the worst producer that cannot be Byzantine.
func (s *Selector) selectDemotedProducers(epoch *protocol.Epoch) []protocol.MemberIndex {
	getCount := func(producer protocol.MemberIndex) int { return s.demotion.records[producer].lateBlockCount }
	producers := slices.SortedFunc(slices.Values(epoch.Producers), func(a, b protocol.MemberIndex) int { return cmp.Compare(getCount(b), getCount(a)) })
	faultyCount := epoch.GetMaxFaultyProducerCount(0)
	downSignerCount := len(slices.DeleteFunc(slices.Clone(epoch.Signers), func(signer protocol.MemberIndex) bool { return s.isLive(signer) || epoch.IsProducer(signer) }))
	minCount, maxVoterCount := 2*getCount(producers[epoch.GetMaxFaultyProducerCount(downSignerCount)])+1, faultyCount
	if epoch.MayHaveFaultyProducerMajority() { // Timely Byzantine blocks could otherwise get every honest producer demoted.
		maxVoterCount = (len(producers) - faultyCount) / 2
	}
	var down, nonVoters, voters []protocol.MemberIndex
	for _, producer := range producers {
		if !s.isLive(producer) && getCount(producer) > 0 {
			down = append(down, producer)
		} else if s.withholdsVotes(producer) {
			nonVoters = append(nonVoters, producer)
		} else if getCount(producer) >= max(minCount, MinLateBlockCount) && len(voters) < maxVoterCount {
			voters = append(voters, producer)
		}
	}
	demoted := slices.Concat(down, nonVoters, voters)
	return demoted[:min(len(demoted), faultyCount)]
}

// withholdsVotes reports whether producer is a signer that has signed no finalization since its first late block and for withholdingDuration.
// One late block then demotes it, also while finality is overdue: in a second rotation the liars could withhold blocks of twice the size.
func (s *Selector) withholdsVotes(producer protocol.MemberIndex) bool {
	votedSlot := s.demotion.votedSlots[producer]
	isSilent := votedSlot+s.Network.Timing.CountSlots(withholdingDuration.Milliseconds()) < s.demotion.finalSlot
	return isSilent && votedSlot < s.demotion.records[producer].firstSlot && s.Network.GetCurrentEpoch().IsSigner(producer)
}

// GetLapseTime returns how long a count of lateBlockCount lasts after the last late block.
func GetLapseTime(network *protocol.Network, epoch *protocol.Epoch, lateBlockCount int) time.Duration {
	rotationSlotCount := len(epoch.Producers) / epoch.Parameters.ProducersPerSlot
	return time.Duration(lapseRotationCount*rotationSlotCount)*network.GetSlotDuration() + time.Duration(lateBlockCount)*lapseMargin
}

// recordBlocksThatVotersLack counts the blocks without whose late recipients the voters are no quorum. A block that waits for its past
// is late only if its producer is demoted. That demotion would otherwise lapse while it extends a withheld branch.
func (s *Selector) recordBlocksThatVotersLack(state State) {
	voters, lateCounts := s.listVoters(state.Epoch), map[*dag.Block]int{}
	lateDelay := state.scaleDelayBound(s.selectByBlockDelay(state.Now, lateBlockPercent, slowLateBlockPercent))
	for _, voter := range voters {
		reports := s.resolveInventoriesOf(state, []protocol.MemberIndex{voter}, state.Now.Add(-2*state.DelayBound))
		if len(reports) == 0 {
			continue
		}
		roundTripTime, _ := s.Peers.GetRoundTripTime(voter)
		dueTime := s.inventories[voter].time.Add(-roundTripTime/2 - lateDelay)
		endSlot := s.schedule.GetRound(s.Network.GetSlotAt(dueTime) + 1).FirstSlot
		_, isCoordinating := s.inventories[voter].GetPreference()
		isOmitted := func(block *dag.Block) bool { return !reports[0].includesBlock(block) }
		for _, block := range s.recentBlocks {
			if block.Slot >= endSlot || !isOmitted(block) || block.SelectedParent == nil {
				continue
			}
			if isCoordinating && s.schedule.IsDemoted(block.Producer) { // The voter may omit it for that reason.
				continue
			}
			if !s.schedule.IsDemoted(block.Producer) && (isOmitted(block.SelectedParent) || slices.ContainsFunc(block.GetMergeset(), isOmitted)) {
				continue
			}
			if lateCounts[block]++; len(voters)-lateCounts[block] < state.Epoch.Quorum {
				s.countLateBlock(state.Now, protocol.Turn{Slot: block.Slot, Producer: block.Producer})
			}
		}
	}
}

// isPassedOver reports whether the blocks of producer lose every tie, and are neither awaited nor candidates for a vote.
func (s *Selector) isPassedOver(producer protocol.MemberIndex) bool {
	return s.schedule.IsDemoted(producer) && (!s.schedule.IsOverdue || s.withholdsVotes(producer))
}
