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
)

type latenessState struct {
	// checkedSlot is the last slot whose blocks have been checked.
	checkedSlot protocol.Slot
	reports     map[protocol.MemberIndex]latenessReport
}

// latenessReport is in the own blocks for slotCount slots after lateSlot, that of the producer's latest late block.
type latenessReport struct{ lateSlot, slotCount protocol.Slot }

func (r latenessReport) isActive(slot protocol.Slot) bool { return slot <= r.lateSlot+r.slotCount }

func (s *Selector) recordLateBlock(slot protocol.Slot, producer protocol.MemberIndex) {
	report, isKnown := s.lateness.reports[producer]
	maxSlotCount := s.countSlots(maxReportDuration)
	switch {
	case !isKnown || slot > report.lateSlot+report.slotCount+maxSlotCount:
		report.slotCount = s.countSlots(minReportDuration)
	case !report.isActive(slot):
		report.slotCount = min(2*report.slotCount, maxSlotCount)
	}
	s.lateness.reports[producer] = latenessReport{slot, report.slotCount}
}

// RecordLateBlocks checks the slots that have become overdue, if every producer knew the network to be active then.
func (s *Selector) RecordLateBlocks(state State) {
	lateness, timeout, currentSlot := &s.lateness, deadlineFactor*state.DelayBound, s.Network.GetSlotAt(state.Now)
	lateness.checkedSlot = max(lateness.checkedSlot, currentSlot-min(currentSlot, s.countSlots(maxOpenAge)))
	for slot := lateness.checkedSlot + 1; state.Now.Sub(s.GetStartTime(slot)) > timeout; slot++ {
		lateness.checkedSlot = slot
		// If most blocks are late, the cause is this node or the load.
		if s.strides.medianDelay > timeout || !s.hasBlockFrom(slot, currentSlot) || slot < s.activity.arrivalSlot+s.countSlots(timeout) || slot+s.countSlots(timeout) > s.activity.lastSlot {
			continue
		}
		for _, producer := range state.Epoch.GetSlotProducers(slot) {
			if (!s.hasBlock(slot, producer) || s.IsEquivocator(state.Now, producer)) && s.isLive(producer) {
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
	lateSlots := map[protocol.MemberIndex]protocol.Slot{}
	for producer, report := range s.lateness.reports {
		if report.isActive(slot) && s.isLive(producer) {
			lateSlots[producer] = report.lateSlot
		}
	}
	return selectWorstProducers(epoch, lateSlots)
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
