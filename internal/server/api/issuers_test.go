package api_test

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestNetworkReportsTheOutstandingAmount(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedger(t, 1), t.Context()
	ledger.StartFinalizing()
	issuer := ledger.Nodes[0].Client
	must(issuer.IssueMoney(ctx, client.IssueRequest{ID: uuid.NewString(), Creditor: "member-000", CreditAccount: "usd", Amount: "10", Currency: "USD"}, untilTerminal))
	must(issuer.RedeemMoney(ctx, client.RedeemRequest{ID: uuid.NewString(), DebitAccount: "usd", Amount: "2.5", Currency: "USD"}, untilTerminal))
	require.Equal(t, "7.50", must(issuer.GetNetwork(ctx)).Currencies[0].Issuers[0].Outstanding)
}
