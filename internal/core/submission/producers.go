package submission

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// A producer that omitted a batch is avoided for this long, times 4 for each earlier omission.
	baseAvoidanceTime = 10 * time.Second
	maxOmissionLevel  = 4
	// After this many consecutive omitted first attempts the sender is probably late, and after
	// systemicOmissionCount it certainly is not the fault of the producers.
	lateOmissionCount     = 3
	systemicOmissionCount = 8

	marginIncrement = 10 * time.Millisecond
	// The learned margin loses 1 / marginDecayDivisor in each slot.
	marginDecayDivisor = 256

	// A block is overdue after the one-way delay + baseBlockTimeout + twice the median extra delay.
	baseBlockTimeout = 150 * time.Millisecond
	maxBlockTimeout  = 5 * time.Second
	delaySampleCount = 31
	// The median of the last recentSampleCount counts if it is higher, so that the timeout follows a step of the load.
	recentSampleCount = 7
	// A median above maxUnconfirmedExtraDelay needs the late block of an honest producer.
	maxUnconfirmedExtraDelay = 500 * time.Millisecond
)

type producerState struct {
	// The producer is missing while a slot of its own is overdue and it has no later timely block.
	lastOverdueSlot, lastTimelySlot protocol.Slot
	// extraDelay is that of its latest block.
	extraDelay    time.Duration
	omissionLevel int
	avoidedUntil  time.Time
	// The producer has reported a low quota until lowQuotaUntil, and gets only exempt batches until refusedUntil.
	lowQuotaUntil, refusedUntil time.Time
	// quotaBytes is what the member had left at the producer at quotaNoticeAt.
	quotaBytes    float64
	quotaNoticeAt time.Time
}

// producerHistory is what a router has learned about the producers and about its own timing.
type producerHistory struct {
	network  *protocol.Network
	schedule protocol.Schedule
	states   map[protocol.MemberIndex]*producerState
	// extraDelays holds, for recent blocks, the time from slot to arrival less the one-way delay.
	extraDelays    [delaySampleCount]time.Duration
	nextDelayIndex int
	blockTimeout   time.Duration
	// nextSlot is the first slot whose blocks are not overdue yet.
	nextSlot protocol.Slot
	// Producers make empty blocks from activeSlot until before idleSlot.
	activeSlot, idleSlot protocol.Slot
	omissionStreak       int
	learnedMargin        time.Duration
}

func newProducerHistory(network *protocol.Network, now time.Time) *producerHistory {
	history := &producerHistory{network: network, states: map[protocol.MemberIndex]*producerState{}, nextSlot: network.GetSlotAt(now) + 1}
	// The first estimate is generous, because a timeout that is too short duplicates batches.
	for index := range history.extraDelays {
		history.extraDelays[index] = 2 * baseBlockTimeout
	}
	history.updateBlockTimeout()
	return history
}

// getStartTime returns when the blocks of slot are produced.
func (h *producerHistory) getStartTime(slot protocol.Slot) time.Time {
	return h.network.GetSlotTime(h.schedule.GetRound(slot).LastSlot)
}

func (h *producerHistory) getState(producer protocol.MemberIndex) *producerState {
	state := h.states[producer]
	if state == nil {
		state = &producerState{}
		h.states[producer] = state
	}
	return state
}

// updateBlockTimeout uses the median, which a third of late producers cannot move far, and which
// grows under overload, when resends would only add load.
func (h *producerHistory) updateBlockTimeout() {
	sorted := h.extraDelays
	slices.Sort(sorted[:])
	var recent [recentSampleCount]time.Duration
	for index := range recent {
		recent[index] = h.extraDelays[(h.nextDelayIndex+delaySampleCount-1-index)%delaySampleCount]
	}
	slices.Sort(recent[:])
	extraDelay := h.limitToHonestDelay(max(0, recent[recentSampleCount/2], sorted[delaySampleCount/2]))
	h.blockTimeout = min(maxBlockTimeout, baseBlockTimeout+2*extraDelay)
}

// limitToHonestDelay lowers a high median that only the blocks of a Byzantine majority of the producers may have had.
func (h *producerHistory) limitToHonestDelay(median time.Duration) time.Duration {
	epoch := h.network.GetCurrentEpoch()
	if median <= maxUnconfirmedExtraDelay || !epoch.MayHaveFaultyProducerMajority() {
		return median
	}
	var delays []time.Duration
	for _, producer := range epoch.Producers {
		delays = append(delays, h.getState(producer).extraDelay)
	}
	slices.Sort(delays)
	return min(median, max(maxUnconfirmedExtraDelay, 2*delays[len(delays)-1-epoch.GetMaxFaultyProducerCount(0)]))
}

