package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// An approver's revocation gets 503 without the other node's report, but must take effect there too.
func TestVersion4RevocationReachesAnotherNodeThroughTheLedger(t *testing.T) {
	for _, scope := range []client.Scope{client.ScopeReadMemos, client.ScopeApprove} {
		t.Run(string(scope), func(t *testing.T) {
			if scope == client.ScopeApprove {
				testtier.RequireFull(t)
			}
			t.Parallel()
			ledger, ctx := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewVersion4Fixture(4, 4, 4)), t.Context()
			primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
			token := must(primary.Client.CreateToken(ctx, client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeRead, client.ScopeSubmit, scope}}))
			ledger.SendTokens(primary, secondary)
			ledger.StartFinalizing()
			clerk, first := connectWithSecret(secondary, token.Secret), must(primary.Client.SubmitTransfer(ctx, newRemittance(), untilTerminal))
			eventCount := 0
			for event, err := range clerk.StreamEvents(ctx, client.EventQuery{}) {
				if err != nil {
					break
				}
				eventCount++
				require.Equal(t, first.ID, event.ID, "the revoked token received an event of type %s", event.Type)
				if _, err = primary.Client.RevokeToken(ctx, "clerk"); scope == client.ScopeApprove {
					require.ErrorContains(t, err, "any payment that it approved at another node")
				} else {
					require.NoError(t, err)
				}
				must(primary.Client.SubmitTransfer(ctx, newRemittance(), untilTerminal))
			}
			require.Equal(t, 1, eventCount)
			require.ErrorContains(t, sendPayment(t, clerk), `token "clerk" is revoked`)
			require.True(t, must(secondary.Client.ListTokens(ctx))[0].IsRevoked)
		})
	}
}
