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
// producers whose recent blocks were late. Those that many final headers report lose every tie, and nobody
// waits for them. Their blocks are still merged, and can win by blue score.
const (
	// Each late block extends the reports of its producer by reportDuration, up to maxReportDuration.
	reportDuration    = 12 * time.Second
	maxReportDuration = 2 * time.Minute
	// minReporterPercent of the producers must agree, which a Byzantine third cannot achieve alone.
	minReporterPercent = 40
)

type latenessState struct {
	// checkedSlot is the last slot whose blocks have been checked.
	checkedSlot protocol.Slot
	// reportedUntil has the last slot in which the own block reports each producer.
	reportedUntil map[protocol.MemberIndex]protocol.Slot
}

// RecordLateBlocks checks the slots that have become overdue, if every producer knew the network to be active then.
// While hasQueueDelay, it blames no producer: an overload delays every block.
func (s *Selector) RecordLateBlocks(state State, hasQueueDelay bool) {
	lateness, timeout, currentSlot := &s.lateness, deadlineFactor*state.DelayBound, s.Network.GetSlotAt(state.Now)
	lateness.checkedSlot = max(lateness.checkedSlot, currentSlot-min(currentSlot, s.countSlots(maxOpenAge)))
	for slot := lateness.checkedSlot + 1; state.Now.Sub(s.GetStartTime(slot)) > timeout; slot++ {
		lateness.checkedSlot = slot
		if hasQueueDelay || slot < s.activity.arrivalSlot+s.countSlots(timeout) || slot+s.countSlots(timeout) > s.activity.lastSlot {
			continue
		}
		for _, producer := range state.Epoch.GetSlotProducers(slot) {
			if !s.hasBlock(slot, producer) && s.isLive(producer) {
				lateness.reportedUntil[producer] = min(max(lateness.reportedUntil[producer], slot)+s.countSlots(reportDuration), slot+s.countSlots(maxReportDuration))
			}
		}
	}
}

func (s *Selector) countSlots(duration time.Duration) protocol.Slot {
	return s.Network.Timing.CountSlots(duration.Milliseconds())
}

// ListLateProducers returns what the own block of slot reports.
func (s *Selector) ListLateProducers(epoch *protocol.Epoch, slot protocol.Slot) []protocol.MemberIndex {
	reported := maps.Clone(s.lateness.reportedUntil)
	maps.DeleteFunc(reported, func(producer protocol.MemberIndex, lastSlot protocol.Slot) bool {
		return lastSlot < slot || !s.isLive(producer)
	})
	return selectWorstProducers(epoch, reported)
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
		return 100*count < minReporterPercent*len(epoch.Producers)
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
