package outbox

import (
	"crypto/sha256"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A cancellation takes the place of the pending attempt in its record. Copies of that attempt may be in transit, so
// execution decides which of the two becomes the ID's entry.

// isCancellable excludes the kinds that end an authority, which a token must not be able to withdraw from the outbox.
func isCancellable(kind protocol.OperationKind) bool {
	return kind != protocol.KindCancellation && kind != protocol.KindGovernance && kind != protocol.KindTokenRevocation && kind != protocol.KindFence
}

// buildCancellation returns the cancellation of attempt, with its Hash.
func buildCancellation(attempt *protocol.Operation, expiresAtMs int64) *protocol.Operation {
	cancellation := attempt.BuildCancellation(expiresAtMs)
	cancellation.Hash = sha256.Sum256(cancellation.AppendTo(nil))
	return cancellation
}

// getResolution returns the response for result, whose record is resolved. The requests that wait for a cancellation
// can differ in content, so each is compared with the outcome.
func (c *idClassifier) getResolution(result *Result) Result {
	resolution := result.record.resolution
	if resolution.Err != nil || result.record.operation.Kind != protocol.KindCancellation {
		return resolution
	}
	return c.matchState(result.getSubmitted(), resolution)
}

// signsCancellation reports whether batch, which may be nil, cancels pending with the administration key. That key has authority only
// while the payment key is revoked, so it replaces a cancellation that waits for a payment key.
func (v *ledgerView) signsCancellation(batch *protocol.Batch, operation *protocol.Operation, pending *record) bool {
	return batch != nil && pending != nil && operation.Kind == protocol.KindCancellation && pending.operation.Kind == protocol.KindCancellation &&
		batch.Key == v.final.Configuration.GetMemberKeys(batch.Member).Administration && (pending.batch == nil || pending.batch.Key != batch.Key) &&
		ledger.HasAuthority(v.final.Configuration, batch.Member, batch.Key, operation.Kind)
}
