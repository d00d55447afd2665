package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

// A bank refunds its customer on a rejection, so a look-up must not report one while a later attempt can pay.
func TestLookUpReportsAPendingRetryInsteadOfItsRejection(t *testing.T) {
	r, ctx := newPlainRemittances(t), t.Context()
	requirePending := func(actual client.Operation, err error) {
		t.Helper()
		if err != nil || actual.Status != client.StatusPending {
			t.Fatalf("expected status pending, actual %q with error %v", actual.Status, err)
		}
	}
	transfer := newRemittance()
	transfer.Amount = "1000001"
	requirePending(r.debtor.SubmitTransfer(ctx, transfer, client.Options{}))
	r.ExecuteBlock(1)
	r.Commit()
	transfer.RetryOf = r.expectState(client.StatusRejected, "AM04")(r.debtor.GetTransfer(ctx, remitter, transfer.ID, untilTerminal)).Position
	requirePending(r.debtor.SubmitTransfer(ctx, transfer, client.Options{}))
	otherClient := must(client.New(client.Config{Node: r.Nodes[0].Endpoint})) // It has not seen the retry.
	requirePending(otherClient.GetTransfer(ctx, remitter, transfer.ID, client.Options{}))
}

func TestLookUpWithRetryOfReportsNoEarlierAttemptAtAnotherNode(t *testing.T) {
	r, ctx, transfer := newPlainRemittances(t), t.Context(), newRemittance()
	transfer.Amount = "1000001"
	must(r.debtor.SubmitTransfer(ctx, transfer, client.Options{}))
	r.ExecuteBlock(1)
	r.Commit()
	transfer.Amount, transfer.RetryOf = "1", r.expectState(client.StatusRejected, "AM04")(r.debtor.GetTransfer(ctx, remitter, transfer.ID, untilTerminal)).Position
	options := client.Options{RetryOf: must(r.debtor.SubmitTransfer(ctx, transfer, client.Options{})).RetryOf}
	require.True(t, client.IsAbsent(getError(r.creditor.GetTransfer(ctx, remitter, transfer.ID, options))))
	require.True(t, client.IsAbsent(getError(r.creditor.GetReceipt(ctx, remitter, transfer.ID, options))))

	path := fmt.Sprintf("/v1/transfers/%s/%s?retry_of=%d&wait=final", remitter, transfer.ID, *options.RetryOf)
	require.Equal(t, http.StatusNotFound, sendRequest(r.Nodes[1], "GET", path+"&timeout=10ms", "").status)
	time.AfterFunc(50*time.Millisecond, r.StartFinalizing)
	require.Equal(t, http.StatusOK, sendRequest(r.Nodes[1], "GET", path, "").status)
	r.expectState(client.StatusFinal, "")(r.creditor.GetTransfer(ctx, remitter, transfer.ID, options))
}
