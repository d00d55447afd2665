package ledger

// FindMissedTimeout returns a reservation that the chain block of d should have released, because its settle_by had passed. No stall
// postpones that, unlike the timeout of a policy. Only a replay, which takes its timeouts from a record, can have one.
func (d *Diff) FindMissedTimeout() (_ Reservation, isFound bool) {
	if len(d.Timeouts) >= MaxTimeoutsPerBlock/2 { // The block may have reached its limit.
		return Reservation{}, false
	}
	for deadlineKey, reservationKey := range d.Records.IterateTable(tableSettleBySlots, "") {
		if decodeNumberKey(deadlineKey) >= uint64(d.Checkpoint.Slot) {
			break
		}
		if reservation := decodeReservation(d.Records.GetValue(tableReservations, reservationKey)); reservation.Position < d.FirstPosition {
			return reservation, true
		}
	}
	return Reservation{}, false
}
