package api_test

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// newLedgerAwayFromMidnight returns a ledger whose day does not end within an hour of ledger time. Its last node is restartable.
func newLedgerAwayFromMidnight(t *testing.T) remittances {
	r, now := newPlainRemittances(t), time.Now().UTC()
	r.AddRestartableNode()
	if now.Hour() == 23 {
		r.AdvanceTime(time.Hour)
	}
	r.CommitOperations()
	return r
}

func getSpentToday(t *testing.T, node *apitest.Node) string {
	return must(node.Client.ListTokens(t.Context()))[0].SpentToday["USD"]
}

// copyTokenFiles returns a function that overwrites the tokens directory of node with its present files, during a restart.
func copyTokenFiles(t *testing.T, ledger *apitest.Ledger, node *apitest.Node) (overwriteFiles func()) {
	contents := map[string][]byte{}
	for _, name := range []string{"tokens", "usage"} {
		path := filepath.Join(node.GetTokensDirectory(), name)
		contents[path] = must(os.ReadFile(path))
	}
	return func() {
		ledger.StopNode(node)
		for path, content := range contents {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		ledger.ResumeNode(node)
	}
}

func TestRejectedAndReleasedTransfersReturnTheirAmountToTheDailyLimit(t *testing.T) {
	t.Parallel()
	r, ctx := newLedgerAwayFromMidnight(t), t.Context()
	r.StartFinalizing()
	r.setPolicy(client.IncomingRequireAcceptance)
	clerk, misdirected := connectWithLimit(t, r.Nodes[0], client.TokenLimit{Daily: "100"}), newRemittance()
	misdirected.CreditAccount = "unknown"
	r.expectState(client.StatusRejected, "AC03")(clerk.SubmitTransfer(ctx, misdirected, untilTerminal))
	for _, isAccepted := range []bool{false, true} {
		transfer := newRemittance()
		r.expectState(client.StatusReserved, "")(clerk.SubmitTransfer(ctx, transfer, client.Options{Wait: true, SkipDecisions: true}))
		assertCode(t, client.CodeLimitExceeded, getError(clerk.SubmitTransfer(ctx, newTransfer("0.01"), client.Options{})))
		if isAccepted {
			r.expectState(client.StatusFinal, "")(r.acceptTransfer(transfer.ID))
		} else {
			r.expectState(client.StatusFinal, "AC06")(r.refuseTransfer(transfer.ID, "AC06"))
		}
	}
	r.expectState(client.StatusRejected, "AC03")(clerk.SubmitTransfer(ctx, misdirected, untilTerminal))
	require.Equal(t, "100.00", getSpentToday(t, r.Nodes[0]))
}

func TestCancelledAndExpiredTransfersReturnTheirAmountToTheDailyLimit(t *testing.T) {
	t.Parallel()
	r, ctx := newLedgerAwayFromMidnight(t), t.Context()
	node, cancelled, expired := r.Nodes[0], newTransfer("30"), newTransfer("50")
	must(connectWithLimit(t, node, client.TokenLimit{Daily: "100"}).SubmitTransfers(ctx, []client.TransferRequest{cancelled, expired}, client.Options{}))
	r.DelayBatches(2)
	sendRequest(node, "POST", "/v1/cancellations", encodeJSON(client.CancellationRequest{ID: cancelled.ID}))
	require.Equal(t, "rejected DS02", finalizeTransfer(t, r.Ledger, node, cancelled.ID))
	require.Equal(t, "50.00", getSpentToday(t, node))
	r.AdvanceTime(10 * time.Minute)
	require.Contains(t, finalizeTransfer(t, r.Ledger, node, expired.ID), "expired")
	require.Equal(t, "0.00", getSpentToday(t, node))
}

func TestUnpaidRowOfAClientSignedBatchReturnsItsAmountToTheDailyLimit(t *testing.T) {
	t.Parallel()
	r, ctx, seed, misdirected := newLedgerAwayFromMidnight(t), t.Context(), protocoltest.GetSeed(0, "payment"), newTransfer("30")
	r.StartFinalizing()
	misdirected.CreditAccount = "unknown"
	signer := must(client.NewSigner(must(r.debtor.GetNetwork(ctx)), remitter, ed25519.NewKeyFromSeed(seed[:])))
	clerk := connectWithLimit(t, r.Nodes[0], client.TokenLimit{Daily: "100"})
	must(clerk.SubmitBatch(ctx, must(signer.SignTransfers(misdirected, newTransfer("50")))[0], untilTerminal))
	require.Equal(t, "50.00", getSpentToday(t, r.Nodes[0]))
}

func TestOverwrittenTokensDirectoryForgetsNoSpending(t *testing.T) {
	t.Parallel()
	r, ctx, paid := newLedgerAwayFromMidnight(t), t.Context(), newTransfer("50")
	node, request := r.Nodes[len(r.Nodes)-1], submittingClerk
	request.Limits = []client.TokenLimit{{Currency: "USD", Daily: "100"}}
	clerk := connectWithToken(t, node, request)
	overwriteFiles := copyTokenFiles(t, r.Ledger, node)
	must(clerk.Client.SubmitTransfer(ctx, paid, client.Options{}))
	finalizeTransfer(t, r.Ledger, node, paid.ID)
	must(clerk.Client.SubmitTransfer(ctx, newTransfer("20"), client.Options{}))
	offer := newOffer("")
	offer.ExpiresAt = r.GetTime().Add(time.Minute)
	must(clerk.Client.SignCounterLeg(ctx, offer))
	overwriteFiles()
	assertCode(t, client.CodeLimitExceeded, getError(connectWithSecret(node, clerk.Token).SubmitTransfer(ctx, newTransfer("20.01"), client.Options{})))
	require.Equal(t, "80.00", getSpentToday(t, node))
}

func TestOverwrittenTokensDirectoryForgetsNoDecline(t *testing.T) {
	t.Parallel()
	ledger, ctx, transfer, offer := apitest.NewLedger(t, 1), t.Context(), newTransfer("5"), newOffer("")
	node := ledger.AddRestartableNode()
	ledger.StartFinalizing()
	secret, approvalID := approvePayment(t, node, transfer)
	assertCode(t, client.CodeApprovalRequired, getError(connectWithSecret(node, secret).SignCounterLeg(ctx, offer)))
	approvals := must(node.Client.ListApprovals(ctx))
	for _, approval := range approvals {
		must(node.Client.DecideApproval(ctx, approval.ID, client.ApprovalApproved))
	}
	overwriteFiles := copyTokenFiles(t, ledger, node)
	for _, approval := range approvals {
		require.NoError(t, declinePayment(t, node, approval.ID))
	}
	require.NoError(t, declinePayment(t, node, approvalID), "a repeat")
	assertCode(t, client.CodeApprovalDeclined, getError(connectWithSecret(node, secret).SubmitTransfer(ctx, transfer, client.Options{})))
	overwriteFiles()
	clerk := connectWithSecret(node, secret)
	repeated := must(clerk.SubmitTransfer(ctx, transfer, untilTerminal))
	require.Equal(t, []any{client.StatusRejected, "DS02"}, []any{repeated.Status, repeated.Reason})
	assertCode(t, client.CodeApprovalDeclined, getError(clerk.SignCounterLeg(ctx, offer)))
}

func TestDeclineStopsAPaymentThatIsPendingAtAnUnreachableNode(t *testing.T) {
	t.Parallel()
	ledger, transfer := apitest.NewLedgerWithSecondary(t), newTransfer("5")
	secret, approvalID := approvePayment(t, ledger.Nodes[0], transfer)
	ledger.SendTokens(ledger.Nodes[0], ledger.Nodes[1])
	must(connectWithSecret(ledger.Nodes[1], secret).SubmitTransfer(t.Context(), transfer, client.Options{}))
	delayed, result := ledger.DelayBatches(1), make(chan error, 1)
	go func() { result <- declinePayment(t, ledger.Nodes[0], approvalID) }()
	ledger.FinalizeUntil("the decline", func() bool { return len(result) > 0 })
	require.NoError(t, <-result)
	ledger.CommitDelayedBatches(delayed)
	require.Equal(t, "rejected DS02", finalizeTransfer(t, ledger, ledger.Nodes[1], transfer.ID))
}

func TestClientSignedChargesOutlastARestartAndAnOverwrittenTokensDirectory(t *testing.T) {
	t.Parallel()
	for name, isOverwritten := range map[string]bool{"restart": false, "overwritten": true} {
		t.Run(name, func(t *testing.T) {
			r, ctx, seed := newLedgerAwayFromMidnight(t), t.Context(), protocoltest.GetSeed(0, "payment")
			node, request, paid, misdirected := r.Nodes[len(r.Nodes)-1], submittingClerk, newTransfer("50"), newTransfer("30")
			request.Limits, misdirected.CreditAccount = []client.TokenLimit{{Currency: "USD", Daily: "100"}}, "unknown"
			clerk := connectWithToken(t, node, request)
			overwriteFiles := copyTokenFiles(t, r.Ledger, node)
			signer := must(client.NewSigner(must(node.Client.GetNetwork(ctx)), remitter, ed25519.NewKeyFromSeed(seed[:])))
			must(clerk.Client.SubmitBatch(ctx, must(signer.SignTransfers(paid))[0], client.Options{}))
			finalizeTransfer(t, r.Ledger, node, paid.ID)
			must(clerk.Client.SubmitBatch(ctx, must(signer.SignTransfers(misdirected))[0], client.Options{}))
			if isOverwritten {
				overwriteFiles()
			} else {
				r.StopNode(node)
				r.ResumeNode(node)
			}
			require.Equal(t, "80.00", getSpentToday(t, node))
			require.Equal(t, "rejected AC03", finalizeTransfer(t, r.Ledger, node, misdirected.ID))
			require.Equal(t, "50.00", getSpentToday(t, node))
			r.StopNode(node)
			r.ResumeNode(node)
			require.Equal(t, "50.00", getSpentToday(t, node))
		})
	}
}
