package forkchoice

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxDelaySampleAge exceeds one rotation of 50 producers.
const maxDelaySampleAge = 10 * time.Second

// GetCommonDelay returns a delay that the latest blocks of more than half of the producers had, and of more than can be
// Byzantine. A producer without a recent block counts as timely.
func (s *Selector) GetCommonDelay(now time.Time, epoch *protocol.Epoch) time.Duration {
	delays, minSlot := make([]time.Duration, 0, len(s.strides.samples)), s.Network.GetSlotAt(now.Add(-maxDelaySampleAge))
	for _, sample := range s.strides.samples {
		if sample.slot >= minSlot {
			delays = append(delays, sample.delay)
		}
	}
	downCount := 0
	for _, producer := range epoch.Producers {
		if s.strides.samples[producer].slot < minSlot && !s.isLive(producer) {
			downCount++
		}
	}
	ignoredCount := max(len(epoch.Producers)/2, epoch.GetMaxFaultyProducerCount(downCount))
	if len(delays) <= ignoredCount {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)-1-ignoredCount]
}
