package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchOfAnySizeIdentifiesItsInvalidSignature(t *testing.T) {
	var entries []SignatureCheck
	for count := range byte(2 * minVectorSignatureCount) {
		signer, message := NewSigner([32]byte{count}), []byte{count}
		entries = append(entries, SignatureCheck{signer.GetPublicKey(), message, signer.Sign(message)})
		require.NotContains(t, verifyEd25519(entries), false)
		message[0]++
		results := verifyEd25519(entries)
		require.NotContains(t, results[:count], false)
		require.False(t, results[count])
		message[0]--
	}
}
