package protocol

import (
	"encoding/hex"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// PublicKey is an Ed25519 public key, or an X25519 public key in MemberKeys.Memo.
type PublicKey [32]byte

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex("public key", k[:], text) }

// IsSafeSigningKey reports whether k is a canonical Ed25519 point of large order. ZIP-215 accepts
// small-order keys, for which anyone can sign, so registration must refuse them.
func (k PublicKey) IsSafeSigningKey() bool {
	compressed := curve.CompressedEdwardsY(k)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&compressed)
	return err == nil && compressed.IsCanonicalVartime() && !point.IsSmallOrder()
}

// IsSafeMemoKey reports whether k is an X25519 point of large order. Key agreement with a point of
// small order fails, so nobody could send a memo to its owner.
func (k PublicKey) IsSafeMemoKey() bool {
	montgomery := curve.MontgomeryPoint(k)
	point, err := curve.NewEdwardsPoint().SetMontgomery(&montgomery, 0)
	return err == nil && !point.IsSmallOrder()
}

// Signature is an Ed25519 signature.
type Signature [64]byte

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex("signature", s[:], text) }

// ReadSignature decodes a signature.
func ReadSignature(reader *codec.Reader) (signature Signature) {
	reader.ReadInto(signature[:])
	return signature
}

// Signer signs with one private key. Signing is deterministic.
type Signer interface {
	GetPublicKey() PublicKey
	Sign(message []byte) Signature
}

type seedSigner struct{ key ed25519.PrivateKey }

// NewSigner returns the Ed25519 signer for a private key seed.
func NewSigner(seed [32]byte) Signer { return seedSigner{ed25519.NewKeyFromSeed(seed[:])} }

func (s seedSigner) GetPublicKey() PublicKey { return PublicKey(s.key[ed25519.SeedSize:]) }

func (s seedSigner) Sign(message []byte) Signature { return Signature(ed25519.Sign(s.key, message)) }

// Domain is the message type that a signature covers, so that it is valid for no other type.
type Domain string

// The signature domains.
const (
	DomainBatch      Domain = "lindqvist/batch"
	DomainExchange   Domain = "lindqvist/exchange"
	DomainHeader     Domain = "lindqvist/header"
	DomainShards     Domain = "lindqvist/shards"
	DomainVote       Domain = "lindqvist/vote"
	DomainNomination Domain = "lindqvist/nomination"
	DomainSnapshot   Domain = "lindqvist/snapshot"
	DomainBackup     Domain = "lindqvist/backup"
	// DomainAttestation is that of a Countersignature.
	DomainAttestation Domain = "lindqvist/attestation"
	// DomainProbe tests an ExternalSigner. Nothing accepts its signatures.
	DomainProbe Domain = "lindqvist/probe"
)

// BuildSignedMessage returns the bytes to sign: domain, a zero byte, genesisHash, then content.
func BuildSignedMessage(domain Domain, genesisHash Hash, content []byte) []byte {
	message := make([]byte, 0, len(domain)+1+len(genesisHash)+len(content))
	message = append(append(message, domain...), 0)
	return append(genesisHash.AppendTo(message), content...)
}
