package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// requestTwoApprovals requests one ID with two memos, and approves the second request, which it returns with the first approval's ID.
func requestTwoApprovals(t *testing.T, node *apitest.Node) (payer *client.Client, transfer client.TransferRequest, firstID string) {
	payer, transfer = connectWithLimit(t, node, client.TokenLimit{ApprovalThreshold: "1"}), newExpiringTransfer("5")
	for _, transfer.Memo = range []string{"created at 10:00", "created at 10:01"} {
		assertCode(t, client.CodeApprovalRequired, getError(payer.SubmitTransfer(t.Context(), transfer, client.Options{})))
	}
	for _, approval := range must(node.Client.ListApprovals(t.Context())) {
		if approval.Operation.Memo == transfer.Memo {
			must(node.Client.DecideApproval(t.Context(), approval.ID, client.ApprovalApproved))
		} else {
			firstID = approval.ID
		}
	}
	return payer, transfer, firstID
}

func TestDeclineFailsIfItsIDIsPaidWithAnotherMemo(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	payer, transfer, firstID := requestTwoApprovals(t, ledger.Nodes[0])
	must(payer.SubmitTransfer(t.Context(), transfer, untilTerminal))
	err := declinePayment(t, ledger.Nodes[0], firstID)
	assertCode(t, client.CodeApprovalUsed, err)
	require.ErrorContains(t, err, "with other content")
}

func TestDeclineFailsWhileItsIDCanPayUnderAnotherApproval(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewVersion3Fixture(4, 4, 4))
	payer, transfer, firstID := requestTwoApprovals(t, ledger.Nodes[0])
	assertCode(t, client.CodeUnavailable, declineWhileConnected(t, ledger, firstID))
	must(payer.SubmitTransfer(t.Context(), transfer, client.Options{}))
	assertCode(t, client.CodeApprovalUsed, declineWhileConnected(t, ledger, firstID))
}

func TestCancelledPaymentAwaitsNoApproval(t *testing.T) {
	t.Parallel()
	ledger, transfer, ctx := apitest.NewLedger(t, 1), newTransfer("5"), t.Context()
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	payer := connectWithLimit(t, node, client.TokenLimit{ApprovalThreshold: "1"})
	assertCode(t, client.CodeApprovalRequired, getError(payer.SubmitTransfer(ctx, transfer, client.Options{})))
	require.Len(t, must(node.Client.ListApprovals(ctx)), 1)
	must(payer.CancelOperation(ctx, client.CancellationRequest{ID: transfer.ID}, untilTerminal))
	require.Empty(t, must(node.Client.ListApprovals(ctx)))
}
