package api_test

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

func TestNodeGuardsEveryClientsGovernanceActions(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	submitAction := func(member protocol.MemberIndex, action governance.Action, expectedError string) {
		t.Helper()
		batch := must(must(administration.FetchState(t.Context(), node.Client)).SignAction(protocoltest.GetSigner(member, "administration"), action))
		_, err := administration.SubmitAction(t.Context(), node.Client, batch)
		if (err == nil) != (expectedError == "") || (err != nil && !strings.Contains(err.Error(), expectedError)) {
			t.Fatalf("%s: error %v, expected %q", action.Encode(), err, expectedError)
		}
	}
	parameters := protocol.GetDefaultParameters()
	parameters.DefaultLifetimeMs = 300
	submitAction(0, governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Parameters: &parameters}}, "default_lifetime_ms would be 300")
	parameters = protocol.GetDefaultParameters()
	parameters.BlockDelayBoundMs, parameters.MaxParents = 200, 3
	submitAction(0, governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Parameters: &parameters}}, "max_parents would be 3")

	// A member fails between the proposal and the votes.
	move := &governance.Change{Updates: []governance.MemberUpdate{{Member: "member-002", Update: governance.Update{Address: "127.0.0.1:101"}}}}
	submitAction(0, governance.Action{Type: governance.ActionPropose, Change: move}, "")
	node.SetUnreachable(3)
	submitAction(1, governance.Action{Type: governance.ActionVote, Change: move}, "2 of 4 signers")
	submitAction(1, governance.Action{Type: governance.ActionReady, Change: move}, "2 of 4 signers")
	submitAction(0, governance.Action{Type: governance.ActionWithdraw, Change: move}, "")

	submitAction(1, governance.Action{Type: governance.ActionRevokePaymentKey}, "")
	update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{PaymentKey: protocoltest.NewMember(1).Keys.Payment}}
	submitAction(1, update, "already registered in epoch 0")
	update.Update.PaymentKey = protocoltest.NewMember(7).Keys.Payment
	genesisHash := protocol.Hash(must(hex.DecodeString(must(node.Client.GetNetwork(t.Context())).GenesisHash)))
	update.Update.AddProofs(genesisHash, "member-001", protocoltest.GetSigner(7, "payment"))
	submitAction(1, update, "")
}

func TestMemberCannotVoidTheVotesForAProposalAgainstIt(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	submitAction := func(member protocol.MemberIndex, action governance.Action) error {
		batch := must(must(administration.FetchState(t.Context(), node.Client)).SignAction(protocoltest.GetSigner(member, "administration"), action))
		_, err := administration.SubmitAction(t.Context(), node.Client, batch)
		return err
	}
	const target = 3
	newKeys := protocoltest.NewMember(7).Keys
	replacement := &governance.Change{Updates: []governance.MemberUpdate{{Member: "member-003", Update: governance.Update{AdministrationKey: newKeys.Administration, MemoKey: newKeys.Memo[0]}}}}
	proposal, withdrawal := governance.Action{Type: governance.ActionPropose, Change: replacement}, governance.Action{Type: governance.ActionWithdraw, Change: replacement}
	require.NoError(t, submitAction(target, proposal))
	require.NoError(t, submitAction(target, withdrawal))
	require.NoError(t, submitAction(target, proposal))
	require.NoError(t, submitAction(0, proposal))
	require.ErrorContains(t, submitAction(target, withdrawal), "cannot withdraw")

	update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{MemoKey: newKeys.Memo[0]}}
	require.ErrorContains(t, submitAction(target, update), "would invalidate")
	update.Update.MemoKey = protocoltest.NewMember(8).Keys.Memo[0]
	require.NoError(t, submitAction(target, update))
	require.NoError(t, submitAction(1, proposal))
	require.Equal(t, newKeys.Administration, must(administration.FetchState(t.Context(), node.Client)).Current.Members[target].Keys.Administration)
}
