package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestNodesWithoutRoleSubscribeFromVersion4(t *testing.T) {
	epoch := protocol.NewNetwork(protocoltest.NewFixture(12, 2, 7).Genesis).GetCurrentEpoch()
	require.Equal(t, epoch.Signers, epoch.Holders)
	require.Equal(t, []protocol.MemberIndex{1, 6}, epoch.GetRegionHolders(epoch.Members[11].Region))
	require.False(t, epoch.IsSubscriber(6))
	require.True(t, epoch.IsSubscriber(7))

	epoch = protocol.NewNetwork(protocoltest.NewVersion3Fixture(12, 2, 7).Genesis).GetCurrentEpoch()
	require.Equal(t, epoch.Peers, epoch.Holders)
	require.Equal(t, []protocol.MemberIndex{1, 6, 11}, epoch.GetRegionHolders(epoch.Members[11].Region))
	require.False(t, epoch.IsSubscriber(7))
}
