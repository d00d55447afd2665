package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// MaxTimeoutsPerBlock bounds the entries that one chain block generates. Later blocks take the remainder.
	MaxTimeoutsPerBlock = 2000
	// maxAnchorAgeMs is the age of a chain block's anchor from which finality counts as stalled.
	maxAnchorAgeMs = 12_000
)

// The keys of tableClock.
const (
	// anchorSlotKey maps to the highest anchor slot of the chain blocks of protocol version 5 that ended with an open reservation.
	anchorSlotKey  = "a"
	pausedSlotsKey = "p"
	// lastPausedSlotKey maps to the slot of the last chain block of protocol version 3 that paused the clock.
	lastPausedSlotKey = "q"
	// startedKey exists from the first reservation on.
	startedKey = "s"
	// slotCountKeyPrefix and a slot map to the count of that slot's open reservations. These keys sort last.
	slotCountKeyPrefix = "z"
)

// GetDeadlineSlot returns the last slot in which an open reservation is sure not to time out.
func (r *Records) GetDeadlineSlot(reservation Reservation) protocol.Slot {
	policySlot := protocol.Slot(reservation.deadline + r.GetNumber(tableClock, pausedSlotsKey))
	if reservation.isPastSettleBy(policySlot) {
		return reservation.settleBySlot
	}
	return policySlot
}

// GetMinDeadlineSlot returns a lower bound of every result that Records.GetDeadlineSlot has had for r.
func (r Reservation) GetMinDeadlineSlot() protocol.Slot { return protocol.Slot(r.deadline) }

// HasEverReserved reports whether any entry so far has protocol.OutcomeReserved.
func (r *Records) HasEverReserved() bool { return r.GetNumber(tableClock, startedKey) > 0 }

// hasStaleReservation reports whether a stall has kept a reservation open beyond the duplicate window. Only
// then does the duplicate check have to read the reservations.
func (e *execution) hasStaleReservation() bool {
	key, count := e.layer.Records.findFirst(tableClock, slotCountKeyPrefix)
	if count == "" {
		return false
	}
	oldestSlot := protocol.Slot(decodeNumberKey(key[len(slotCountKeyPrefix):]))
	return oldestSlot < e.windowStart
}

// getReservationClock returns the slots since genesis, without those in which stalled finality kept
// creditors from deciding.
func (e *execution) getReservationClock() uint64 {
	return uint64(e.layer.Checkpoint.Slot) - e.layer.Records.GetNumber(tableClock, pausedSlotsKey)
}

// getAnchorSlot returns the slot that finality is known to have reached. A Byzantine producer can name an earlier anchor than
// its chain has, so from protocol version 5 on the result never decreases.
func (e *execution) getAnchorSlot() protocol.Slot {
	return max(e.layer.Blocks[len(e.layer.Blocks)-1].Anchor.Slot, protocol.Slot(e.layer.Records.GetNumber(tableClock, anchorSlotKey)))
}

func (e *execution) storeAnchorSlot() {
	if !e.layer.Configuration.IsVersion5() || e.layer.Records.countKeys(tableReservations) == 0 {
		return
	}
	if anchorSlot := uint64(e.getAnchorSlot()); anchorSlot > e.layer.Records.GetNumber(tableClock, anchorSlotKey) {
		e.setNumber(tableClock, anchorSlotKey, anchorSlot)
	}
}

// pauseReservationClock discounts the slots since the parent in which the chain block's anchor was too old. Protocol
// version 3 then discounts the stall from its start.
func (e *execution) pauseReservationClock() {
	header, parentSlot := e.layer.Blocks[len(e.layer.Blocks)-1].Header, e.layer.parent.Checkpoint.Slot
	maxAnchorAge := e.network.Timing.CountSlots(maxAnchorAgeMs)
	stallStart := max(parentSlot, e.getAnchorSlot()+maxAnchorAge)
	if header.Slot <= stallStart {
		return
	}
	if e.layer.Configuration.IsVersion3() {
		stallStart = max(stallStart-maxAnchorAge, protocol.Slot(e.layer.Records.GetNumber(tableClock, lastPausedSlotKey)))
		e.setNumber(tableClock, lastPausedSlotKey, uint64(header.Slot))
	}
	e.addNumber(tableClock, pausedSlotsKey, uint64(header.Slot-stallStart))
}

