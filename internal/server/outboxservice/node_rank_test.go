package outboxservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestEachNodeOfAMemberHasAnotherDefaultExpiry(t *testing.T) {
	for rank := range protocol.MemberIndex(3) {
		f := newFixture(t, func(config *Config) {
			genesis := config.Network.Genesis
			members := &genesis.Configuration.Members
			for number := range protocol.MemberIndex(2) {
				keys := protocoltest.NewMember(10 + number).Keys
				*members = append(*members, new((*members)[config.Self].NewSecondary(int(number)+1, "127.0.0.1:1", keys.Identity, keys.Consensus)))
			}
			config.Network, config.IsSecondary, config.IdentitySigner = protocol.NewNetwork(genesis), rank > 0, protocoltest.GetSigner(9+rank, "identity")
		})
		result := f.submitOperations(newTransfer(1, 5, 0))[0]
		require.NoError(t, result.Err)
		require.Equal(t, f.getExpiryMs(0)+f.config.Network.Configuration.Parameters.DefaultLifetimeMs-int64(rank), result.Operation.ExpiresAtMs)
	}
}
