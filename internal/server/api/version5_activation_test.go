package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

func TestVersion5IsProposedOnlyFromVersion4(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion3Fixture(4, 4, 4))
	node := ledger.Nodes[0]
	action := governance.Action{Type: governance.ActionPropose, Change: &governance.Change{ProtocolVersion: protocol.Version5}}
	submitProposal := func(state *administration.State) error {
		_, err := administration.SubmitAction(t.Context(), node.Client, must(state.SignAction(protocoltest.GetSigner(0, "administration"), action)))
		return err
	}
	state := must(administration.FetchState(t.Context(), node.Client))
	require.ErrorContains(t, state.CheckChange(0, action), "activate version 4 first")
	require.ErrorContains(t, submitProposal(state), "activate version 4 first")

	ledger.CommitActivation(protocol.Version4)
	ledger.StartFinalizing()
	state = must(administration.FetchState(t.Context(), node.Client))
	require.NoError(t, state.CheckChange(0, action))
	require.NoError(t, submitProposal(state))
}
