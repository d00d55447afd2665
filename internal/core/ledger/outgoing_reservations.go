package ledger

import (
	"iter"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IterateOutgoingReservations yields the open reservations of debtor, by ascending ID from firstID on.
func (r *Records) IterateOutgoingReservations(debtor protocol.MemberIndex, firstID protocol.OperationID) iter.Seq[Reservation] {
	return func(yield func(Reservation) bool) {
		prefix := encodeMemberKey(debtor, nil)
		for key, value := range r.IterateTable(tableReservations, encodeMemberKey(debtor, firstID[:])) {
			if !strings.HasPrefix(key, prefix) || !yield(decodeReservation(value)) {
				return
			}
		}
	}
}
