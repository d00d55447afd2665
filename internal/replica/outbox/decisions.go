package outbox

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// addsLoad reports whether operation is subject to checkLoad. The decision of an open reservation is not: every
// reservation ends in one entry, so refusing the decision only replaces it with a timeout. See journal/measurements/acceptance-cost.md.
func (v *ledgerView) addsLoad(operation protocol.Operation) bool {
	if !operation.Kind.IsDecision() {
		return !operation.Kind.RevokesToken()
	}
	link, err := operation.DecodeLink()
	if err != nil {
		return true
	}
	reservation, isOpen := v.config.Store.GetHead().Records.FindReservation(link.GetKey())
	return !isOpen || reservation.Original != link.Original
}

// addsBatchLoad is addsLoad for a batch, which is sent whole. A late decision must not hold back that of an open reservation.
func (l *loadLimiter) addsBatchLoad(batch *protocol.Batch) bool {
	hasExemptOperation := false
	for _, operation := range batch.Operations {
		if !l.addsLoad(operation) {
			hasExemptOperation = true
		} else if !operation.Kind.IsDecision() {
			return true
		}
	}
	return !hasExemptOperation
}

// isCharged reports whether operation counts toward the member's rates. Debtors could use those up if a decision did.
func isCharged(operation protocol.Operation) bool { return !operation.Kind.IsDecision() }
