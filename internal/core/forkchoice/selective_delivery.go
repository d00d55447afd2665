package forkchoice

import (
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A late block splits the votes only if other nodes had it in time. It was then delivered selectively, which shows when
// a timely producer's block cites it. The blocks of a producer that was cut off, or that this node missed in an outage of
// its own, lack that evidence.
const (
	// connectedDuration is the time before a late block in which most bodies must have reached this node in time.
	connectedDuration = 2 * time.Second
	// A block was withheld if it arrives after withheldDelayPercent of Δ, and a timely block has waited Δ/2 for it.
	// Packet loss alone rarely causes that.
	withheldDelayPercent = 260
)

// deliveryState has the recent bodies that arrived in time, whether or not their parents did.
type deliveryState struct {
	timelyBodies map[scheduledBlock]bool
	// citations has the parents of those bodies, each with the arrival of the first that cited it.
	citations map[protocol.Hash]time.Time
	// missingSlots has each producer's latest slot whose body did not arrive in time.
	missingSlots map[protocol.MemberIndex]protocol.Slot
	// awaitedSlot is the last slot that recordAwaitedBlocks has examined.
	awaitedSlot protocol.Slot
}

type scheduledBlock struct {
	slot     protocol.Slot
	producer protocol.MemberIndex
}

func newDeliveryState() deliveryState {
	return deliveryState{
		timelyBodies: map[scheduledBlock]bool{}, citations: map[protocol.Hash]time.Time{}, missingSlots: map[protocol.MemberIndex]protocol.Slot{},
	}
}

// recordDelivery examines a body that arrived delay after the start of its round.
func (s *Selector) recordDelivery(now time.Time, header *protocol.Header, delay, delayBound time.Duration) {
	if header.Slot <= s.lateness.stalledSlot || delay < -maxOpenAge {
		return
	}
	deliveries := &s.deliveries
	if delay > deadlineFactor*delayBound {
		if citedAt, isCited := deliveries.citations[header.Hash]; isCited && s.wasConnected(header.Slot) {
			isWithheld := delay > delayBound*withheldDelayPercent/100 && now.Sub(citedAt) > delayBound/2
			s.recordSelectiveBlock(header.Slot, header.Producer, delay, isWithheld)
		}
		return
	}
	deliveries.timelyBodies[scheduledBlock{header.Slot, header.Producer}] = true
	if missingSlot := deliveries.missingSlots[header.Producer]; missingSlot > 0 && header.Slot <= missingSlot+s.countOutageSlots() {
		return // Producers that were cut off together cite each other.
	}
	for _, parent := range header.Parents {
		if _, isCited := deliveries.citations[parent]; !isCited {
			deliveries.citations[parent] = now
		}
	}
}

// wasConnected reports whether most of the other producers' bodies up to lastSlot arrived in time.
func (s *Selector) wasConnected(lastSlot protocol.Slot) bool {
	balance := 0
	for slot := lastSlot - min(lastSlot, s.countSlots(connectedDuration)); slot <= lastSlot; slot++ {
		for _, producer := range s.Network.GetCurrentEpoch().GetSlotProducers(slot) {
			if s.deliveries.timelyBodies[scheduledBlock{slot, producer}] {
				balance++
			} else if producer != s.Self {
				balance--
			}
		}
	}
	return balance > 0
}

// recordAwaitedBlocks counts the bodies that are still missing Δ before the overdue slot as withheld, if a timely body
// of that slot waits for its past. Which of them it cites shows only once they arrive, and a long branch takes seconds to fetch.
func (s *Selector) recordAwaitedBlocks(state State, overdueSlot protocol.Slot) {
	slot := overdueSlot - min(overdueSlot, s.countSlots(state.DelayBound))
	isWaiting := func(producer protocol.MemberIndex) bool {
		return s.deliveries.timelyBodies[scheduledBlock{overdueSlot, producer}] && !s.hasBlock(overdueSlot, producer)
	}
	if slot <= s.lateness.stalledSlot || !slices.ContainsFunc(state.Epoch.GetSlotProducers(overdueSlot), isWaiting) || !s.wasConnected(slot) {
		return
	}
	firstSlot := max(s.deliveries.awaitedSlot, s.lateness.stalledSlot, slot-min(slot, s.countSlots(connectedDuration))) + 1
	for missingSlot := firstSlot; missingSlot <= slot; missingSlot++ {
		for _, producer := range state.Epoch.GetSlotProducers(missingSlot) {
			if producer != s.Self && s.isLive(producer) && s.strides.samples[producer].slot < missingSlot && !s.IsIdle(missingSlot) {
				s.recordSelectiveBlock(missingSlot, producer, state.Now.Sub(s.GetStartTime(missingSlot)), true)
			}
		}
	}
	s.deliveries.awaitedSlot = slot
}

// checkDeliveries records the producers whose bodies of the overdue slot are missing, and forgets the old bodies.
func (s *Selector) checkDeliveries(state State, slot protocol.Slot) {
	deliveries := &s.deliveries
	for _, producer := range state.Epoch.GetSlotProducers(slot) {
		if !deliveries.timelyBodies[scheduledBlock{slot, producer}] {
			deliveries.missingSlots[producer] = slot
		}
	}
	s.recordAwaitedBlocks(state, slot)
	oldestSlot := slot - min(slot, s.countSlots(maxOpenAge+connectedDuration))
	maps.DeleteFunc(deliveries.timelyBodies, func(block scheduledBlock, _ bool) bool { return block.slot < oldestSlot })
	maps.DeleteFunc(deliveries.citations, func(_ protocol.Hash, citedAt time.Time) bool { return state.Now.Sub(citedAt).Abs() > maxOpenAge })
}
