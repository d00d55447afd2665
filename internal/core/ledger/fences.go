package ledger

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A fence ends the credentials of a revoked API token, and a cutoff everything that a member signed before a suspension or the
// loss of its payment key. Both need protocol version 4. See journal/decisions/security/fences.md.

// MaxFencesPerMember bounds the token names with a fence. A further name evicts the one with the oldest fence. It equals the
// number of tokens that a member's nodes can create, plus protocol.UnattributedCredential, so those nodes never cause an eviction.
const MaxFencesPerMember = 10_001

// The suffixes of a member's keys in tableFences.
const (
	fenceCountSuffix    = "c" // -> the number of fenced names.
	fenceNameSuffix     = "n" // And a name hash -> the highest fenced Credential.LedgerSize, and the position of the last fence.
	fencePositionSuffix = "p" // And the position of a name's last fence -> its name hash.
)

func encodeFenceKey(member protocol.MemberIndex, suffix, subject string) string {
	return encodeMemberKey(member, nil) + suffix + subject
}

func decodeFence(value string) (maxLedgerSize, position uint64) {
	return decodeNumberKey(value), decodeNumberKey(value[len(value)/2:])
}

// IsFenced reports whether a fence of member has ended credential.
func (r *Records) IsFenced(member protocol.MemberIndex, credential protocol.Credential) bool {
	if r.countKeys(tableFences) == 0 {
		return false
	}
	value := r.GetValue(tableFences, encodeFenceKey(member, fenceNameSuffix, string(credential.NameHash[:])))
	if value == "" {
		return false
	}
	maxLedgerSize, _ := decodeFence(value)
	return credential.LedgerSize <= maxLedgerSize
}

// applyFence rejects a bound above the fence's position, which would end tokens that do not exist yet.
func (e *execution) applyFence(fence *protocol.Operation) protocol.Outcome {
	credential, err := protocol.DecodeCredential(fence.Payload)
	if err != nil || credential.NodeData != "" || credential.LedgerSize > e.getNextPosition() {
		return protocol.OutcomeInvalidOperation
	}
	member, nameHash, position := fence.Member, string(credential.NameHash[:]), encodeNumberKey(e.getNextPosition())
	maxLedgerSize := max(credential.LedgerSize, e.deleteFence(member, nameHash))
	countKey := encodeFenceKey(member, fenceCountSuffix, "")
	if e.layer.Records.GetNumber(tableFences, countKey) == MaxFencesPerMember {
		_, oldestNameHash := e.layer.Records.findFirst(tableFences, encodeFenceKey(member, fencePositionSuffix, ""))
		e.deleteFence(member, oldestNameHash)
	}
	e.setValue(tableFences, encodeFenceKey(member, fenceNameSuffix, nameHash), encodeNumberKey(maxLedgerSize)+position)
	e.setValue(tableFences, encodeFenceKey(member, fencePositionSuffix, position), nameHash)
	e.addNumber(tableFences, countKey, 1)
	return protocol.OutcomeApplied
}

// deleteFence returns the bound of the deleted fence, or 0 if nameHash has none.
func (e *execution) deleteFence(member protocol.MemberIndex, nameHash string) uint64 {
	nameKey, countKey := encodeFenceKey(member, fenceNameSuffix, nameHash), encodeFenceKey(member, fenceCountSuffix, "")
	value := e.layer.Records.GetValue(tableFences, nameKey)
	if value == "" {
		return 0
	}
	maxLedgerSize, position := decodeFence(value)
	e.setValue(tableFences, nameKey, "")
	e.setValue(tableFences, encodeFenceKey(member, fencePositionSuffix, encodeNumberKey(position)), "")
	e.setNumber(tableFences, countKey, e.layer.Records.GetNumber(tableFences, countKey)-1)
	return maxLedgerSize
}

