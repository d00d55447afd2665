package api_test

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// approvePayment returns the secret of a new token that may send transfer, and the ID of that approval.
func approvePayment(t *testing.T, node *apitest.Node, transfer client.TransferRequest) (secret, approvalID string) {
	payer := connectWithToken(t, node, client.TokenRequest{
		Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", ApprovalThreshold: "1"}},
	})
	assertCode(t, client.CodeApprovalRequired, getError(payer.Client.SubmitTransfer(t.Context(), transfer, client.Options{})))
	approvalID = must(node.Client.ListApprovals(t.Context()))[0].ID
	must(node.Client.DecideApproval(t.Context(), approvalID, client.ApprovalApproved))
	return payer.Token, approvalID
}

func declinePayment(t *testing.T, node *apitest.Node, approvalID string) error {
	return getError(node.Client.DecideApproval(t.Context(), approvalID, client.ApprovalDeclined))
}

// declineWhileConnected declines at the primary while the member's two nodes exchange their tokens.
func declineWhileConnected(t *testing.T, ledger *apitest.Ledger, approvalID string) error {
	result := make(chan error, 1)
	go func() { result <- declinePayment(t, ledger.Nodes[0], approvalID) }()
	for {
		ledger.SendTokens(ledger.Nodes[0], ledger.Nodes[1])
		ledger.SendTokens(ledger.Nodes[1], ledger.Nodes[0])
		select {
		case err := <-result:
			return err
		case <-time.After(time.Millisecond):
		}
	}
}

func TestDeclineOfAPaidPaymentIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	ledger, transfer := apitest.NewLedger(t, 1), newTransfer("5")
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	secret, approvalID := approvePayment(t, node, transfer)
	must(connectWithSecret(node, secret).SubmitTransfer(t.Context(), transfer, untilTerminal))
	assertCode(t, client.CodeApprovalUsed, declinePayment(t, node, approvalID))
	approval := must(node.Client.ListApprovals(t.Context()))[0]
	require.Equal(t, []any{client.ApprovalApproved, client.StatusFinal}, []any{approval.Status, approval.Operation.Status})
}

func TestDeclineOfAPendingPaymentFailsInAStall(t *testing.T) {
	testtier.RequireFull(t)
	node, transfer := apitest.NewLedger(t, 1).Nodes[0], newExpiringTransfer("5")
	secret, approvalID := approvePayment(t, node, transfer)
	payer := connectWithSecret(node, secret)
	must(payer.SubmitTransfer(t.Context(), transfer, client.Options{}))
	assertCode(t, client.CodeApprovalUsed, declinePayment(t, node, approvalID))
}

func TestDeclineOfASignedOfferFails(t *testing.T) {
	node, ctx := apitest.NewLedger(t, 1).Nodes[0], t.Context()
	payer, offer := connectWithLimit(t, node, client.TokenLimit{ApprovalThreshold: "1"}), newOffer("")
	assertCode(t, client.CodeApprovalRequired, getError(payer.SignCounterLeg(ctx, offer)))
	approvalID := must(node.Client.ListApprovals(ctx))[0].ID
	must(node.Client.DecideApproval(ctx, approvalID, client.ApprovalApproved))
	must(payer.SignCounterLeg(ctx, offer))
	assertCode(t, client.CodeApprovalUsed, declinePayment(t, node, approvalID))
}

func TestDeclineSucceedsOnlyIfNoOtherNodeHasSentThePayment(t *testing.T) {
	for _, isSent := range []bool{false, true} {
		ledger, transfer := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewVersion3Fixture(4, 4, 4)), newTransfer("5")
		secret, approvalID := approvePayment(t, ledger.Nodes[0], transfer)
		ledger.SendTokens(ledger.Nodes[0], ledger.Nodes[1])
		payer := connectWithSecret(ledger.Nodes[1], secret)
		if isSent {
			must(payer.SubmitTransfer(t.Context(), transfer, client.Options{}))
			assertCode(t, client.CodeApprovalUsed, declineWhileConnected(t, ledger, approvalID))
		} else {
			require.NoError(t, declineWhileConnected(t, ledger, approvalID))
			assertCode(t, client.CodeApprovalDeclined, getError(payer.SubmitTransfer(t.Context(), transfer, client.Options{})))
		}
	}
}

func TestDeclineIsNotConfirmedWhileAnotherNodeIsUnreachable(t *testing.T) {
	testtier.RequireFull(t)
	node := apitest.NewLedgerWithSecondary(t).Nodes[0]
	_, approvalID := approvePayment(t, node, newTransfer("5"))
	assertCode(t, client.CodeUnavailable, declinePayment(t, node, approvalID))
	require.Equal(t, client.ApprovalDeclined, must(node.Client.ListApprovals(t.Context()))[0].Status)
}

func TestApprovalShowsTheDecisionOfItsReservedPayment(t *testing.T) {
	t.Parallel()
	r, transfer := newRemittances(t), newTransfer("5")
	node := r.Nodes[0]
	secret, approvalID := approvePayment(t, node, transfer)
	r.expectState(client.StatusReserved, "")(connectWithSecret(node, secret).SubmitTransfer(t.Context(), transfer, client.Options{Wait: true, SkipDecisions: true}))
	require.Equal(t, client.StatusReserved, must(node.Client.ListApprovals(t.Context()))[0].Operation.Status)

	must(r.creditor.RefuseTransfer(t.Context(), client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: transfer.ID, Reason: "AC04"}, untilTerminal))
	must(node.Client.GetTransfer(t.Context(), remitter, transfer.ID, untilTerminal))
	require.Equal(t, client.StatusRejected, must(node.Client.ListApprovals(t.Context()))[0].Operation.Status)
	require.ErrorContains(t, declinePayment(t, node, approvalID), "its status is rejected")
}
