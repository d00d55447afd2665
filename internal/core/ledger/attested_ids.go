package ledger

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Execution forgets an ID after the duplicate window. From protocol version 5 on, an ID that can have a forgotten entry therefore gets
// a position only in a batch that a node of its member has attested. So does a return that states an evicted total.
// See journal/decisions/payments/attested-ids.md.

// GetRememberedTimeMs returns the ledger time from which execution remembers each entry for as long as operation, in a batch
// that cites reference, can get a position.
func GetRememberedTimeMs(network *protocol.Network, reference protocol.Reference, operation *protocol.Operation) int64 {
	return max(GetLateDeadlineMs(network, reference), operation.ExpiresAtMs) - network.Timing.DuplicateWindowMs
}

// IsUnusedBefore reports whether id is dated too late to have an entry before the ledger time timeMs.
func IsUnusedBefore(network *protocol.Network, id protocol.OperationID, timeMs int64) bool {
	return IsDatedAhead(id, timeMs+network.Timing.MaxLifetimeMs-1)
}

// IsRepeatHarmless reports whether a second entry under the ID of an operation of kind neither moves money nor misreports a payment.
// Any node may relay these kinds, so that a member without a node can revoke its keys and decide its reservations.
func IsRepeatHarmless(kind protocol.OperationKind) bool {
	return kind == protocol.KindGovernance || kind.RevokesToken() || kind.IsDecision() || kind == protocol.KindRecall || kind == protocol.KindRecallRefusal
}

// mayHaveForgottenEntry reports whether the ID of operation can have an entry that execution does not find: on a predecessor
// of the ledger, or before GetRememberedTimeMs.
func mayHaveForgottenEntry(network *protocol.Network, configuration *protocol.Configuration, reference protocol.Reference, operation *protocol.Operation) bool {
	if IsRepeatHarmless(operation.Kind) || int(operation.Member) >= len(configuration.Members) {
		return false
	}
	rememberedTimeMs := GetRememberedTimeMs(network, reference, operation)
	if rememberedTimeMs > network.GetSlotTimeMs(0) && !IsUnusedBefore(network, operation.ID, rememberedTimeMs) {
		return true
	}
	return slices.ContainsFunc(network.Predecessors, func(closed protocol.ClosedLedger) bool {
		return slices.ContainsFunc(closed.UsedIDs, func(used protocol.UsedIDs) bool {
			return used.Member == configuration.Members[operation.Member].Name && !IsDatedAhead(operation.ID, used.LatestTimeMs)
		})
	})
}

// needsAttestation reports whether only the history of its member can verify operation: its ID, or the total that a return states.
func needsAttestation(network *protocol.Network, configuration *protocol.Configuration, reference protocol.Reference, operation *protocol.Operation) bool {
	return StatesReturnedTotal(operation) || mayHaveForgottenEntry(network, configuration, reference, operation)
}

// StatesReturnedTotal reports whether operation is a return whose earlier total execution may take on trust.
func StatesReturnedTotal(operation *protocol.Operation) bool {
	return operation.Kind == protocol.KindReturn && operation.Extensions.GetValue(protocol.ExtensionReturnedTotal) != nil
}

// NeedsAttestation reports whether batch has an operation that only the history of its member can verify.
func NeedsAttestation(network *protocol.Network, configuration *protocol.Configuration, batch *protocol.Batch) bool {
	for index := range batch.Operations {
		if needsAttestation(network, configuration, batch.Reference, &batch.Operations[index]) {
			return true
		}
	}
	return false
}

// LacksAttestation reports whether the chain block after s gives an operation of batch no position for lack of an attestation.
func (s *Summary) LacksAttestation(network *protocol.Network, batch *protocol.Batch) bool {
	return s.Configuration.IsVersion5() && network.GetSlotTimeMs(batch.Reference.Slot) > s.getVersion4EndMs(network) &&
		!batch.IsAttestedIn(s.Configuration) && NeedsAttestation(network, s.Configuration, batch)
}

// isTrustedBatch reports whether the executing batch may have operations for which needsAttestation holds.
func (e *execution) isTrustedBatch(batch *protocol.Batch) bool {
	return !e.layer.Configuration.IsVersion5() || e.citesVersion4() || batch.IsAttestedIn(e.layer.Configuration)
}
