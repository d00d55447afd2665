package vectorbatch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
	"github.com/stretchr/testify/require"
)

var libraryOptions = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

type signedMessage struct {
	key       [32]byte
	message   []byte
	signature [64]byte
}

func signMessages(count, keyCount int) []signedMessage {
	random, entries := rand.NewChaCha8([32]byte{}), make([]signedMessage, count)
	for index := range entries {
		key, message := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", index%keyCount)), make([]byte, 80)
		_, _ = random.Read(message)
		entries[index] = signedMessage{[32]byte(key[ed25519.SeedSize:]), message, [64]byte(ed25519.Sign(key, message))}
	}
	return entries
}

func isValidBatch(entries ...signedMessage) bool {
	batch := New(len(entries))
	for _, entry := range entries {
		batch.AddSignature(entry.key, entry.message, entry.signature)
	}
	return batch.IsValid()
}

func (m signedMessage) isValidInLibrary() bool {
	return ed25519.VerifyWithOptions(m.key[:], m.message, m.signature[:], libraryOptions)
}

func TestValidBatchesPassAtEverySize(t *testing.T) {
	requireSupport(t)
	for _, keyCount := range []int{1, 7, 1000} {
		entries := signMessages(1000, keyCount)
		for count := 0; count <= len(entries); count += 1 + count/100*50 {
			require.True(t, isValidBatch(entries[:count]...), "%d signatures of %d keys", count, keyCount)
		}
	}
}

func TestAnyFlippedBitFailsAtAnyIndex(t *testing.T) {
	requireSupport(t)
	entries := signMessages(101, 97) // Two passes, with a partial group.
	for bit := range 8 * 128 {
		entry := &entries[bit%len(entries)]
		field := [][]byte{entry.key[:], entry.signature[:32], entry.signature[32:], entry.message}[bit/256]
		field[bit%256/8] ^= 1 << (bit % 8)
		require.False(t, isValidBatch(entries...), "bit %d", bit)
		field[bit%256/8] ^= 1 << (bit % 8)
	}
}

func TestErrorsOfTwoSignaturesDoNotCancel(t *testing.T) {
	requireSupport(t)
	entries := signMessages(2, 1)
	first := entries[0].signature
	copy(entries[0].signature[32:], entries[1].signature[32:])
	copy(entries[1].signature[32:], first[32:])
	require.False(t, isValidBatch(entries...))
}

func TestUnreducedScalarFails(t *testing.T) {
	requireSupport(t)
	entry := signedMessage{key: [32]byte{1}, signature: [64]byte{1}} // The identity, and s = 0.
	require.True(t, isValidBatch(entry))
	require.NoError(t, scalar.BASEPOINT_ORDER.ToBytes(entry.signature[32:]))
	require.False(t, isValidBatch(entry))
}

// listUnusualEncodings returns the points of small order and every y from p - 1 on, each with both signs.
func listUnusualEncodings() (encodings [][32]byte) {
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, *new(curve.CompressedEdwardsY).SetEdwardsPoint(point))
	}
	for offset := range byte(20) {
		encoding := [32]byte(bytes.Repeat([]byte{0xff}, 32))
		encoding[0] -= offset
		encodings = append(encodings, encoding)
	}
	for _, encoding := range encodings {
		encoding[31] ^= 0x80
		encodings = append(encodings, encoding)
	}
	slices.SortFunc(encodings, func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(encodings)
}

func TestUnusualEncodingsFollowZIP215(t *testing.T) {
	requireSupport(t)
	encodings, validCount := listUnusualEncodings(), 0
	for _, key := range encodings {
		for _, nonce := range encodings {
			entry := signedMessage{key: key, message: []byte("Zcash")}
			copy(entry.signature[:], nonce[:])
			expected := entry.isValidInLibrary()
			require.Equal(t, expected, isValidBatch(entry), "key %x, nonce %x", key, nonce)
			if expected {
				validCount++
			}
		}
	}
	require.Equal(t, 196, validCount, "the number of ZIP-215's test vectors")
}

// Half of the random encodings are off the curve, and most of the others have a torsion component.
func TestSumsOfRandomPointsMatchTheLibrary(t *testing.T) {
	requireSupport(t)
	random, sum := rand.NewChaCha8([32]byte{1}), curve.NewEdwardsPoint().Identity()
	var terms []term
	for len(terms) < 250 {
		var next term
		_, _ = random.Read(next.point[:])
		point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&next.point))
		require.Equal(t, err == nil, hasSmallOrderSum([]term{next}), "point %x with coefficient 0", next.point)
		if err != nil {
			continue
		}
		_, err = next.coefficient.SetRandom(random)
		require.NoError(t, err)
		terms = append(terms, next)
		sum.Add(sum, point.Mul(point, &next.coefficient))
		complement := curve.NewEdwardsPoint().Sub(curve.EIGHT_TORSION[len(terms)%8], sum)
		require.False(t, hasSmallOrderSum(terms), "%d terms", len(terms))
		require.True(t, hasSmallOrderSum(append(terms, term{*new(curve.CompressedEdwardsY).SetEdwardsPoint(complement), *scalar.One()})), "%d terms", len(terms))
	}
}

func FuzzBatchAgreesWithTheLibrary(f *testing.F) {
	requireSupport(f)
	entries := signMessages(9, 5)
	f.Add(entries[0].key[:], entries[0].message, entries[0].signature[:])
	for _, encoding := range listUnusualEncodings() {
		f.Add(encoding[:], []byte{}, encoding[:])
	}
	f.Fuzz(func(t *testing.T, key, message, signature []byte) {
		entry := signedMessage{message: message}
		copy(entry.key[:], key)
		copy(entry.signature[:], signature)
		require.Equal(t, entry.isValidInLibrary(), isValidBatch(slices.Insert(slices.Clone(entries), len(message)%len(entries), entry)...))
	})
}

func BenchmarkBatch(b *testing.B) {
	requireSupport(b)
	keyCache := cache.NewVerifier(cache.NewLRUCache(400))
	verifyInLibrary := func(entries ...signedMessage) bool {
		verifier := ed25519.NewBatchVerifierWithCapacity(len(entries))
		for _, entry := range entries {
			keyCache.AddWithOptions(verifier, entry.key[:], entry.message, entry.signature[:], libraryOptions)
		}
		return verifier.VerifyBatchOnly(nil)
	}
	for _, count := range []int{2, 4, 8, 67, 125, 800} {
		entries := signMessages(count, 400)
		for name, verify := range map[string]func(...signedMessage) bool{"library": verifyInLibrary, "vector": isValidBatch} {
			b.Run(fmt.Sprintf("%d/%s", count, name), func(b *testing.B) {
				for b.Loop() {
					require.True(b, verify(entries...))
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/signature")
			})
		}
	}
}
