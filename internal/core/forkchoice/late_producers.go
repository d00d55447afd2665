package forkchoice

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// A block that reaches only some signers in time splits their votes. Each header therefore reports the
// producers whose recent blocks were late. A producer is late while the final headers of more than a third of the
// producers report it. It then loses every tie, and its blocks are quarantined.
const (
	// A producer is reported for one rotation and outageReportMargin after any late block.
	outageReportMargin = 4 * time.Second
	// It is reported for minReportDuration after a block that it has delivered selectively. That doubles whenever it does so
	// again within maxReportDuration of a report's end, so alternating with timely blocks soon gains nothing.
	minReportDuration = 30 * time.Second
	maxReportDuration = 16 * time.Minute
	// A late block adds 1 to its producer's score, and selectiveWeight more if it was delivered selectively. An honest block
	// that cites such a block is late too, and adds only lateParentWeight. A score halves in scoreHalfLife.
	selectiveWeight  = 3
	lateParentWeight = 0.25
	scoreHalfLife    = time.Minute
	// Packet loss makes some blocks of every producer late, so only a score above outlierFactor times the median is reported.
	outlierFactor = 2
	// Without a selective delivery, a report also needs minScore, and under packet loss minLossScore: two late bodies.
	minScore     = 0.5
	minLossScore = 1.5
	// Equal scores go by a public order that changes every tieBreakPeriodSlots.
	tieBreakPeriodSlots = 4096
)

type latenessState struct {
	// checkedSlot is the last slot whose blocks have been checked, and deadline the 2Δ of that check.
	checkedSlot protocol.Slot
	deadline    time.Duration
	reports     map[protocol.MemberIndex]latenessReport
	// unawaitedSlots has each producer's latest slot for which it was not live, so that this node did not wait for its block.
	unawaitedSlots map[protocol.MemberIndex]protocol.Slot
	// stalledSlot is the last slot whose reports are void, and whose blocks are not checked.
	stalledSlot protocol.Slot
	// reporterCounts has the producers that enough final blocks report.
	reporterCounts map[protocol.MemberIndex]int
}

// latenessReport is what this node has observed of one producer's late blocks.
type latenessReport struct {
	// score is as of lateSlot, that of the latest late block.
	score    float64
	lateSlot protocol.Slot
	// The report lasts for slotCount slots after selectiveSlot, that of the latest block that was delivered selectively.
	selectiveSlot, slotCount protocol.Slot
	// selectiveDelay and withheldDelay are the highest delays of such a block and of a withheld one since the report began.
	selectiveDelay, withheldDelay time.Duration
}

func (s *Selector) isReportActive(report latenessReport, slot protocol.Slot) bool {
	return slot <= report.lateSlot+s.countOutageSlots() || s.isSelectiveReportActive(report, slot)
}

// isSelectiveReportActive ignores the selective deliveries that the current Δ tolerates, because Δ rises only after slow blocks.
func (s *Selector) isSelectiveReportActive(report latenessReport, slot protocol.Slot) bool {
	return slot <= report.selectiveSlot+report.slotCount && report.selectiveDelay > s.lateness.deadline
}

func (s *Selector) countOutageSlots() protocol.Slot {
	return countRotationSlots(s.Network.GetCurrentEpoch()) + s.countSlots(outageReportMargin)
}

func countRotationSlots(epoch *protocol.Epoch) protocol.Slot {
	return protocol.Slot(len(epoch.Producers) / epoch.Parameters.ProducersPerSlot)
}

func (s *Selector) getLatenessScore(report latenessReport, slot protocol.Slot) float64 {
	return report.score * math.Exp2(-float64(slot-min(slot, report.lateSlot))/float64(s.countSlots(scoreHalfLife)))
}

func (s *Selector) recordLateBlock(slot protocol.Slot, producer protocol.MemberIndex) {
	report, weight := s.lateness.reports[producer], 1.0
	if s.deliveries.timelyBodies[scheduledBlock{slot, producer}] && !s.hasBlock(slot, producer) {
		weight = lateParentWeight
	}
	if !s.isReportActive(report, slot) {
		report.selectiveDelay, report.withheldDelay = 0, 0
	}
	report.score, report.lateSlot = s.getLatenessScore(report, slot)+weight, max(slot, report.lateSlot)
	s.lateness.reports[producer] = report
}

