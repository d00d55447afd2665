package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestEntryFromAnotherNodeRefundsOnlyAnUnpaidCharge(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ creditAccount, expectedStatus, expectedAmount string }{
		"cancellation": {"usd", "rejected DS02", "0.00"}, "rejected copy": {"unknown", "rejected AC03", "0.00"}, "paid copy": {"usd", "final ", "30.00"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testtier.AvoidMidnight()
			ledger, ctx, transfer := apitest.NewLedgerWithSecondary(t), t.Context(), newTransfer("30")
			if time.Now().UTC().Hour() == 23 {
				ledger.AdvanceTime(time.Hour)
			}
			ledger.CommitOperations()
			other, charging := ledger.Nodes[0], ledger.Nodes[1]
			request := client.TokenRequest{Name: "payroll", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "100"}}}
			transfer.CreditAccount = test.creditAccount
			must(connectWithToken(t, charging, request).Client.SubmitTransfer(ctx, transfer, client.Options{}))
			ledger.DelayBatches(1)
			require.Equal(t, "30.00", getSpentToday(t, charging))
			deliverCommits := ledger.WithholdCommits(charging)
			if name == "cancellation" {
				must(other.Client.CancelOperation(ctx, client.CancellationRequest{ID: transfer.ID}, client.Options{}))
			} else {
				must(other.Client.SubmitTransfer(ctx, transfer, client.Options{}))
			}
			require.Equal(t, test.expectedStatus, finalizeTransfer(t, ledger, other, transfer.ID))
			deliverCommits()
			require.Equal(t, test.expectedAmount, getSpentToday(t, charging))
		})
	}
}
