package ledger

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// HasPaymentOfOtherOrigin reports whether another origin of member has paid the digest of fingerprint after its CheckedSlot.
func (r *Records) HasPaymentOfOtherOrigin(member protocol.MemberIndex, fingerprint protocol.Fingerprint) bool {
	return r.getFingerprintWrites(encodeMemberKey(member, fingerprint.Digest[:])).getLastSlotExcept(fingerprint.Origin) > fingerprint.CheckedSlot
}
