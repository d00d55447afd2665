package protocol

import "github.com/lindqvist-cooperative/ledger/internal/protocol/codec"

// NewCancellation returns the cancellation of an ID whose attempt is unknown.
func NewCancellation(key OperationKey, expiresAtMs int64) *Operation {
	return &Operation{Kind: KindCancellation, Member: key.Member, Creditor: key.Member, ID: key.ID, ExpiresAtMs: expiresAtMs}
}

// BuildCancellation returns a cancellation that holds the attempt o, so that every node can describe what was cancelled.
func (o *Operation) BuildCancellation(expiresAtMs int64) *Operation {
	cancellation := NewCancellation(o.GetKey(), expiresAtMs)
	cancellation.embedAttempt(o)
	return cancellation
}

// DecodeCancelledAttempt returns the attempt that o holds, if o is its cancellation, and otherwise nil.
// An attempt without its envelope counts as unknown, because no node can supply that envelope. An expiry marker is no attempt.
func (o *Operation) DecodeCancelledAttempt() *Operation {
	if o.Kind != KindCancellation {
		return nil
	}
	attempt, err := codec.Decode(o.Extensions.GetValue(ExtensionExpiredAttempt), ReadOperation)
	if err != nil || attempt.GetKey() != o.GetKey() || attempt.LacksEnvelope() || attempt.Kind == KindExpiryMarker {
		return nil
	}
	return &attempt
}

// embedAttempt stores attempt, without its EntryProof, in the extensions of o.
func (o *Operation) embedAttempt(attempt *Operation) {
	copied := *attempt
	copied.Extensions = copied.Extensions.ReplaceValue(ExtensionEntryProof, nil)
	// Only an attempt with an invalid payload is too large.
	if extensions := o.Extensions.ReplaceValue(ExtensionExpiredAttempt, copied.AppendTo(nil)); len(extensions) <= maxExtensionsBytes {
		o.Extensions = extensions
	}
}
