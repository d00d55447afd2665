package ledger

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// NeedsAttemptProof reports whether the expiry markers that key signs for member need a protocol.AttemptProof. They need
// none while the payment key is revoked, because the member's nodes may have deleted the key that signed the attempts.
func NeedsAttemptProof(configuration *protocol.Configuration, member protocol.MemberIndex, key protocol.PublicKey) bool {
	paymentKey := configuration.GetMemberKeys(member).Payment
	return configuration.IsVersion3() && key != paymentKey && paymentKey != protocol.PublicKey{}
}

// HasProvenID reports whether batch has what protocol version 3 requires of an identity key that signs operation.
// Execution also checks the key of a protocol.AttemptProof.
func HasProvenID(configuration *protocol.Configuration, batch *protocol.Batch, operation *protocol.Operation) bool {
	switch operation.Kind {
	case protocol.KindExpiryMarker:
		return batch.AttemptProof != nil || !NeedsAttemptProof(configuration, operation.Member, batch.Key)
	case protocol.KindTokenRevocation:
		return !configuration.IsVersion3() || batch.Key == configuration.GetMemberKeys(operation.Member).Payment || operation.HasDerivedID()
	default:
		return true
	}
}

// hasValidProofKey reports whether batch has no protocol.AttemptProof, or one by a payment key that its member has had.
func (e *execution) hasValidProofKey(batch *protocol.Batch) bool {
	return batch.AttemptProof == nil ||
		slices.Contains(e.network.ListPaymentKeys(e.layer.Configuration, batch.Member, e.layer.Governance.GetTentativeEpochs()...), batch.AttemptProof.Key)
}

// isPrematureMarker reports whether protocol version 3 refuses operation as the marker of an attempt that can still execute.
func (e *execution) isPrematureMarker(operation *protocol.Operation) bool {
	if operation.Kind != protocol.KindExpiryMarker || !e.layer.Configuration.IsVersion3() {
		return false
	}
	attempt := operation.DecodeExpiredAttempt()
	return attempt != nil && attempt.ExpiresAtMs >= e.timeMs
}
