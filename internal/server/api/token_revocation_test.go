package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// newPartitionedMember returns two nodes of one member that exchange no tokens, and a client of the second with the token "clerk".
func newPartitionedMember(t *testing.T) (_ *apitest.Ledger, clerk *client.Client) {
	return newPartitionedMemberFrom(t, protocoltest.NewFixture(4, 4, 4))
}

// newPartitionedVersion5Member is for a revocation that succeeds although the other node does not respond, which needs that version.
func newPartitionedVersion5Member(t *testing.T) (_ *apitest.Ledger, clerk *client.Client) {
	return newPartitionedMemberFrom(t, protocoltest.NewVersion5Fixture(4, 4, 4))
}

func newPartitionedMemberFrom(t *testing.T, fixture *protocoltest.Fixture) (_ *apitest.Ledger, clerk *client.Client) {
	ledger := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), fixture)
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	scopes := []client.Scope{client.ScopeRead, client.ScopeSubmit, client.ScopeApprove, client.ScopeOperate}
	token := must(primary.Client.CreateToken(t.Context(), client.TokenRequest{Name: "clerk", Scopes: scopes}))
	ledger.SendTokens(primary, secondary)
	return ledger, must(client.New(client.Config{Node: client.Endpoint{URL: secondary.URL, Token: token.Secret}, MaxAttemptCount: 1}))
}

func TestRevocationReachesAnotherNodeThroughTheLedger(t *testing.T) {
	t.Parallel()
	ledger, clerk := newPartitionedVersion5Member(t)
	ledger.StartFinalizing()
	require.Equal(t, client.StatusFinal, must(clerk.SubmitTransfer(t.Context(), newRemittance(), untilTerminal)).Status)
	for range 2 {
		require.True(t, must(ledger.Nodes[0].Client.RevokeToken(t.Context(), "clerk")).IsRevoked)
	}
	require.ErrorContains(t, getError(clerk.SubmitTransfer(t.Context(), newRemittance(), untilTerminal)), `token "clerk" is revoked`)
	entries := must(ledger.Nodes[1].Client.ReadLedger(t.Context(), client.LedgerQuery{})).Entries
	expectedTypes := []string{"transfer", "fence", "token_revocation", "fence", "fence", "fence"} // Each request writes two fences.
	require.Len(t, entries, len(expectedTypes))
	for index, entry := range entries {
		require.Equal(t, []any{expectedTypes[index], client.StatusFinal}, []any{entry.Type, entry.Status})
	}
}

func TestCutOffNodeLetsNoNamedTokenCauseAPayment(t *testing.T) {
	ledger, clerk := newPartitionedMember(t)
	secondary, ctx := ledger.Nodes[1], t.Context()
	secondary.SetStatus(client.NodeStatus{State: client.NodeStalled})
	for name, err := range map[string]error{
		"transfer": getError(clerk.SubmitTransfer(ctx, newRemittance(), client.Options{})),
		"token":    getError(clerk.CreateToken(ctx, client.TokenRequest{Name: "successor", Scopes: []client.Scope{client.ScopeSubmit}})),
		"approval": getError(clerk.DecideApproval(ctx, protocol.Hash{}.String(), client.ApprovalApproved)),
	} {
		require.True(t, client.HasCode(err, client.CodeStalled), "%s: error %v", name, err)
	}
	require.NoError(t, getError(secondary.Client.SubmitTransfer(ctx, newRemittance(), client.Options{})))
}

func TestRevocationIsNotConfirmedBeforeItIsFinal(t *testing.T) {
	testtier.RequireFull(t)
	ledger, _ := newPartitionedMember(t)
	require.ErrorContains(t, getError(ledger.Nodes[0].Client.RevokeToken(t.Context(), "clerk")), "other nodes may still accept it")
}

func TestRevocationThroughTheLedgerEndsAnOpenEventStream(t *testing.T) {
	t.Parallel()
	ledger, clerk := newPartitionedVersion5Member(t)
	ledger.StartFinalizing()
	primary, ctx := ledger.Nodes[0].Client, t.Context()
	first := must(primary.SubmitTransfer(ctx, newRemittance(), untilTerminal))
	eventCount := 0
	for event, err := range clerk.StreamEvents(ctx, client.EventQuery{}) {
		if err != nil {
			break
		}
		eventCount++
		require.Equal(t, first.ID, event.ID, "the revoked token received an event of type %s", event.Type)
		must(primary.RevokeToken(ctx, "clerk"))
		must(primary.SubmitTransfer(ctx, newRemittance(), untilTerminal))
	}
	require.Equal(t, 1, eventCount)
}

func TestTokenListShowsARevocationThroughTheLedger(t *testing.T) {
	t.Parallel()
	ledger, _ := newPartitionedVersion5Member(t)
	ledger.StartFinalizing()
	must(ledger.Nodes[0].Client.RevokeToken(t.Context(), "clerk"))
	require.True(t, must(ledger.Nodes[1].Client.ListTokens(t.Context()))[0].IsRevoked)
}