// recordSelectiveBlock adds to the record of a late block, once its body has arrived after delay.
func (s *Selector) recordSelectiveBlock(slot protocol.Slot, producer protocol.MemberIndex, delay time.Duration, isWithheld bool) {
	report, maxSlotCount := s.lateness.reports[producer], s.countSlots(maxReportDuration)
	switch endSlot := report.selectiveSlot + report.slotCount; {
	case report.slotCount == 0 || slot > endSlot+maxSlotCount:
		report.slotCount = s.countSlots(minReportDuration)
	case slot > endSlot:
		report.slotCount = min(2*report.slotCount, maxSlotCount)
	}
	report.score, report.lateSlot = s.getLatenessScore(report, slot)+selectiveWeight, max(slot, report.lateSlot)
	report.selectiveSlot, report.selectiveDelay = max(slot, report.selectiveSlot), max(delay, report.selectiveDelay)
	if isWithheld {
		report.withheldDelay = max(delay, report.withheldDelay)
	}
	s.lateness.reports[producer] = report
}

// recordIfUnawaited counts a recent block as late if this node did not wait for it. Such a block splits the votes as a
// late one does, and a producer can stop being live at will, with a lag notice or by closing a connection.
func (s *Selector) recordIfUnawaited(now time.Time, block *dag.Block) {
	if now.Sub(s.GetStartTime(block.Slot)) > maxOpenAge {
		return
	}
	round := s.schedule.GetRound(block.Slot)
	for slot := round.FirstSlot; slot <= round.LastSlot; slot++ {
		for _, producer := range s.Network.GetCurrentEpoch().GetSlotProducers(slot) {
			if !s.hasBlock(slot, producer) && !s.isLive(producer) {
				s.lateness.unawaitedSlots[producer] = max(s.lateness.unawaitedSlots[producer], slot)
			}
		}
	}
	if block.Slot <= s.lateness.unawaitedSlots[block.Producer] && block.Slot > s.lateness.stalledSlot {
		s.recordLateBlock(block.Slot, block.Producer)
	}
}

// DiscardReportsIfStalled voids the reports of all blocks so far, if isStalled or if only late producers have recently
// extended the anchor. They may be the only ones left, and only a finalization could otherwise change the list.
func (s *Selector) DiscardReportsIfStalled(state State, isStalled bool) {
	currentSlot, recentSlot := s.Network.GetSlotAt(state.Now), s.Network.GetSlotAt(state.Now.Add(-maxOpenAge))
	hasTimelyBlock := !isStalled && slices.ContainsFunc(state.Descendants, func(block *dag.Block) bool {
		return block.Slot >= recentSlot && !s.schedule.IsLateProducer(block.Producer)
	})
	if hasTimelyBlock {
		s.lateness.stalledSlot = min(s.lateness.stalledSlot, currentSlot) // The clock may have moved back.
		return
	}
	s.lateness.stalledSlot, s.lateness.reporterCounts = currentSlot, nil
	s.schedule.SetLateProducers(nil)
}

func (s *Selector) listReportingBlocks(epoch *protocol.Epoch, final *dag.Block) []*dag.Block {
	return slices.DeleteFunc(listLatestBlocks(final, len(epoch.Producers)), func(block *dag.Block) bool { return block.Slot <= s.lateness.stalledSlot })
}

// RecordLateBlocks checks the slots that have become overdue, if every producer knew the network to be active then.
func (s *Selector) RecordLateBlocks(state State) {
	lateness, timeout, currentSlot := &s.lateness, deadlineFactor*state.DelayBound, s.Network.GetSlotAt(state.Now)
	lateness.checkedSlot = max(lateness.checkedSlot, lateness.stalledSlot, currentSlot-min(currentSlot, s.countSlots(maxOpenAge)))
	timeoutSlots := s.countSlots(timeout)
	lateness.deadline = timeout
	for slot := lateness.checkedSlot + 1; state.Now.Sub(s.GetStartTime(slot)) > timeout; slot++ {
		lateness.checkedSlot = slot
		s.checkDeliveries(state, slot)
		// If most blocks are late, the cause is this node or the load.
		areMostBlocksLate := s.strides.medianDelay > timeout || !s.hasBlockFrom(slot, currentSlot)
		wasActive := s.activity.arrivalSlot+timeoutSlots <= slot && slot+timeoutSlots <= s.activity.lastSlot
		if areMostBlocksLate || !wasActive {
			continue
		}
		for _, producer := range state.Epoch.GetSlotProducers(slot) {
			if !s.hasBlock(slot, producer) || s.IsEquivocator(state.Now, producer) {
				s.recordLateBlock(slot, producer)
			}
		}
	}
}

