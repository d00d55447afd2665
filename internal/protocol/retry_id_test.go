package protocol_test

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestRetryIDMatchesItsVectors(t *testing.T) {
	for id, expected := range map[string]string{
		"8a562c67-ca16-48ba-b074-65581be6f011": "8a562c67-ca16-4538-b0ae-bd484cad671a",
		"01943f6e-7a80-7c3d-9b1e-5f0a2d4c6e81": "01943f6e-7a80-79f5-a66f-a30d8f435236",
	} {
		require.Equal(t, expected, protocol.DeriveRetryID(uuid.MustParse(id)).String())
	}
}

func TestRetryChainEndsAtMaxRetryCount(t *testing.T) {
	firstID := uuid.MustParse("8a562c67-ca16-48ba-b074-65581be6f011")
	id := firstID
	for range protocol.MaxRetryCount + 1 {
		require.True(t, protocol.IsInRetryChain(firstID, id))
		id = protocol.DeriveRetryID(id)
	}
	require.False(t, protocol.IsInRetryChain(firstID, id))
	require.False(t, protocol.IsInRetryChain(protocol.DeriveRetryID(firstID), firstID))
}
