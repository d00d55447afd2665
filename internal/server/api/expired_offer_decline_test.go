package api_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestDeclineOfAnOfferWithAnUnknownUseHasAResultAfterItsExpiry(t *testing.T) {
	t.Parallel()
	for _, isPaid := range []bool{false, true} {
		ledger, ctx, offer := apitest.NewLedger(t, 2), t.Context(), newOffer("")
		node := ledger.AddRestartableNode()
		payer := connectWithToken(t, node, payerRequest).Client
		id := approveWithToken(t, node, node.Client, func() error { return getError(payer.SignCounterLeg(ctx, offer)) })
		tokensPath := filepath.Join(node.GetTokensDirectory(), "tokens")
		unusedState := must(os.ReadFile(tokensPath))
		offer.CounterLeg = must(payer.SignCounterLeg(ctx, offer))
		restartNode(ledger, node, func() {
			require.NoError(t, os.RemoveAll(node.GetTokensDirectory()))
			require.NoError(t, os.Mkdir(node.GetTokensDirectory(), 0o700))
			require.NoError(t, os.WriteFile(tokensPath, unusedState, 0o600))
		})
		decline := func() error { return getError(node.Client.DecideApproval(ctx, id, client.ApprovalDeclined)) }
		require.ErrorContains(t, decline(), "may have sent its payment")
		if isPaid {
			must(ledger.Nodes[1].Client.SubmitExchange(ctx, offer.ExchangeRequest, client.Options{}))
			ledger.FinalizeUntil("the exchange", func() bool {
				exchange, err := node.Client.GetTransfer(ctx, offer.Debtor, offer.ID, client.Options{})
				return err == nil && exchange.Status == client.StatusFinal
			})
		}
		ledger.AdvanceTime(time.Hour)
		ledger.CommitOperations()
		if isPaid {
			assertCode(t, client.CodeApprovalUsed, decline())
		} else {
			require.NoError(t, decline())
		}
	}
}
