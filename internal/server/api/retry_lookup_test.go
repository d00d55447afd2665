package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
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

// A 404 states that the checkpoint has no outcome, so its client would wait for one forever.
func TestLookUpOfAPrunedExpiryIsNotAnAbsence(t *testing.T) {
	ledger, transfer := apitest.NewLedger(t, 3), newRemittance()
	transfer.ExpiresAt = time.Now().Add(time.Minute)
	must(ledger.Nodes[0].Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	ledger.AdvanceTime(2 * time.Minute)
	for range 2 { // The attempt, and its marker.
		ledger.ExecuteBlock(1)
		ledger.Commit()
	}
	observer := ledger.Nodes[2]
	ledger.PruneHistory(observer)
	for _, retryOf := range []*uint64{nil, new(uint64(0))} {
		var actual *client.Problem
		require.ErrorAs(t, getError(observer.Client.GetTransfer(t.Context(), remitter, transfer.ID, client.Options{RetryOf: retryOf})), &actual)
		require.Equal(t, client.CodeHistoryPruned, actual.Code)
		require.True(t, actual.IsRetryable)
		require.Nil(t, actual.Position, "a position states that the ID is consumed")
	}
}