// checkCredential returns protocol.OutcomeApplied if the encoded credential of member is absent or valid.
func (e *execution) checkCredential(member protocol.MemberIndex, encoded []byte) protocol.Outcome {
	if encoded == nil {
		return protocol.OutcomeApplied
	}
	var buffer [protocol.MaxCredentialCount]protocol.Credential
	isBeyondFences := func(credential protocol.Credential) bool { return credential.LedgerSize > e.getNextPosition() }
	switch credentials, err := protocol.DecodeCredentials(buffer[:0], encoded); {
	case err != nil, protocol.IsCredentialList(encoded) && !e.layer.Configuration.IsVersion5(), slices.ContainsFunc(credentials, isBeyondFences):
		return protocol.OutcomeInvalidOperation
	case e.layer.Records.isAnyFenced(member, credentials):
		return protocol.OutcomeFenced
	}
	return protocol.OutcomeApplied
}

func (r *Records) isAnyFenced(member protocol.MemberIndex, credentials []protocol.Credential) bool {
	return slices.ContainsFunc(credentials, func(credential protocol.Credential) bool { return r.IsFenced(member, credential) })
}

// CheckReservationRevocations returns protocol.OutcomeApplied unless a cutoff or a fence of its debtor prevents every acceptance
// of reservation, which needs protocol version 5.
func (s *Summary) CheckReservationRevocations(network *protocol.Network, reservation Reservation) protocol.Outcome {
	switch {
	case !s.Configuration.IsVersion5():
	case network.GetSlotTimeMs(reservation.slot) <= s.Governance.GetMemberTimes(reservation.Debtor).CutoffAtMs:
		return protocol.OutcomeCutOff
	case reservation.credential != "": // Execution has decoded it before.
		if s.Records.isAnyFenced(reservation.Debtor, requireDecoded(protocol.DecodeCredentials(nil, []byte(reservation.credential)))) {
			return protocol.OutcomeFenced
		}
	}
	return protocol.OutcomeApplied
}

// IsCutOff reports whether a cutoff ends operation, if its batch cites the block at referenceTimeMs or a node admitted it there.
func (s *Summary) IsCutOff(operation *protocol.Operation, referenceTimeMs int64) bool {
	return referenceTimeMs < s.Governance.GetMemberTimes(operation.Member).CutoffAtMs && operation.Kind.IsRevocable()
}

// checkRevocations returns protocol.OutcomeApplied unless a cutoff or a fence has ended operation.
func (e *execution) checkRevocations(operation *protocol.Operation) protocol.Outcome {
	switch {
	case e.layer.IsCutOff(operation, e.referenceTimeMs):
		return protocol.OutcomeCutOff
	case operation.Kind == protocol.KindExchange:
		return e.checkExchangeCredential(operation, operation.Member, protocol.ExtensionCredential)
	case len(operation.Extensions) == 0 || !operation.Kind.IsRevocable():
		return protocol.OutcomeApplied
	}
	return e.checkCredential(operation.Member, operation.GetCredential())
}

// GetMinCounterLegExpiryMs returns the lowest expiry that proves a counter leg of member to be newer than its last suspension.
func (s *Summary) GetMinCounterLegExpiryMs(member protocol.MemberIndex, timing protocol.Timing) int64 {
	if suspendedAtMs := s.Governance.GetMemberTimes(member).SuspendedAtMs; suspendedAtMs > 0 {
		return suspendedAtMs + timing.MaxLifetimeMs + 1
	}
	return 0
}

// checkCounterLegRevocations is checkRevocations for the counter leg of exchange.
func (e *execution) checkCounterLegRevocations(exchange *protocol.Operation) protocol.Outcome {
	if exchange.ExpiresAtMs < e.layer.GetMinCounterLegExpiryMs(exchange.Creditor, e.network.Timing) {
		return protocol.OutcomeCutOff
	}
	return e.checkExchangeCredential(exchange, exchange.Creditor, protocol.ExtensionCounterCredential)
}

var unattributedCredential = protocol.UnattributedCredential.AppendTo(nil)

// checkExchangeCredential is checkCredential for the leg of member, whose credential is the extension with tag. Protocol version 3
// has neither tag, so any token can have requested a leg without one whose expiry that version could admit.
func (e *execution) checkExchangeCredential(exchange *protocol.Operation, member protocol.MemberIndex, tag protocol.ExtensionTag) protocol.Outcome {
	credential := exchange.Extensions.GetValue(tag)
	if credential == nil && exchange.ExpiresAtMs <= e.maxVersion3ExpiryMs {
		credential = unattributedCredential
	}
	return e.checkCredential(member, credential)
}