func (h *producerHistory) recordBlock(now time.Time, header *protocol.Header, oneWayDelay time.Duration) {
	extraDelay := now.Sub(h.getStartTime(header.Slot)) - oneWayDelay
	if extraDelay > 2*maxBlockTimeout {
		return // Catch-up or a late branch, which says nothing about current delays.
	}
	if header.OperationCount > 0 {
		if header.Slot >= h.idleSlot {
			h.activeSlot = h.network.GetSlotAt(now.Add(2*h.blockTimeout)) + 1
		}
		h.idleSlot = max(h.idleSlot, header.Slot+h.network.Timing.CountSlots(protocol.IdleInterval.Milliseconds()))
	}
	if state := h.getState(header.Producer); extraDelay <= 2*h.blockTimeout {
		state.lastTimelySlot = max(state.lastTimelySlot, header.Slot)
	}
	h.getState(header.Producer).extraDelay = extraDelay
	h.extraDelays[h.nextDelayIndex], h.nextDelayIndex = extraDelay, (h.nextDelayIndex+1)%delaySampleCount
	h.updateBlockTimeout()
}

// recordOverdueSlots records the slots that have become overdue, whether or not this node sent anything for them.
func (h *producerHistory) recordOverdueSlots(now time.Time) {
	const maxSlotCount = 1024 // Bounds the work after a pause.
	epoch, endSlot := h.network.GetCurrentEpoch(), h.schedule.GetRound(h.network.GetSlotAt(now.Add(-2*h.blockTimeout))).FirstSlot
	for h.nextSlot = max(h.nextSlot, endSlot-min(endSlot, maxSlotCount)); h.nextSlot < endSlot; h.nextSlot++ {
		if h.nextSlot >= h.activeSlot && h.nextSlot < h.idleSlot {
			for _, producer := range epoch.GetSlotProducers(h.nextSlot) {
				h.recordOverdue(producer, h.nextSlot)
			}
		}
		h.learnedMargin -= h.learnedMargin / marginDecayDivisor
	}
}

func (h *producerHistory) recordOverdue(producer protocol.MemberIndex, slot protocol.Slot) {
	state := h.getState(producer)
	state.lastOverdueSlot = max(state.lastOverdueSlot, slot)
}

// recordFinalInclusion credits producer only for a final block, because a block that nobody else
// receives includes batches too.
func (h *producerHistory) recordFinalInclusion(producer protocol.MemberIndex) {
	state := h.getState(producer)
	state.omissionLevel = max(0, state.omissionLevel-1)
}

// recordOmission reacts to both possible causes: the producer censors, or the batch arrived late.
// Only a first attempt measures the margin, because a resend does not wait for its send deadline.
func (h *producerHistory) recordOmission(now time.Time, producer protocol.MemberIndex, isFirstAttempt bool) {
	h.avoidProducer(now, producer)
	if !isFirstAttempt {
		return
	}
	h.omissionStreak++
	if h.omissionStreak > lateOmissionCount {
		h.learnedMargin = min(h.learnedMargin*3/2+marginIncrement, skewedArrivalDelay)
	}
	if h.omissionStreak >= systemicOmissionCount {
		for _, state := range h.states {
			state.omissionLevel, state.avoidedUntil = 0, time.Time{}
		}
	}
}

func (h *producerHistory) avoidProducer(now time.Time, producer protocol.MemberIndex) {
	state := h.getState(producer)
	state.avoidedUntil = now.Add(baseAvoidanceTime << (2 * min(state.omissionLevel, maxOmissionLevel-1)))
	state.omissionLevel = min(state.omissionLevel+1, maxOmissionLevel)
}

// recordBypass counts as two omissions, because it costs seconds and lateness does not cause it.
func (h *producerHistory) recordBypass(now time.Time, producer protocol.MemberIndex) {
	if !now.Before(h.getState(producer).avoidedUntil) {
		h.avoidProducer(now, producer)
		h.avoidProducer(now, producer)
	}
}

func (h *producerHistory) isSuspect(now time.Time, producer protocol.MemberIndex) bool {
	state := h.getState(producer)
	return h.schedule.IsDemoted(producer) || state.lastOverdueSlot > state.lastTimelySlot || now.Before(state.avoidedUntil) || now.Before(state.lowQuotaUntil)
}
