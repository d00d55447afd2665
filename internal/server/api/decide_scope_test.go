package api_test

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestScopeDecideAffectsOtherPaymentsAndApprovesNone(t *testing.T) {
	t.Parallel()
	r, ctx, large := newRemittances(t), t.Context(), newTransfer("2")
	refusal := client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: remitter, OriginalID: r.reserveTransfer().ID, Reason: "AC04"}
	r.expectState(client.StatusFinal, "AC04")(connectWithClerk(t, r.Nodes[1], "screening", client.ScopeDecide).RefuseTransfer(ctx, refusal, untilTerminal))

	// The creator has no limits, so it has the authority of the scope without listing it.
	creator := connectWithToken(t, r.Nodes[0], client.TokenRequest{Name: "creator", Scopes: []client.Scope{client.ScopeRead, client.ScopeSubmit, client.ScopeOperate}})
	clerk, unattributed := connectWithClerk(t, creator, "clerk", client.ScopeDecide), r.reserveTransfer()
	must(r.acceptTransfer(unattributed.ID))
	r.expectState(client.StatusFinal, "")(r.debtor.GetTransfer(ctx, remitter, unattributed.ID, untilTerminal))
	require.NoError(t, getError(clerk.RecallTransfer(ctx, client.RecallRequest{ID: uuid.NewString(), OriginalID: unattributed.ID, Reason: "DUPL"}, untilTerminal)))

	assertCode(t, client.CodeApprovalRequired, getError(connectWithToken(t, r.Nodes[0], payerRequest).Client.SubmitTransfer(ctx, large, wait)))
	assertCode(t, client.CodeMissingScope, getError(clerk.DecideApproval(ctx, must(r.debtor.ListApprovals(ctx))[0].ID, client.ApprovalApproved)))
}
