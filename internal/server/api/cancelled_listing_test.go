package api_test

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestPageOfAListingContinuesPastCancelledIDs(t *testing.T) {
	t.Parallel()
	ledger, paid := apitest.NewLedger(t, 1), newRowRequest("1")
	node := ledger.Nodes[0]
	must(node.Client.SubmitTransfer(t.Context(), paid, client.Options{}))
	ledger.CommitDelayedBatches(ledger.DelayBatches(1))
	for range 3 {
		id := uuid.MustParse(must(node.Client.SubmitTransfer(t.Context(), newRowRequest("1"), client.Options{})).ID)
		ledger.DelayBatches(1)
		must(node.Client.CancelOperation(t.Context(), client.CancellationRequest{ID: id.String()}, client.Options{}))
		ledger.CommitDelayedBatches(ledger.DelayBatches(1))
	}
	rows := must(node.Client.ListTransfers(t.Context(), client.TransferQuery{PageQuery: client.PageQuery{Limit: 1}})).Transfers
	require.Len(t, rows, 1)
	require.Equal(t, paid.ID, rows[0].ID)
}
