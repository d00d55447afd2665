package submission

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// The margin before a slot is baseMargin + the one-way delay / jitterDivisor + the learned margin.
	baseMargin    = 20 * time.Millisecond
	jitterDivisor = 16
	// sendDeadlineTolerance is the part of the margin that a late timer may use.
	sendDeadlineTolerance = baseMargin / 2
	// maxTimerDelay bounds how much earlier the router wakes because its timer has been late.
	maxTimerDelay = 100 * time.Millisecond
	// A message is assumed to move at linkBytesPerSecond, and at windowSizeBytes per round trip.
	linkBytesPerSecond = 32 << 20
	windowSizeBytes    = 1 << 20
	// routingHorizon bounds how far ahead of its departure deadline a batch is sent.
	routingHorizon = 4 * time.Second
	// maxAvoidanceDelay is the most latency spent on passing over suspect producers.
	maxAvoidanceDelay = 600 * time.Millisecond
)

// target is one future block.
type target struct {
	slot     protocol.Slot
	producer protocol.MemberIndex
}

// route is a target with the time at which a message for it must leave.
type route struct {
	target
	sendDeadline time.Time
}

func (r *Router) getOneWayDelay(producer protocol.MemberIndex) (time.Duration, bool) {
	if producer == r.config.Self && !r.config.IsSecondary {
		return 0, true
	}
	roundTripTime, isConnected := r.config.Peers.GetRoundTripTime(producer)
	return roundTripTime / 2, isConnected
}

func getTransferTime(sizeBytes int, oneWayDelay time.Duration) time.Duration {
	return time.Duration(sizeBytes)*time.Second/linkBytesPerSecond + time.Duration(sizeBytes)*2*oneWayDelay/windowSizeBytes
}

// getDispatchLimits returns the most that one message carries. Half a block leaves the rest to the
// other members, and one maximal batch always fits.
func getDispatchLimits(epoch *protocol.Epoch) usage {
	limits := getBlockLimits(epoch).scaleLimits(1, 2)
	limits.SignatureCount = min(limits.SignatureCount, maxMessageBatchCount)
	return limits
}

// findRoute returns the earliest block from minSlot on that load can still reach, preferring the
// nearest producer of a slot and passing over suspect ones.
func (r *Router) findRoute(now time.Time, load usage, minSlot protocol.Slot, excluded []protocol.MemberIndex) (route, bool) {
	network := r.config.Network
	epoch := network.GetCurrentEpoch()
	// The extra eighth lets ordinary traffic pass a large file that has booked the next blocks.
	budget := getDispatchLimits(epoch).scaleLimits(9, 8)
	margin := baseMargin + r.history.learnedMargin + r.timerDelay
	var fallback route
	firstSlot := max(minSlot, network.GetSlotAt(now)+1)
	for slot := firstSlot; slot <= firstSlot+network.Timing.CountSlots(routingHorizon.Milliseconds()); slot++ {
		slotTime := network.GetSlotTime(slot)
		if fallback.slot != 0 && slotTime.Sub(network.GetSlotTime(fallback.slot)) > maxAvoidanceDelay {
			break
		}
		var best route
		for _, producer := range epoch.GetSlotProducers(slot) {
			delay, isConnected := r.getOneWayDelay(producer)
			candidate := route{target{slot, producer}, slotTime.Add(
				-delay - delay/jitterDivisor - getTransferTime(load.SizeBytes, delay) - margin)}
			booked, isBooked := r.reservations[candidate.target]
			switch {
			case !isConnected, now.Sub(candidate.sendDeadline) > sendDeadlineTolerance+r.timerDelay, slices.Contains(excluded, producer),
				isBooked && !booked.addLimits(load).isWithin(budget):
			case r.history.isSuspect(now, producer):
				if fallback.slot == 0 {
					fallback = candidate
				}
			case best.slot == 0 || candidate.sendDeadline.After(best.sendDeadline):
				best = candidate
			}
		}
		if best.slot != 0 {
			return best, true
		}
	}
	return fallback, fallback.slot != 0
}
