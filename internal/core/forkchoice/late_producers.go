package forkchoice

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A block that reaches only some signers in time splits their votes. Each header therefore reports the
// producers whose recent blocks were late. A producer is late while the final headers of more than a third of the
// producers report it. It then loses every tie, and its blocks are quarantined.
const (
	// A producer is reported for minReportDuration after its latest late block. That doubles whenever it is late again
	// within maxReportDuration of a report's end, so alternating with timely blocks soon gains nothing.
	minReportDuration = 30 * time.Second
	maxReportDuration = 16 * time.Minute
	// maxLateBlockCount lets a new report reach the rank of an old one.
	maxLateBlockCount = 16
)

type latenessState struct {
	// checkedSlot is the last slot whose blocks have been checked.
	checkedSlot protocol.Slot
	reports     map[protocol.MemberIndex]latenessReport
	// unawaitedSlots has each producer's latest slot for which it was not live, so that this node did not wait for its block.
	unawaitedSlots map[protocol.MemberIndex]protocol.Slot
	// stalledSlot is the last slot whose reports are void, and whose blocks are not checked.
	stalledSlot protocol.Slot
}

// latenessReport is in the own blocks for slotCount slots after lateSlot, that of the producer's latest late block.
type latenessReport struct {
	lateSlot, slotCount protocol.Slot
	// lateBlockCount ranks the reports. An honest block is late too if it cites a withheld one, but that happens less often.
	lateBlockCount int
}

func (r latenessReport) isActive(slot protocol.Slot) bool { return slot <= r.lateSlot+r.slotCount }

func (s *Selector) recordLateBlock(slot protocol.Slot, producer protocol.MemberIndex) {
	report, isKnown := s.lateness.reports[producer]
	maxSlotCount := s.countSlots(maxReportDuration)
	switch {
	case !isKnown || slot > report.lateSlot+report.slotCount+maxSlotCount:
		report = latenessReport{slotCount: s.countSlots(minReportDuration)}
	case !report.isActive(slot):
		report = latenessReport{slotCount: min(2*report.slotCount, maxSlotCount)}
	}
	s.lateness.reports[producer] = latenessReport{max(slot, report.lateSlot), report.slotCount, min(report.lateBlockCount+1, maxLateBlockCount)}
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
	s.lateness.stalledSlot = currentSlot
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
	for slot := lateness.checkedSlot + 1; state.Now.Sub(s.GetStartTime(slot)) > timeout; slot++ {
		lateness.checkedSlot = slot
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

// ListLateProducers returns what the own block of slot reports.
func (s *Selector) ListLateProducers(epoch *protocol.Epoch, slot protocol.Slot) []protocol.MemberIndex {
	lateBlockCounts := map[protocol.MemberIndex]int{}
	for producer, report := range s.lateness.reports {
		if report.isActive(slot) {
			lateBlockCounts[producer] = report.lateBlockCount
		}
	}
	return selectWorstProducers(epoch, lateBlockCounts)
}

// computeLateProducers returns the producers that enough of blocks report.
func computeLateProducers(epoch *protocol.Epoch, blocks []*dag.Block) []protocol.MemberIndex {
	reporterCounts := map[protocol.MemberIndex]int{}
	for _, block := range blocks {
		for _, producer := range slices.Compact(slices.Sorted(slices.Values(block.LateProducers))) {
			reporterCounts[producer]++
		}
	}
	maps.DeleteFunc(reporterCounts, func(_ protocol.MemberIndex, count int) bool {
		return 3*count <= len(epoch.Producers)
	})
	return selectWorstProducers(epoch, reporterCounts)
}

// selectWorstProducers returns those with the highest scores, and no more than can be Byzantine.
func selectWorstProducers[Score cmp.Ordered](epoch *protocol.Epoch, scores map[protocol.MemberIndex]Score) []protocol.MemberIndex {
	producers := slices.SortedFunc(maps.Keys(scores), func(a, b protocol.MemberIndex) int {
		return cmp.Or(cmp.Compare(scores[b], scores[a]), cmp.Compare(b, a))
	})
	return producers[:min(len(producers), (len(epoch.Producers)-1)/3, protocol.MaxLateProducerCount)]
}
