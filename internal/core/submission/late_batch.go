package submission

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// HasAuthorityAt is HasAuthority for a batch that executes after timeMs. A suspended member's expired operations then get entries too.
func HasAuthorityAt(configuration *protocol.Configuration, batch *protocol.Batch, timeMs int64) bool {
	for index := range batch.Operations {
		operation, hasAuthority := &batch.Operations[index], ledger.HasAuthority
		if operation.ExpiresAtMs < timeMs && configuration.IsVersion4() {
			hasAuthority = ledger.HasLateAuthority
		}
		if !hasAuthority(configuration, batch.Member, batch.Key, operation.Kind) || !ledger.HasProvenID(configuration, batch, operation) {
			return false
		}
	}
	return batch.IsValidIn(configuration) && (batch.Countersignature == nil || batch.IsAttestedIn(configuration))
}

// AddLateBatch is AddBatch for a batch whose expired operations need their entries. The router resends it until the
// ledger time deadlineMs, and never signs it again.
func (r *Router) AddLateBatch(batch *protocol.Batch, deadlineMs int64) {
	batch = r.attestBatch(batch)
	if tracked := r.tracked[batch.Digest]; tracked != nil && !tracked.hasAuthority {
		r.releaseBatch(tracked)
	}
	r.queueBatch(batch, false)
	// The caller has checked the authority, at a checkpoint that the router may not have yet.
	tracked := r.tracked[batch.Digest]
	tracked.maxExpiryMs, tracked.hasAuthority = max(tracked.maxExpiryMs, deadlineMs), true
}
