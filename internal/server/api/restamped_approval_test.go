package api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestApprovalCoversItsTransactionInAMessageWithAnotherHeader(t *testing.T) {
	t.Parallel()
	r, ctx, message := newMessageLedger(t), t.Context(), formatTransferMessage(1)
	request := payerRequest
	request.Scopes = []client.Scope{client.ScopeSubmit, client.ScopeRead}
	payer := connectWithToken(t, r.Nodes[0], request).Client
	sendWith := func(replacements ...string) string {
		changed := strings.NewReplacer(replacements...).Replace(message)
		require.True(t, len(replacements) == 0 || changed != message)
		report, err := payer.SubmitMessage(ctx, []byte(changed), client.MessageOptions{}, untilTerminal)
		if err != nil {
			assertCode(t, client.CodeApprovalRequired, err)
		}
		return report.GroupStatus
	}
	require.NotEqual(t, "ACSC", sendWith())
	require.NotEqual(t, "ACSC", sendWith("T08:00:00Z", "T08:00:01Z"))
	approvals := must(r.debtor.ListApprovals(ctx))
	require.Len(t, approvals, 1)
	must(r.debtor.DecideApproval(ctx, approvals[0].ID, client.ApprovalApproved))
	require.NotEqual(t, "ACSC", sendWith("Ada Berg", "Eve Berg"))
	require.Equal(t, "ACSC", sendWith("T08:00:00Z", "T08:00:02Z"))
	require.Equal(t, client.StatusFinal, must(r.debtor.ListApprovals(ctx))[0].Operation.Status)
}
