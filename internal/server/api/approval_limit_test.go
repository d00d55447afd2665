package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestCancelledPaymentsDoNotCountTowardTheApprovalLimit(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const maxWaitingCount, cancelledCount = 1000, 3
	ledger, ctx := apitest.NewLedgerWithSecondary(t), t.Context()
	ledger.StartFinalizingWithHeartbeat()
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	head := primary.GetStore().GetHead()
	token := must(primary.Tokens.CreateToken(primary.Tokens.FindToken(primary.Token), payerRequest, head.Configuration.Currencies, head.Checkpoint.LedgerSize))
	ledger.SendTokens(primary, secondary)
	ledger.SendTokens(secondary, primary)
	payer := connectWithSecret(primary, token.Secret)
	requestApproval := func(expectedCode string) {
		assertCode(t, expectedCode, getError(payer.SubmitTransfer(ctx, newTransfer("5"), client.Options{})))
	}
	var transfers []client.TransferRequest
	for range maxWaitingCount {
		transfers = append(transfers, newTransfer("5"))
	}
	must(payer.SubmitTransfers(ctx, transfers, client.Options{}))
	require.Len(t, primary.Tokens.ListApprovals(), maxWaitingCount)
	requestApproval(client.CodeLimitExceeded)
	ledger.SendTokens(primary, secondary)

	for _, transfer := range transfers[:cancelledCount] {
		must(payer.CancelOperation(ctx, client.CancellationRequest{ID: transfer.ID}, untilTerminal))
		must(secondary.Client.GetTransfer(ctx, secondary.Member, transfer.ID, untilTerminal))
	}
	for range cancelledCount {
		requestApproval(client.CodeApprovalRequired)
		ledger.SendTokens(secondary, primary) // The first of these returns the evicted approvals.
	}
	requestApproval(client.CodeLimitExceeded)

	ledger.SendTokens(primary, secondary)
	ledger.SendTokens(secondary, primary)
	for _, node := range ledger.Nodes {
		require.Len(t, node.Tokens.ListApprovals(), maxWaitingCount)
		require.Len(t, must(node.Client.ListApprovals(ctx)), maxWaitingCount)
	}
}
