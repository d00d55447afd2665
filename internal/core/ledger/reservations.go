package ledger

import (
	"iter"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// MaxReservationsPerPair bounds the open reservations of one debtor at one creditor, so that an unavailable
// creditor cannot take all of a debtor's. A further transfer is rejected.
const MaxReservationsPerPair = 25_000

// Reservation is a transfer that is debited and awaits its decision.
type Reservation struct {
	protocol.Original
	// deadline is the last reading of the reservation clock at which the creditor can decide.
	deadline uint64
	slot     protocol.Slot // Of the transfer's entry.
	// settleBySlot is the last slot in which the transfer can settle, or 0 if it has no protocol.ExtensionSettleBy.
	settleBySlot protocol.Slot
	// credential is the result of Operation.GetCredential for the transfer. It is empty if that executed before protocol version 5.
	credential string
}

// GetSlot returns the slot of the transfer's entry.
func (r Reservation) GetSlot() protocol.Slot { return r.slot }

// getSizeBytes returns what r takes from reservationPool. reservationSizeBytes covers a single credential.
func (r Reservation) getSizeBytes() int {
	return reservationSizeBytes + max(0, len(r.credential)-protocol.MaxCredentialBytes)
}

func (r Reservation) encodeValue() string {
	value := codec.AppendUint(codec.AppendUint(r.AppendTo(nil), r.deadline), r.slot)
	if r.settleBySlot != 0 || r.credential != "" {
		value = codec.AppendUint(value, r.settleBySlot)
	}
	return string(value) + r.credential
}

// isPastSettleBy reports whether slot is too late for the settlement of r.
func (r Reservation) isPastSettleBy(slot protocol.Slot) bool {
	return r.settleBySlot != 0 && r.settleBySlot < slot
}

func decodeReservation(value string) Reservation {
	return requireDecoded(codec.Decode([]byte(value), func(reader *codec.Reader) Reservation {
		reservation := Reservation{Original: protocol.ReadOriginal(reader), deadline: reader.ReadUint("deadline"), slot: protocol.ReadSlot(reader)}
		if reader.HasMore() {
			reservation.settleBySlot = protocol.Slot(reader.ReadUint("settle_by slot"))
			reservation.credential = string(reader.ReadRemainder())
		}
		return reservation
	}))
}

func encodeOperationKey(key protocol.OperationKey) string {
	return encodeMemberKey(key.Member, key.ID[:])
}

func encodePositionKey(member protocol.MemberIndex, position uint64) string {
	return encodeMemberKey(member, nil) + encodeNumberKey(position)
}

func encodePairKey(debtor, creditor protocol.MemberIndex) string {
	return encodeMemberKey(debtor, nil) + encodeMemberKey(creditor, nil)
}

// IsReserved reports whether the transfer with key has an open reservation.
func (r *Records) IsReserved(key protocol.OperationKey) bool {
	return r.GetValue(tableReservations, encodeOperationKey(key)) != ""
}

// FindReservation returns the open reservation of the transfer with key.
func (r *Records) FindReservation(key protocol.OperationKey) (Reservation, bool) {
	value := r.GetValue(tableReservations, encodeOperationKey(key))
	if value == "" {
		return Reservation{}, false
	}
	return decodeReservation(value), true
}

// IterateReservations yields the reservations that await a decision of creditor, by ascending position.
func (r *Records) IterateReservations(creditor protocol.MemberIndex, firstPosition uint64) iter.Seq[Reservation] {
	return func(yield func(Reservation) bool) {
		prefix := encodeMemberKey(creditor, nil)
		for key, reservationKey := range r.IterateTable(tableIncoming, encodePositionKey(creditor, firstPosition)) {
			if !strings.HasPrefix(key, prefix) || !yield(decodeReservation(r.GetValue(tableReservations, reservationKey))) {
				return
			}
		}
	}
}

// GetReservedAmount returns the sum of the open reservations that debited an account.
func (r *Records) GetReservedAmount(member protocol.MemberIndex, account []byte) uint64 {
	return r.GetNumber(tableReservedAmounts, encodeMemberKey(member, account))
}

// CountFreePairReservations returns how many more reservations debtor can open at creditor.
func (r *Records) CountFreePairReservations(debtor, creditor protocol.MemberIndex) int64 {
	return MaxReservationsPerPair - int64(r.GetNumber(tableReservationCounts, encodePairKey(debtor, creditor)))
}

// ClosesReservation reports whether the entries behind changes, which are Diff.RecordChanges, include a decision.
func ClosesReservation(changes []byte) bool {
	for reader := codec.NewReader(changes); reader.HasMore(); {
		change := ReadRecord(reader)
		if change.Table == tableReservations && change.Value == "" {
			return true
		}
	}
	return false
}

// writeReservation adds reservation to every table that has it, or removes it unless isOpen.
func (e *execution) writeReservation(reservation Reservation, isOpen bool) {
	key := encodeOperationKey(reservation.GetKey())
	var value, indexValue string
	countDelta, amountDelta := uint64(1), reservation.Amount
	if isOpen {
		value, indexValue = reservation.encodeValue(), key
	} else {
		countDelta, amountDelta = -countDelta, -amountDelta
	}
	e.setValue(tableReservations, key, value)
	e.setValue(tableDeadlines, encodeNumberKey(reservation.deadline)+encodeNumberKey(reservation.Position), indexValue)
	if reservation.settleBySlot != 0 {
		e.setValue(tableSettleBySlots, encodeNumberKey(uint64(reservation.settleBySlot))+encodeNumberKey(reservation.Position), indexValue)
	}
	e.setValue(tableIncoming, encodePositionKey(reservation.Creditor, reservation.Position), indexValue)
	e.addNumber(tableReservationCounts, encodePairKey(reservation.Debtor, reservation.Creditor), countDelta)
	e.addNumber(tableClock, slotCountKeyPrefix+encodeNumberKey(uint64(reservation.slot)), countDelta)
	e.addNumber(tableReservedAmounts, encodeMemberKey(reservation.Debtor, []byte(reservation.DebitAccount)), amountDelta)
}

// checkSettleBy returns protocol.OutcomeApplied unless operation states a settle_by that has passed.
func (e *execution) checkSettleBy(operation *protocol.Operation) protocol.Outcome {
	if settleByMs, isPresent := operation.GetSettleByMs(); isPresent && settleByMs < e.timeMs {
		return protocol.OutcomeSettleByPassed
	}
	return protocol.OutcomeApplied
}

// checkSettlement returns protocol.OutcomeApplied unless protocol version 4 or later rejects every acceptance of reservation.
func (e *execution) checkSettlement(reservation Reservation) protocol.Outcome {
	suspendedAtMs := e.layer.Governance.GetMemberTimes(reservation.Debtor).SuspendedAtMs
	switch {
	case !e.layer.Configuration.IsVersion4():
	case reservation.isPastSettleBy(e.layer.Checkpoint.Slot): // MaxTimeoutsPerBlock has delayed its timeout.
		return protocol.OutcomeSettleByPassed
	case !e.layer.Configuration.IsActive(reservation.Debtor) || e.network.GetSlotTimeMs(reservation.slot) <= suspendedAtMs:
		return protocol.OutcomeInactiveDebtor
	}
	return e.layer.CheckReservationRevocations(e.network, reservation)
}

// reserveTransfer stores debited, which is the debit account after transfer, and opens the reservation.
func (e *execution) reserveTransfer(transfer *protocol.Operation, debited *loadedAccount, policy protocol.AccountPolicy) protocol.Outcome {
	if e.layer.Records.CountFreePairReservations(transfer.Member, transfer.Creditor) <= 0 {
		return protocol.OutcomeReservationLimitExceeded
	}
	reservation := Reservation{Original: protocol.NewOriginal(transfer, e.getNextPosition()), slot: e.layer.Checkpoint.Slot}
	if e.layer.Configuration.IsVersion5() {
		reservation.credential = string(transfer.GetCredential())
	}
	isCharged := e.chargeMemory(reservationPool, transfer.Member, reservation.getSizeBytes())
	if !isCharged {
		return protocol.OutcomeMemoryQuotaExceeded
	}
	e.branch.storeAccount(debited)
	if !e.layer.Records.HasEverReserved() {
		e.setNumber(tableClock, startedKey, 1)
	}
	reservation.deadline = e.getReservationClock() + uint64(e.network.Timing.CountSlots(1000*policy.TimeoutSeconds))
	if settleByMs, isPresent := transfer.GetSettleByMs(); isPresent {
		reservation.settleBySlot = reservation.slot + protocol.Slot((settleByMs-e.timeMs)/e.network.Timing.SlotMs)
	}
	e.writeReservation(reservation, true)
	return protocol.OutcomeReserved
}

// applyDecision runs an acceptance or a refusal. The first decision removes the reservation, so no other applies.
func (e *execution) applyDecision(decision *protocol.Operation) protocol.Outcome {
	link, err := decision.DecodeLink()
	if err != nil || decision.Amount != link.Amount {
		return protocol.OutcomeInvalidOperation
	}
	reservation, isOpen := e.layer.Records.FindReservation(link.GetKey())
	if !isOpen || reservation.Original != link.Original {
		return protocol.OutcomeNotReserved
	}
	if decision.Kind == protocol.KindAcceptance {
		if outcome := e.checkSettlement(reservation); outcome != protocol.OutcomeApplied {
			return outcome
		}
	}
	return e.closeReservation(reservation, decision)
}

// closeReservation always applies: accounts are never deleted, and the supply includes the reserved amount.
func (e *execution) closeReservation(reservation Reservation, decision *protocol.Operation) protocol.Outcome {
	e.writeReservation(reservation, false)
	e.chargeMemory(reservationPool, reservation.Debtor, -reservation.getSizeBytes())
	return e.applyPostings(decision)
}
