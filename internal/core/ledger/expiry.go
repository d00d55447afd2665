package ledger

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// An operation is late if it executes after its expiry. From protocol version 4 on, it then gets an entry with
// protocol.OutcomeExpiredEntry. See journal/decisions/payments/expiry-as-outcome.md.

// GetLateDeadlineMs returns the last ledger time at which a late operation of a batch that cites reference gets an entry.
// An entry from up to half the duplicate window before reference is then still in the window, so a replay is a duplicate.
func GetLateDeadlineMs(network *protocol.Network, reference protocol.Reference) int64 {
	return network.GetSlotTimeMs(reference.Slot) + network.Timing.DuplicateWindowMs/2
}

// IsDatedAhead reports whether the time of a dated ID keeps its operation from getting a position, in a batch whose expiries
// are at most maxExpiryMs. See journal/decisions/payments/dated-ids.md.
func IsDatedAhead(id protocol.OperationID, maxExpiryMs int64) bool {
	timeMs, isDated := protocol.GetIDTimeMs(id)
	return isDated && timeMs > maxExpiryMs
}

// HasPrematureID is IsDatedAhead for operation in protocol version 4. Version 3 ignored the time of an ID, so an operation that
// it can have admitted is exempt.
func HasPrematureID(operation *protocol.Operation, maxExpiryMs, maxVersion3ExpiryMs int64) bool {
	return operation.ExpiresAtMs > maxVersion3ExpiryMs && IsDatedAhead(operation.ID, maxExpiryMs)
}

func (e *execution) isLate(operation *protocol.Operation) bool {
	return operation.ExpiresAtMs < e.timeMs
}

// checkAdmission returns protocol.OutcomeApplied, or the outcome without a position of an operation of batch.
// The final state may forget a reference that is older than the maximum lifetime. Only late operations can cite one, so
// the result does not depend on isReferenceKnown for those.
func (e *execution) checkAdmission(batch *protocol.Batch, operation *protocol.Operation, isReferenceKnown, hasValidProofKey bool) protocol.Outcome {
	configuration, isLate := e.layer.Configuration, e.isLate(operation)
	maxExpiryMs := e.referenceTimeMs + e.network.Timing.MaxLifetimeMs
	switch {
	case isLate && (!configuration.IsVersion4() || e.timeMs > GetLateDeadlineMs(e.network, batch.Reference)):
		return protocol.OutcomeExpired
	case operation.ExpiresAtMs > maxExpiryMs, configuration.IsVersion4() && HasPrematureID(operation, maxExpiryMs, e.maxVersion3ExpiryMs):
		return protocol.OutcomeLifetimeExceeded
	case !isReferenceKnown && (!isLate || batch.Reference.Slot >= e.layer.Checkpoint.Slot):
		return protocol.OutcomeUnknownReference
	case operation.NeedsVersion2() && !configuration.IsVersion2(), batch.NeedsVersion4 && !configuration.IsVersion4():
		return protocol.OutcomeUnsupportedVersion
	case isLate && !HasLateAuthority(configuration, operation.Member, batch.Key, operation.Kind),
		!isLate && !HasAuthority(configuration, operation.Member, batch.Key, operation.Kind),
		!hasValidProofKey, !HasProvenID(configuration, batch, operation), e.isPrematureMarker(operation):
		return protocol.OutcomeUnauthorized
	}
	return protocol.OutcomeApplied
}
