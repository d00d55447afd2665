package forkchoice

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Over TCP with packet loss, a block takes one, three or five one-way delays, which exceeds the longest round. Timeouts that assume a
// round to cover the delay then split the votes, and count honest blocks as late (journal/bugs/blocked-udp-with-loss.md).
const (
	// These replace the constants without "slow" in their names while hasSlowBlocks.
	slowDeadlineFactor             = 3
	slowAcknowledgmentDelayPercent = 350
	slowLateBlockPercent           = 350
	slowOmittedBlockPercent        = 500
	// slowHoldTime bridges the periods in which a lower stride is selected although the loss continues.
	slowHoldTime = 10 * time.Second
)

// hasSlowBlocks reports whether blocks need the longest round or more. The stride follows the final chain, so it is
// the same at every node, and outlasts a median that alternates between two delays.
func (s *Selector) hasSlowBlocks(now time.Time) bool {
	hasMedian := 2*len(s.strides.samples) > len(s.Network.GetCurrentEpoch().Producers)
	slot := s.Network.GetSlotAt(now)
	return slot < s.strides.slowEndSlot || s.schedule.GetRound(slot).GetStride() == protocol.MaxStride ||
		(hasMedian && s.strides.medianDelay > protocol.MaxStride*s.Network.GetSlotDuration())
}

// selectByBlockDelay returns slowValue if hasSlowBlocks, and regularValue otherwise.
func (s *Selector) selectByBlockDelay(now time.Time, regularValue, slowValue time.Duration) time.Duration {
	if s.hasSlowBlocks(now) {
		return slowValue
	}
	return regularValue
}

// recordMissingBlocks counts the blocks of the latest round that has had slowLateBlockPercent of Δ to arrive, and has not.
func (s *Selector) recordMissingBlocks(state State) {
	round := s.getPreviousRound(s.Network.GetSlotAt(state.Now.Add(-state.scaleDelayBound(slowLateBlockPercent))) + 1)
	for slot := round.FirstSlot; slot <= round.LastSlot; slot++ {
		for _, producer := range state.Epoch.GetSlotProducers(slot) {
			if producer != s.Self && s.strides.samples[producer].slot < slot && !s.IsIdle(slot) {
				s.countLateBlock(state.Now, protocol.Turn{Slot: slot, Producer: producer})
			}
		}
	}
}
