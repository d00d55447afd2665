package forkchoice

import (
	"slices"
	"time"
)

// maxDelaySampleAge exceeds one rotation of 50 producers.
const maxDelaySampleAge = 10 * time.Second

// GetCommonDelay returns a delay that the latest blocks of more than half of producerCount producers had, so a Byzantine
// third cannot raise it. A producer without a recent block counts as timely.
func (s *Selector) GetCommonDelay(now time.Time, producerCount int) time.Duration {
	delays, minSlot := make([]time.Duration, 0, len(s.strides.samples)), s.Network.GetSlotAt(now.Add(-maxDelaySampleAge))
	for _, sample := range s.strides.samples {
		if sample.slot >= minSlot {
			delays = append(delays, sample.delay)
		}
	}
	if len(delays) <= producerCount/2 {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)-1-producerCount/2]
}
