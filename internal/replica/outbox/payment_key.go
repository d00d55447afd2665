package outbox

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ErrMissingPaymentKey is the ErrUndetermined of a node that lacks a key with which another node of its member may pay.
var ErrMissingPaymentKey = fmt.Errorf("%w: this node lacks the registered payment key; repeat the request at another node of the member", ErrUndetermined)

// ErrSignerUnavailable is the ErrUndetermined of a node whose external signer is slow, absent or wrong.
var ErrSignerUnavailable = fmt.Errorf("%w: the signer of this node's payment key is unavailable; repeat the request later or at another node of the member", ErrUndetermined)

// CanMemberPay reports whether member is active and has a payment key that is not revoked.
func CanMemberPay(configuration *protocol.Configuration, member protocol.MemberIndex) bool {
	return configuration.IsActive(member) && configuration.Members[member].Keys.Payment != protocol.PublicKey{}
}

// CheckPaymentKey returns ErrMissingPaymentKey or nil. A suspension, a revocation, and a node that is the member's only one or
// is meant to have no payment key, remain an ErrUnauthorized.
func (s *Settings) CheckPaymentKey(configuration *protocol.Configuration) error {
	if s.LacksRegisteredKey(configuration) && len(configuration.ListIdentityKeys(s.Self)) > 1 {
		return ErrMissingPaymentKey
	}
	return nil
}

// LacksRegisteredKey reports whether the member can pay, but with none of the node's payment keys. It is false for a node without any.
func (s *Settings) LacksRegisteredKey(configuration *protocol.Configuration) bool {
	key := configuration.GetMemberKeys(s.Self).Payment
	return s.PaymentSigner != nil && CanMemberPay(configuration, s.Self) && protocol.SelectSigner(s.PaymentSigner, key).GetPublicKey() != key
}
