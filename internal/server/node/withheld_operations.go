package node

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// isCredentialRevoked implements outbox.Settings.IsCredentialRevoked.
func (n *node) isCredentialRevoked(credential protocol.Credential) bool {
	return n.apiHandler.Load().IsCredentialRevoked(credential)
}

// isBatchOutdated implements outbox.Settings.IsBatchOutdated.
func (n *node) isBatchOutdated(batch *protocol.Batch) bool {
	head := n.state.GetHead()
	isCutOff := head.Governance.GetMemberTimes(batch.Member).CutoffAtMs > n.network.GetSlotTimeMs(batch.Reference.Slot)
	return isCutOff && revokesLaterKey(n.network, head.Configuration, n.state.GetEpochEndSlot, batch)
}

// revokesLaterKey reports whether batch revokes a payment key that its member has registered after the block that batch cites.
// The action names no key, so execution would apply it. See journal/bugs/late-revocation-revokes-new-key.md.
func revokesLaterKey(network *protocol.Network, configuration *protocol.Configuration, getEpochEndSlot func(uint32) protocol.Slot, batch *protocol.Batch) bool {
	isRevocation := func(operation protocol.Operation) bool {
		if operation.Kind != protocol.KindGovernance {
			return false
		}
		action, err := governance.DecodeAction(operation.Payload, configuration.ProtocolVersion)
		return err == nil && action.Type == governance.ActionRevokePaymentKey
	}
	if !slices.ContainsFunc(batch.Operations, isRevocation) || int(batch.Member) >= len(configuration.Members) {
		return false
	}
	member := configuration.Members[batch.Member]
	number, isFound := network.FindSigningKeyEpoch(member.Name, member.Keys.Payment, configuration.Number+1)
	return isFound && number > 0 && member.Keys.Payment != protocol.PublicKey{} && getEpochEndSlot(number-1) > batch.Reference.Slot
}