// listOverdueKeys returns the transfers to time out: those past their settle_by, and then those past their policy's timeout. Each
// group is in order of that time and of position. A transfer can be in both. From protocol version 5 on, the first group
// leaves the second at least half of MaxTimeoutsPerBlock.
func (e *execution) listOverdueKeys() []protocol.OperationKey {
	records := e.layer.Records
	listKeys := func(table Table, clock uint64) (keys []protocol.OperationKey) {
		for deadlineKey, reservationKey := range records.IterateTable(table, "") {
			if decodeNumberKey(deadlineKey) >= clock || len(keys) == MaxTimeoutsPerBlock {
				break
			}
			keys = append(keys, decodeReservation(records.GetValue(tableReservations, reservationKey)).GetKey())
		}
		return keys
	}
	clock := e.getReservationClock()
	if e.layer.Configuration.IsVersion4() { // The anchor stops at the start of a stall, maxAnchorAgeMs before the clock is paused.
		header := e.layer.Blocks[len(e.layer.Blocks)-1].Header
		// The clock already omits the slots from the anchor to the end of the last pause.
		clock -= min(clock, uint64(header.Slot)-max(uint64(e.getAnchorSlot()), records.GetNumber(tableClock, lastPausedSlotKey)))
	}
	settleByKeys, policyKeys := listKeys(tableSettleBySlots, uint64(e.layer.Checkpoint.Slot)), listKeys(tableDeadlines, clock)
	if e.layer.Configuration.IsVersion5() {
		settleByKeys = settleByKeys[:min(len(settleByKeys), max(MaxTimeoutsPerBlock/2, MaxTimeoutsPerBlock-len(policyKeys)))]
	}
	keys := slices.Concat(settleByKeys, policyKeys)
	return keys[:min(len(keys), MaxTimeoutsPerBlock)]
}

// releaseOverdue generates the first entries of the chain block.
func (e *execution) releaseOverdue() error {
	if e.layer.Records.countKeys(tableReservations) == 0 {
		return nil
	}
	var keys []protocol.OperationKey
	if replay, isReplay := e.branch.state.(timeoutRecorder); isReplay {
		keys = replay.ListTimeouts(e.layer.Checkpoint.Slot)
	} else {
		e.pauseReservationClock()
		keys = e.listOverdueKeys()
	}
	for _, key := range keys {
		reservation, isOpen := e.layer.Records.FindReservation(key)
		if !isOpen || (reservation.deadline >= e.getReservationClock() && !reservation.isPastSettleBy(e.layer.Checkpoint.Slot)) {
			continue
		}
		timeout := e.buildTimeout(reservation)
		consumption, err := e.branch.loadConsumption(timeout.GetKey())
		if err != nil {
			return fmt.Errorf("find the timeout of position %d: %w", reservation.Position, err)
		}
		e.closeReservation(reservation, &timeout)
		e.branch.storeConsumption(&consumption)
		e.layer.Timeouts = append(e.layer.Timeouts, timeout)
	}
	return nil
}

// buildTimeout derives the ID from the parent's log root, so no earlier entry can have taken it.
func (e *execution) buildTimeout(reservation Reservation) protocol.Operation {
	const customUUIDVersion = 8
	timeout := protocol.Link{Original: reservation.Original, Reason: protocol.TimeoutReason}.BuildOperation(protocol.KindTimeout)
	timeout.ID = uuid.NewHash(sha256.New(), uuid.Nil, reservation.AppendTo(e.layer.Checkpoint.LogRoot.AppendTo(nil)), customUUIDVersion)
	timeout.ExpiresAtMs = e.timeMs
	timeout.Hash = sha256.Sum256(timeout.AppendTo(nil))
	return timeout
}