// hasBlockFrom reports whether any block from the round before that of slot up to lastSlot is accepted.
func (s *Selector) hasBlockFrom(slot, lastSlot protocol.Slot) bool {
	for slot = s.getPreviousRound(slot).FirstSlot; slot <= lastSlot; slot++ {
		if s.slots[slot] != nil {
			return true
		}
	}
	return false
}

func (s *Selector) countSlots(duration time.Duration) protocol.Slot {
	return s.Network.Timing.CountSlots(duration.Milliseconds())
}

// computeReportScores returns the scores of the producers that this node has reason to report at slot.
func (s *Selector) computeReportScores(epoch *protocol.Epoch, slot protocol.Slot) map[protocol.MemberIndex]float64 {
	scores, allScores := map[protocol.MemberIndex]float64{}, make([]float64, len(epoch.Producers))
	for index, producer := range epoch.Producers {
		if report, isKnown := s.lateness.reports[producer]; isKnown {
			if allScores[index] = s.getLatenessScore(report, slot); s.isReportActive(report, slot) {
				scores[producer] = allScores[index]
			}
		}
	}
	slices.Sort(allScores)
	requiredScore := minScore
	if s.HasPacketLoss() {
		requiredScore = minLossScore
	}
	maps.DeleteFunc(scores, func(producer protocol.MemberIndex, score float64) bool {
		isOutlier := score > outlierFactor*allScores[(len(allScores)-1)/2]
		return !isOutlier || (score < requiredScore && !s.isSelectiveReportActive(s.lateness.reports[producer], slot))
	})
	return scores
}

// ListLateProducers returns what the own block of slot reports. A producer that has withheld a block appears twice.
func (s *Selector) ListLateProducers(epoch *protocol.Epoch, slot protocol.Slot) []protocol.MemberIndex {
	producers := selectWorstProducers(epoch, slot, s.computeReportScores(epoch, slot))
	withholders := slices.DeleteFunc(slices.Clone(producers), func(producer protocol.MemberIndex) bool {
		return s.lateness.reports[producer].withheldDelay <= s.lateness.deadline
	})
	return append(producers, withholders[:min(len(withholders), protocol.MaxLateProducerCount-len(producers))]...)
}

// countReporters returns the producers that enough of blocks report, each with the number of those blocks.
func countReporters(epoch *protocol.Epoch, blocks []*dag.Block) map[protocol.MemberIndex]int {
	reporterCounts := map[protocol.MemberIndex]int{}
	for _, block := range blocks {
		for _, producer := range slices.Compact(slices.Sorted(slices.Values(block.LateProducers))) {
			reporterCounts[producer]++
		}
	}
	maps.DeleteFunc(reporterCounts, func(_ protocol.MemberIndex, count int) bool {
		return 3*count <= len(epoch.Producers)
	})
	return reporterCounts
}

// selectWorstProducers returns those with the highest scores at slot, and no more than can be Byzantine.
func selectWorstProducers[Score cmp.Ordered](epoch *protocol.Epoch, slot protocol.Slot, scores map[protocol.MemberIndex]Score) []protocol.MemberIndex {
	if len(scores) == 0 {
		return nil
	}
	order := protocol.ShuffleMembers(epoch.Producers, sha256.Sum256(codec.AppendUint([]byte(nil), slot/tieBreakPeriodSlots)))
	producers := slices.DeleteFunc(order, func(producer protocol.MemberIndex) bool {
		_, hasScore := scores[producer]
		return !hasScore
	})
	slices.SortStableFunc(producers, func(a, b protocol.MemberIndex) int { return cmp.Compare(scores[b], scores[a]) })
	return producers[:min(len(producers), (len(epoch.Producers)-1)/3, protocol.MaxLateProducerCount)]
}
