package protocol

import (
	"encoding/binary"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// FingerprintDigest is a truncated HMAC of a payment's content under a memo key of its member.
type FingerprintDigest [16]byte

// GetReturnDigest returns the digest of every return of the transfer at originalPosition. It needs no key, since the position is public.
func GetReturnDigest(originalPosition uint64) (digest FingerprintDigest) {
	binary.BigEndian.PutUint64(digest[8:], originalPosition)
	return digest
}

// Origin identifies the source of a payment: a hash of a file's reference or of a return's ID. It is zero for a stated ID.
type Origin [6]byte

// DerivedOriginBit is set in the first byte of the Origin of a transfer exactly if its ID was derived from a reference. Only nodes read it.
const DerivedOriginBit = 1

// IsDerived reports whether o has DerivedOriginBit.
func (o Origin) IsDerived() bool { return o[0]&DerivedOriginBit != 0 }

// Fingerprint lets the ledger reject a payment whose content another Origin has paid under another ID.
type Fingerprint struct {
	Digest        FingerprintDigest
	KeyGeneration uint8 // The index of the HMAC's key in MemberKeys.Memo.
	Origin        Origin
	// CheckedSlot is the checkpoint through which the member's node searched its history for Digest.
	CheckedSlot Slot
	// AllowsEqual states a deliberate second payment.
	AllowsEqual bool
}

// AppendTo appends the encoding of f.
func (f Fingerprint) AppendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUint(append(buffer, f.Digest[:]...), f.KeyGeneration), f.Origin[:]...)
	return codec.AppendBool(codec.AppendUint(buffer, f.CheckedSlot), f.AllowsEqual)
}

func readFingerprint(reader *codec.Reader) (f Fingerprint) {
	reader.ReadInto(f.Digest[:])
	f.KeyGeneration = uint8(reader.ReadBounded("key generation", 255))
	reader.ReadInto(f.Origin[:])
	f.CheckedSlot, f.AllowsEqual = ReadSlot(reader), reader.ReadBool("flag for equal payments")
	return f
}

// GetFingerprint returns the Fingerprint of o.
func (o *Operation) GetFingerprint() (fingerprint Fingerprint, isPresent bool) {
	return decodeExtension(o.Extensions, ExtensionFingerprint, readFingerprint)
}

// SetFingerprint sets the result of GetFingerprint. It does not update Hash.
func (o *Operation) SetFingerprint(fingerprint Fingerprint) {
	o.Extensions = o.Extensions.ReplaceValue(ExtensionFingerprint, fingerprint.AppendTo(nil))
}
