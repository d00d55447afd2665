package api_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// newPlainRemittances has no account policy, and does not finalize yet.
func newPlainRemittances(t *testing.T) remittances {
	ledger := apitest.NewLedger(t, 3)
	return remittances{ledger, t, ledger.Nodes[0].Client, ledger.Nodes[1].Client, ledger.Nodes[2].Client}
}

// newFailoverClient returns a client whose own node is unavailable.
func (r remittances) newFailoverClient() *client.Client {
	unavailable := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
	r.t.Cleanup(unavailable.Close)
	return must(client.New(client.Config{
		Node: client.Endpoint{URL: unavailable.URL, Token: "token"}, FailoverNodes: []client.Endpoint{r.Nodes[2].Endpoint}, Genesis: must(r.other.GetGenesis(r.t.Context())),
	}))
}

func TestRejectionForLackOfFundsAdmitsOneNamedAttempt(t *testing.T) {
	r, ctx := newPlainRemittances(t), t.Context()
	r.StartFinalizing()
	original := newRemittance()
	original.Amount = "1000001"
	submitRetry := func(position *uint64) (client.Operation, error) {
		retry := original
		retry.RetryOf = position
		return r.debtor.SubmitTransfer(ctx, retry, untilTerminal)
	}
	expectRejection, expectPayment := r.expectState(client.StatusRejected, "AM04"), r.expectState(client.StatusFinal, "")
	first := expectRejection(submitRetry(nil))
	second := expectRejection(submitRetry(first.Position))
	funding := newRemittance()
	funding.Creditor = remitter
	funded := expectPayment(r.creditor.SubmitTransfer(ctx, funding, untilTerminal))
	for _, position := range []*uint64{nil, first.Position} {
		if actual := expectRejection(submitRetry(position)); *actual.Position != *second.Position || *actual.RetryOf != *first.Position {
			t.Errorf("a repeat has the state %+v, expected %+v", actual, second)
		}
	}
	r.expectProblem(client.CodeInvalidField, "retry_of")(submitRetry(funded.Position))
	for _, position := range []*uint64{second.Position, second.Position, first.Position, nil} {
		expectPayment(submitRetry(position))
	}
	// The events also wait until the other node has committed the payment.
	r.assertEvents(r.newFailoverClient(), client.EventQuery{Member: remitter},
		"rejection transfer rejected []", "rejection transfer rejected []", "credit transfer final []", "debit transfer final []")
	r.assertBalance(remitter, "99.00", "0.00")

	for position, expected := range map[*uint64]string{nil: "final", first.Position: "rejected", second.Position: "rejected"} {
		actual := must(receipt.Verify(must(r.other.GetGenesis(ctx)), must(r.other.GetReceipt(ctx, remitter, original.ID, client.Options{Position: position}))))
		if actual.Status != expected || (position != nil && actual.Position != *position) {
			t.Errorf("receipt %+v, expected the status %s", actual, expected)
		}
	}
	_, err := r.other.GetReceipt(ctx, remitter, original.ID, client.Options{Position: funded.Position})
	r.expectProblem(client.CodeInvalidField, "position")(client.Operation{}, err)
	r.assertAuditPasses()

	original = newRemittance()
	original.CreditAccount = "absent"
	r.expectProblem(client.CodeInvalidField, "retry_of")(submitRetry(r.expectState(client.StatusRejected, "AC03")(submitRetry(nil)).Position))
}

func TestEveryNodeDescribesAnExpiryFromItsMarker(t *testing.T) {
	r, ctx, transfer := newPlainRemittances(t), t.Context(), newRemittance()
	pending := must(r.debtor.SubmitTransfer(ctx, transfer, client.Options{}))
	r.AdvanceTime(10 * time.Minute)
	r.ExecuteBlock(1)
	r.Commit()
	r.StartFinalizing()
	expired := r.expectState(client.StatusExpired, "AB03")(r.other.GetTransfer(ctx, remitter, transfer.ID, untilTerminal))
	if expired.Amount != pending.Amount || !expired.ExpiresAt.Equal(pending.ExpiresAt) || expired.Memo != "" {
		t.Errorf("another member's node has %+v, expected %+v without its memo", expired, pending)
	}
	r.expectState(client.StatusExpired, "AB03")(r.debtor.SubmitTransfer(ctx, transfer, untilTerminal))
	transfer.RetryOf = expired.MarkerPosition
	r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(ctx, transfer, untilTerminal))
	r.assertEvents(r.debtor, client.EventQuery{}, "expiry transfer expired [for customer 17]", "debit transfer final [for customer 17]")
	r.assertEvents(r.newFailoverClient(), client.EventQuery{Member: remitter}, "expiry transfer expired []", "debit transfer final []")
	r.assertAuditPasses()
}
