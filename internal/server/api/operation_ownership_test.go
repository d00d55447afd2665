package api_test

import (
	"regexp"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// connectWithClerk returns the client of a token that may pay 10 USD a day.
func connectWithClerk(t *testing.T, node *apitest.Node, name string, furtherScopes ...client.Scope) *client.Client {
	return connectWithToken(t, node, client.TokenRequest{
		Name: name, Scopes: append(furtherScopes, client.ScopeSubmit, client.ScopeRead), Limits: []client.TokenLimit{{Currency: "USD", Daily: "10"}},
	}).Client
}

func cancelID(t *testing.T, node *client.Client, id string) error {
	return getError(node.CancelOperation(t.Context(), client.CancellationRequest{ID: id}, client.Options{}))
}

func TestTokenWithLimitsCancelsOnlyItsOwnPayments(t *testing.T) {
	t.Parallel()
	node, ctx := apitest.NewLedger(t, 1).Nodes[0], t.Context()
	clerk, supervisor := connectWithClerk(t, node, "cashier"), connectWithClerk(t, node, "supervisor", client.ScopeApprove)
	own, ofRoot, ofSupervisor, unapproved := newTransfer("1"), newTransfer("500"), newTransfer("1"), newTransfer("500")
	must(clerk.SubmitTransfer(ctx, own, client.Options{}))
	must(node.Client.SubmitTransfer(ctx, ofRoot, client.Options{}))
	must(supervisor.SubmitTransfer(ctx, ofSupervisor, client.Options{}))
	assertCode(t, client.CodeApprovalRequired, getError(connectWithLimit(t, node, client.TokenLimit{ApprovalThreshold: "1"}).SubmitTransfer(ctx, unapproved, client.Options{})))

	for _, id := range []string{ofRoot.ID, ofSupervisor.ID, unapproved.ID} {
		assertCode(t, client.CodeMissingScope, cancelID(t, clerk, id))
	}
	assertCode(t, client.CodeMissingScope, getError(clerk.SubmitNote(ctx, client.NoteRequest{ID: unapproved.ID}, client.Options{})))
	unapproved.Amount = "1"
	assertCode(t, client.CodeMissingScope, getError(clerk.SubmitTransfer(ctx, unapproved, client.Options{})))

	require.NoError(t, cancelID(t, clerk, own.ID))
	require.NoError(t, cancelID(t, clerk, newTransfer("1").ID))
	require.NoError(t, cancelID(t, supervisor, ofRoot.ID))
}

func TestTokenWithLimitsNeedsApproveToDecide(t *testing.T) {
	t.Parallel()
	r, ctx := newRemittances(t), t.Context()
	clerk, transfer := connectWithClerk(t, r.Nodes[1], "clerk"), r.reserveTransfer()
	refusal := client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: transfer.ID, Reason: "AC04"}
	assertCode(t, client.CodeMissingScope, getError(clerk.RefuseTransfer(ctx, refusal, untilTerminal)))
	assertCode(t, client.CodeMissingScope, getFirstError(clerk.RefuseTransfers(ctx, []client.RefusalRequest{refusal}, untilTerminal)))
	assertCode(t, client.CodeMissingScope, getError(clerk.AcceptTransfer(ctx, client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: transfer.ID}, untilTerminal)))
	policy := client.AccountPolicyRequest{ID: uuid.NewString(), Account: transfer.CreditAccount, Incoming: client.IncomingRequireAcceptance}
	assertCode(t, client.CodeMissingScope, getError(clerk.SetAccountPolicy(ctx, policy, untilTerminal)))

	r.expectState(client.StatusFinal, "AC04")(connectWithClerk(t, r.Nodes[1], "screening", client.ScopeApprove).RefuseTransfer(ctx, refusal, untilTerminal))
	r.expectState(client.StatusFinal, "AC04")(clerk.RefuseTransfer(ctx, refusal, untilTerminal)) // A repeat changes nothing.
}

func TestTokenWithLimitsRecallsOnlyItsOwnPayments(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedger(t, 1), t.Context()
	ledger.StartFinalizing()
	root, clerk := ledger.Nodes[0].Client, connectWithClerk(t, ledger.Nodes[0], "clerk")
	recallNewTransfer := func(payer *client.Client) error {
		transfer := must(payer.SubmitTransfer(ctx, newTransfer("1"), untilTerminal))
		return getError(clerk.RecallTransfer(ctx, client.RecallRequest{ID: uuid.NewString(), OriginalID: transfer.ID, Reason: "DUPL"}, untilTerminal))
	}
	assertCode(t, client.CodeMissingScope, recallNewTransfer(root))
	require.NoError(t, recallNewTransfer(clerk))
}

func TestTokenWithLimitsCancelsOnlyItsOwnFiles(t *testing.T) {
	t.Parallel()
	r, ctx := newMessageLedger(t), t.Context()
	connect := func(name string) *client.Client {
		return connectWithToken(t, r.Nodes[0], client.TokenRequest{
			Name: name, Scopes: []client.Scope{client.ScopeSubmit, client.ScopeRead}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "100000"}},
		}).Client
	}
	payroll, clerk := connect("payroll"), connect("clerk")
	message := regexp.MustCompile("<UETR>.*?</UETR>").ReplaceAllString(formatTransferMessage(2), "")
	must(payroll.SubmitMessage(ctx, []byte(message), client.MessageOptions{Reference: "january"}, untilTerminal))
	assertCode(t, client.CodeMissingScope, getError(clerk.CancelFile(ctx, "january")))
	require.NoError(t, getError(payroll.CancelFile(ctx, "january")))
}
