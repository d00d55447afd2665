package ledger

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// HasAuthority reports whether key may sign operations of the given kind for member. A removed member has no authority.
// A suspended one may sign expiry markers in protocol version 3, and cancellations and fences from version 4 on.
func HasAuthority(configuration *protocol.Configuration, member protocol.MemberIndex, key protocol.PublicKey, kind protocol.OperationKind) bool {
	isOpenToSuspended := kind == protocol.KindCancellation || kind == protocol.KindFence ||
		(kind == protocol.KindExpiryMarker && configuration.IsVersion3())
	return (configuration.IsActive(member) || isOpenToSuspended) && isRegisteredKey(configuration, member, key, kind)
}

// HasLateAuthority is HasAuthority for an operation that executes after its expiry, which a suspension does not prevent.
func HasLateAuthority(configuration *protocol.Configuration, member protocol.MemberIndex, key protocol.PublicKey, kind protocol.OperationKind) bool {
	return configuration.IsVersion4() && isRegisteredKey(configuration, member, key, kind)
}

// isRegisteredKey requires the administration key for governance, and the payment key otherwise. From protocol version 2 on,
// the identity key of each of the member's nodes also suffices for a kind that IsSignableByNode, subject to HasProvenID.
// Version 4 has no expiry markers. From version 5 on, the administration key signs cancellations while the payment key is revoked.
func isRegisteredKey(configuration *protocol.Configuration, member protocol.MemberIndex, key protocol.PublicKey, kind protocol.OperationKind) bool {
	if int(member) >= len(configuration.Members) {
		return false
	}
	switch listed := configuration.Members[member]; {
	case listed.State != protocol.MemberActive && listed.State != protocol.MemberSuspended:
		return false
	case kind == protocol.KindExpiryMarker && configuration.IsVersion4():
		return false
	case kind == protocol.KindGovernance:
		return key == listed.Keys.Administration
	case kind == protocol.KindCancellation && configuration.IsVersion5() && listed.Keys.Payment == protocol.PublicKey{}:
		return key == listed.Keys.Administration
	case key == listed.Keys.Payment: // A revoked payment key is the zero key, which has small order: anyone can sign for it.
		return key != protocol.PublicKey{}
	}
	return kind.IsSignableByNode() && configuration.IsVersion2() && slices.Contains(configuration.ListIdentityKeys(member), key)
}
