package api_test

import (
	"testing"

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
