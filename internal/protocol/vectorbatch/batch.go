// Package vectorbatch evaluates the Ed25519 batch equation of ZIP-215 on eight points at once, with AVX-512 IFMA.
// It handles only public values, and takes variable time. journal/vector-signatures.md has the measurements.
package vectorbatch

import (
	"crypto/rand"
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// weightSizeBytes makes 2^-128 the probability that a batch with an invalid signature passes.
const weightSizeBytes = 16

// Batch accumulates the equation 8(Σ zR + Σ zkA - (Σ zs)B) = 0. For each signature (R, s) of key A,
// k is its hash and z a random weight.
type Batch struct {
	// keyTerms starts with the base point B, and has one term per distinct key.
	keyTerms, nonceTerms []term
	keyIndexes           map[[32]byte]int
	weights, hashInput   []byte
	isMalformed          bool
}

// New returns a batch for at most signatureCount signatures. IsSupported must hold.
func New(signatureCount int) *Batch {
	b := &Batch{
		keyTerms: make([]term, 1, 1+2*signatureCount), nonceTerms: make([]term, 0, signatureCount),
		keyIndexes: make(map[[32]byte]int, signatureCount), weights: make([]byte, signatureCount*weightSizeBytes),
	}
	b.keyTerms[0].point = *curve.ED25519_BASEPOINT_COMPRESSED
	rand.Read(b.weights)
	return b
}

// AddSignature adds the signature of key over message.
func (b *Batch) AddSignature(key [32]byte, message []byte, signature [64]byte) {
	nonce := [32]byte(signature[:32])
	b.hashInput = append(append(append(b.hashInput[:0], nonce[:]...), key[:]...), message...)
	hash := sha512.Sum512(b.hashInput)
	var weight [scalar.ScalarSize]byte
	copy(weight[:], b.weights[:weightSizeBytes])
	b.weights = b.weights[weightSizeBytes:]

	var s, k, z scalar.Scalar
	_, err := s.SetCanonicalBytes(signature[32:])
	b.isMalformed = b.isMalformed || err != nil
	_, _ = k.SetBytesModOrderWide(hash[:]) // These two fail only for another length.
	_, _ = z.SetBits(weight[:])

	index, isKnown := b.keyIndexes[key]
	if !isKnown {
		index = len(b.keyTerms)
		b.keyIndexes[key], b.keyTerms = index, append(b.keyTerms, term{point: key})
	}
	baseCoefficient, keyCoefficient := &b.keyTerms[0].coefficient, &b.keyTerms[index].coefficient
	baseCoefficient.Sub(baseCoefficient, s.Mul(&s, &z))
	keyCoefficient.Add(keyCoefficient, k.Mul(&k, &z))
	b.nonceTerms = append(b.nonceTerms, term{nonce, z})
}

// IsValid reports whether every added signature is valid.
func (b *Batch) IsValid() bool {
	return !b.isMalformed && hasSmallOrderSum(append(b.keyTerms, b.nonceTerms...))
}
