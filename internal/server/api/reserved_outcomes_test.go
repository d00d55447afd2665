package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestDecisionsOfReservedTransfersAppearInMetrics(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedger(t, 2), t.Context()
	ledger.StartFinalizing()
	debtor, creditor := ledger.Nodes[0], ledger.Nodes[1]
	require.True(t, hasSample(debtor, `transfer_outcomes_total{reason="AB05",status="rejected"} 0`))
	must(creditor.Client.SetAccountPolicy(ctx, client.AccountPolicyRequest{ID: client.NewID(), Account: "usd", Incoming: "require_acceptance"}, wait))
	transfers := newTransfers(5, "")
	transfers[4].SettleBy = ledger.GetTime().Add(10 * time.Minute)
	must(debtor.Client.SubmitTransfers(ctx, transfers, client.Options{Wait: true, SkipDecisions: true}))
	must(creditor.Client.AcceptTransfer(ctx, client.AcceptanceRequest{ID: client.NewID(), OriginalDebtor: "member-000", OriginalID: transfers[0].ID}, wait))
	for index, reason := range []string{"AC04", "BE01"} {
		must(creditor.Client.RefuseTransfer(ctx, client.RefusalRequest{ID: client.NewID(), OriginalDebtor: "member-000", OriginalID: transfers[1+index].ID, Reason: reason}, wait))
	}
	require.Eventually(t, func() bool {
		return hasSample(debtor, `transfer_outcomes_total{reason="",status="final"} 1`) && hasSample(debtor, `transfer_outcomes_total{reason="AC04",status="rejected"} 1`) &&
			hasSample(debtor, `transfer_outcomes_total{reason="other",status="rejected"} 1`) && hasSample(creditor, "incoming_reservations 2")
	}, time.Minute, 10*time.Millisecond)
	ledger.AdvanceTime(11 * time.Minute)
	require.Eventually(t, func() bool { // A timeout needs a block whose anchor is after the deadline.
		must(creditor.Client.SubmitTransfer(ctx, client.TransferRequest{
			ID: client.NewID(), DebitAccount: "usd", Creditor: "member-002", CreditAccount: "usd", Amount: "1", Currency: "USD", ExpiresAt: time.Now().Add(30 * time.Minute),
		}, wait))
		return !hasSample(debtor, `transfer_outcomes_total{reason="AB05",status="rejected"} 0`)
	}, time.Minute, 10*time.Millisecond)
}
