package memo

import (
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestSingleUseKeyEqualsX25519(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	// Random bytes include points on the twist, points with a component of small order, and a set high bit.
	peerKeys := make([]protocol.PublicKey, 300)
	for index := range peerKeys {
		_, _ = random.Read(peerKeys[index][:])
	}
	for _, point := range curve.EIGHT_TORSION {
		peerKeys = append(peerKeys, protocol.PublicKey(*curve.NewMontgomeryPoint().SetEdwards(point)))
	}
	for lowByte := 0xec; lowByte <= 0xff; lowByte++ { // From the field's modulus minus 1 on.
		peerKey := protocol.PublicKey{0: byte(lowByte), 31: 0x7f}
		for index := 1; index < 31; index++ {
			peerKey[index] = 0xff
		}
		peerKeys = append(peerKeys, peerKey)
	}
	for _, peerKey := range peerKeys {
		var seed Key
		_, _ = random.Read(seed[:])
		expected, expectedErr := agreeOnSecret(newPrivateKey(seed), peerKey)
		actual, actualErr := newSingleUseKey(seed).agreeOnSecret(peerKey)
		require.Equal(t, []any{expected, expectedErr}, []any{actual, actualErr}, "peer key %s", peerKey)
		require.Equal(t, getPublicKey(newPrivateKey(seed)), newSingleUseKey(seed).computePublicKey())
	}
}
