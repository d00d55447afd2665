package api_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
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

func TestEveryNodeDescribesAnExpiryFromItsMarker(t *testing.T) {
	t.Parallel()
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
	transfer.ID = expired.RetryID
	r.expectState(client.StatusFinal, "")(r.debtor.SubmitTransfer(ctx, transfer, untilTerminal))
	r.assertEvents(r.debtor, client.EventQuery{}, "expiry transfer expired [for customer 17]", "debit transfer final [for customer 17]")
	r.assertEvents(r.newFailoverClient(), client.EventQuery{Member: remitter}, "expiry transfer expired []", "debit transfer final []")
	r.assertAuditPasses()
}
