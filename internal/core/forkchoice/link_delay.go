package forkchoice

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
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

// isInSlowStart reports whether a block is so much larger than its producer's previous ones that no send window covers it.
func isInSlowStart(header *protocol.Header, previous blockSample) bool {
	const initialWindowBytes = 14 << 10
	return header.BodySizeBytes > initialWindowBytes+2*slices.Max(previous.sizesBytes[:])
}

// isUploadSlow reports whether the upload of a block on a link like this node's takes as long as a retransmission on a fast network.
func (s *Selector) isUploadSlow() bool {
	const minSlowTime = 100 * time.Millisecond
	return protocol.GetUplink(s.Peers).GetBroadcastTime(int(s.medianSizeBytes)) > minSlowTime
}
