package submission

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A connection that has carried little needs several round trips for a large batch, and its producer's connections need as
// many for the block. A resend meets the same delays. So the router starts a file with small messages, with which the windows
// of both hops grow together, and allows for the rest of the delay (journal/bugs/first-file-stalls-real-tcp.md).
const (
	// maxSlowStartDelay is what a new message may wait for the windows to most producers.
	maxSlowStartDelay = 700 * time.Millisecond
	// maxSlowStartTime leaves a whole round within routingHorizon.
	maxSlowStartTime = routingHorizon - time.Second
	// minSlowStartLimitBytes keeps a collapsed window from multiplying the batches.
	minSlowStartLimitBytes = 32 << 10
)

// getSendWindow returns 0 if no window is known to limit the messages to producer.
func (r *Router) getSendWindow(producer protocol.MemberIndex) int {
	if view, hasWindows := r.config.Peers.(protocol.SendWindowView); hasWindows {
		return view.GetSendWindow(producer)
	}
	return 0
}

// limitToSlowStart returns the part of sizeBytes that the median producer's connection carries within maxSlowStartDelay.
func (r *Router) limitToSlowStart(sizeBytes int) int {
	if r.newUsage.SizeBytes <= minSlowStartLimitBytes {
		return sizeBytes
	}
	const maxDoublingCount = 10
	limitsBytes := slices.Repeat([]int{sizeBytes}, len(r.epoch.Producers))
	for index, producer := range r.epoch.Producers {
		delay, _ := r.getOneWayDelay(producer)
		if windowBytes := r.getSendWindow(producer); windowBytes > 0 && delay > 0 {
			doublingCount := min(maxSlowStartDelay/(2*delay), maxDoublingCount)
			limitsBytes[index] = min(sizeBytes, max(minSlowStartLimitBytes, windowBytes*(2<<doublingCount-1)))
		}
	}
	slices.Sort(limitsBytes)
	return limitsBytes[len(limitsBytes)/2]
}

// getSlowStartTime returns how long sizeBytes wait for the send window to producer, which doubles in each round trip.
func (r *Router) getSlowStartTime(producer protocol.MemberIndex, sizeBytes int, oneWayDelay time.Duration) (duration time.Duration) {
	windowBytes := r.getSendWindow(producer)
	if windowBytes == 0 || sizeBytes <= windowBytes {
		return 0
	}
	for booked, reserved := range r.reservations {
		if booked.producer == producer {
			sizeBytes += reserved.SizeBytes
		}
	}
	// Pacing spreads the last window over about half a round trip.
	for duration = oneWayDelay; sizeBytes > windowBytes; windowBytes *= 2 {
		sizeBytes, duration = sizeBytes-windowBytes, duration+2*oneWayDelay
	}
	return min(duration, maxSlowStartTime)
}

// countSlowStartSlots returns by how many slots sizeBytes of the router's batches may delay their block on its way to the
// other producers. The node's own connections stand for those of the block's producer.
func (r *Router) countSlowStartSlots(sizeBytes int) protocol.Slot {
	durations := make([]time.Duration, len(r.epoch.Producers))
	for index, producer := range r.epoch.Producers {
		delay, _ := r.getOneWayDelay(producer)
		durations[index] = r.getSlowStartTime(producer, sizeBytes, delay)
	}
	slices.Sort(durations)
	return r.config.Network.Timing.CountSlots(durations[len(durations)*2/3].Milliseconds())
}
