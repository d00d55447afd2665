package forkchoice

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A lost packet delays a block by one or two round trips, and almost every large block loses one on its way to some signer.
// The median delay does not show that, so Δ and the stride follow the producers' peak delays while those indicate loss.
// A finality lag counts as packet loss: it shows that blocks reach some signers late, and all nodes see it at once.
const (
	// lossPercentile of the peak delays decides. A Byzantine third alone cannot raise it, or hide the loss.
	lossPercentile = 60
	// From SlowNetworkDelayBound on, undetected loss can cost the promised latency, so slowLossPercentile decides if
	// nodes can coordinate. A Byzantine third can then feign loss, which costs less.
	SlowNetworkDelayBound = 300 * time.Millisecond
	slowLossPercentile    = 80
	// A peak delay of minLossDelayPercent of the network's Δ includes a retransmission. At maxLossDelayPercent, 2Δ covers two.
	minLossDelayPercent = 225
	maxLossDelayPercent = 275
	// At a higher loss, retransmissions are lost too. Δ then follows commonLossPercentile of the peak delays up to
	// maxCommonLossDelayPercent, unless nodes coordinate. With a higher percentile, attacks at a low loss raise it and cost more.
	commonLossPercentile      = 33
	maxCommonLossDelayPercent = 375
	// lossHoldDuration keeps Δ through a run of small blocks, which lose few packets.
	lossHoldDuration   = 20 * time.Second
	saturationDuration = 500 * time.Millisecond
	// Most blocks reach every producer within switchIntervalPercent of the delay with one retransmission.
	switchIntervalPercent = 145
)

type lossState struct {
	// peakDelay and slowPeakDelay are lossPercentile and slowLossPercentile of the producers' peak delays.
	peakDelay, slowPeakDelay time.Duration
	// commonPeakDelay is commonLossPercentile of them.
	commonPeakDelay time.Duration
	// delay is that of a block with one retransmission, or 0 without loss. It lapses after heldUntil.
	delay     time.Duration
	heldUntil time.Time
	// laggingUntil follows the last finality lag by lossHoldDuration. hasLagged is true before it.
	laggingUntil time.Time
	hasLagged    bool
	// saturatedUntil follows the last time that messages waited for this node's CPU.
	saturatedUntil time.Time
	isFastNetwork  bool // Δ is below SlowNetworkDelayBound.
}

// RecordSaturation keeps the next blocks' delays from counting as packet loss, because this node is short of CPU time.
func (s *Selector) RecordSaturation(now time.Time) {
	s.loss.saturatedUntil = now.Add(saturationDuration)
}

// SetFinalityLag makes the next lossHoldDuration count as packet loss if isLagging, and otherwise ends that.
func (s *Selector) SetFinalityLag(now time.Time, isLagging bool) {
	if s.loss.laggingUntil = (time.Time{}); isLagging {
		s.loss.laggingUntil = now.Add(lossHoldDuration)
	}
}

func (l *lossState) getLinkDelay(now time.Time, delay time.Duration) time.Duration {
	if now.Before(l.saturatedUntil) {
		return 0
	}
	return delay
}

func (l *lossState) recordSamples(samples []blockSample) {
	getPeakDelay := func(sample blockSample) time.Duration { return slices.Max(sample.linkDelays[:]) }
	l.commonPeakDelay = computePercentile(samples, commonLossPercentile, getPeakDelay)
	l.peakDelay, l.slowPeakDelay = computePercentile(samples, lossPercentile, getPeakDelay), computePercentile(samples, slowLossPercentile, getPeakDelay)
}

// UpdateLossDelay compares the blocks' delays with networkDelayBound, which the round trips of small messages give.
func (s *Selector) UpdateLossDelay(now time.Time, networkDelayBound time.Duration) {
	loss, peakDelay := &s.loss, s.loss.peakDelay
	if networkDelayBound >= SlowNetworkDelayBound && CanCoordinate(s.Network.GetCurrentEpoch()) {
		peakDelay = loss.slowPeakDelay
	}
	loss.hasLagged = now.Before(loss.laggingUntil)
	loss.isFastNetwork = networkDelayBound < SlowNetworkDelayBound
	if peakDelay >= networkDelayBound*minLossDelayPercent/100 && (!loss.isFastNetwork || !s.isUploadSlow()) {
		if loss.delay == 0 {
			clear(s.lateness.reports) // The lower Δ has made many honest blocks late.
		}
		loss.delay, loss.heldUntil = min(peakDelay, networkDelayBound*maxLossDelayPercent/100), now.Add(lossHoldDuration)
		if !s.IsCoordinating() {
			loss.delay = max(loss.delay, min(loss.commonPeakDelay, networkDelayBound*maxCommonLossDelayPercent/100))
		}
	} else if loss.hasLagged {
		loss.delay = networkDelayBound * maxLossDelayPercent / 100
	} else if now.After(loss.heldUntil) {
		loss.delay = 0
	}
	s.schedule.HasPacketLoss, s.schedule.IsCoordinated = s.HasPacketLoss(), s.IsCoordinating()
	s.schedule.HasSuspectedProducers = s.regional.suspectedCount > 0
}

// mayReplace reports whether block competes with best, the best block of the earlier rounds. Under packet loss, a round's
// producers lack the previous round's blocks, so the even and the odd rounds could each keep to a chain of their own. Only the
// rounds that contain a multiple of an interval may then change the chain. Nodes with different intervals share such rounds.
func (s *Selector) mayReplace(block, best *dag.Block) bool {
	interval := protocol.Slot(1)
	for time.Duration(interval)*s.Network.GetSlotDuration() < s.loss.delay*switchIntervalPercent/100 {
		interval *= 2
	}
	if round := s.schedule.GetRound(block.Slot); round.FirstSlot > max(best.Slot, round.LastSlot-round.LastSlot%interval) {
		return block.HasOnChain(best)
	}
	return !s.bypassesInTransit(block, best)
}

// GetLossDelay returns the least Δ with which rounds close after their blocks' retransmissions, or 0 without packet loss.
func (s *Selector) GetLossDelay() time.Duration { return s.loss.delay }

// HasPacketLoss reports whether the delays of the recent blocks indicate retransmissions, or finality has lagged.
func (s *Selector) HasPacketLoss() bool { return s.loss.delay > 0 }
