package administration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

// checkUpdateAt checks an update of member-000, which has a secondary, through node.
func checkUpdateAt(node client.GovernanceNode, update governance.Update) error {
	state := &administration.State{Current: &protocoltest.NewFixture(4, 4, 4).Genesis.Configuration}
	state.Current.Members = append(state.Current.Members, new(state.Current.Members[0].NewSecondary(1, "127.0.0.1:1", protocol.PublicKey{1}, protocol.PublicKey{2})))
	state.Node = node
	return state.CheckNode(0, governance.Action{Type: governance.ActionUpdate, Update: &update})
}

func TestRotationOfBothKeysOfARunningSecondaryNeedsThemLoaded(t *testing.T) {
	rotation := governance.Update{Secondary: 1, IdentityKey: protocol.PublicKey{3}, ConsensusKey: protocol.PublicKey{4}}
	secondary := client.GovernanceNode{Member: "member-000", Secondary: "member-000/1"}
	require.ErrorContains(t, checkUpdateAt(secondary, rotation), "has not loaded")
	primary, replacement := client.GovernanceNode{Member: "member-000"}, rotation
	require.ErrorContains(t, checkUpdateAt(primary, rotation), "--other-node-state")
	replacement.Address = "127.0.0.1:1"
	require.NoError(t, checkUpdateAt(primary, replacement), "a replacement cannot run yet")
	secondary.Keys = []string{rotation.IdentityKey.String(), rotation.ConsensusKey.String()}
	require.NoError(t, checkUpdateAt(secondary, rotation))
}

func TestNodeWithoutAStateIsAssumedToNeedThePaymentKey(t *testing.T) {
	err := checkUpdateAt(client.GovernanceNode{Member: "member-000"}, governance.Update{PaymentKey: protocol.PublicKey{3}})
	require.ErrorContains(t, err, `"member-000/1" cannot be checked`)
}
