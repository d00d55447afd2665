package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestReferenceSecretFollowsTheSetOfMemoKeys(t *testing.T) {
	genesis, oldKey, newKey := protocoltest.NewFixture(4, 4, 4).Genesis, protocoltest.GetSeed(0, "memo"), protocoltest.GetSeed(9, "memo")
	getSecret := func(memoKeys ...[32]byte) [16]byte {
		config := newOfflineNode(Config{Genesis: genesis, Keys: Keys{Memo: memoKeys}}).newStateConfig()
		references, err := config.NewReferences(config.Network)
		require.NoError(t, err)
		return references.Secret
	}
	require.Equal(t, getSecret(oldKey, newKey), getSecret(newKey, oldKey))
	require.NotEqual(t, getSecret(oldKey), getSecret(oldKey, newKey))
}
