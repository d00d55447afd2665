package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestExpiryEndsRequestsAndStreamsButNoPendingPayment(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedger(t, 1), t.Context()
	node := ledger.Nodes[0]
	clerk := connectWithToken(t, node, client.TokenRequest{
		Name: "clerk", Scopes: []client.Scope{client.ScopeRead, client.ScopeSubmit}, ExpiresAt: time.Now().Add(5 * time.Second),
	}).Client
	transfer := newRemittance()
	must(clerk.SubmitTransfer(ctx, transfer, client.Options{}))
	var streamErr error
	for _, streamErr = range clerk.StreamEvents(ctx, client.EventQuery{}) {
		if streamErr != nil {
			break
		}
	}
	for _, err := range []error{getError(clerk.GetStatus(ctx)), getError(clerk.SubmitTransfer(ctx, newRemittance(), client.Options{}))} {
		require.ErrorContains(t, err, `token "clerk" expired at`)
	}
	require.Error(t, streamErr)
	ledger.StartFinalizing()
	require.Equal(t, client.StatusFinal, must(node.Client.SubmitTransfer(ctx, transfer, untilTerminal)).Status)
	require.True(t, must(node.Client.ListTokens(ctx))[0].IsExpired)
}
