package api_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestClientReportsNoRejectionThatARetryMayHaveFollowed(t *testing.T) {
	r, ctx, transfer := newPlainRemittances(t), t.Context(), newRemittance()
	// As after a failover, look-ups reach another node than the submission did.
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		node := r.Nodes[0]
		if request.Method == http.MethodGet {
			node = r.Nodes[1]
		}
		request.Header.Set("Authorization", "Bearer "+node.Token)
		node.Handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(balancer.Close)
	payer := must(client.New(client.Config{Node: client.Endpoint{URL: balancer.URL, Token: "token"}}))
	lookUpStatus := func(node *client.Client, options client.Options) client.Status {
		return must(node.GetTransfer(ctx, remitter, transfer.ID, options)).Status
	}
	transfer.Amount = "1000001"
	must(payer.SubmitTransfer(ctx, transfer, client.Options{}))
	r.ExecuteBlock(1)
	r.Commit()
	transfer.Amount, transfer.RetryOf = "1", r.expectState(client.StatusRejected, "AM04")(payer.GetTransfer(ctx, remitter, transfer.ID, untilTerminal)).Position
	must(payer.SubmitTransfer(ctx, transfer, client.Options{}))
	assertEqual(t, "status at a node without the retry", client.StatusPending, lookUpStatus(payer, client.Options{}))
	assertEqual(t, "status from another member's node", client.StatusPending, lookUpStatus(r.newFailoverClient(), client.Options{}))
	r.Nodes[1].SetState(client.NodeSyncing)
	assertEqual(t, "HTTP status at a syncing node", http.StatusServiceUnavailable, sendRequest(r.Nodes[1], "GET", "/v1/transfers/"+remitter+"/"+transfer.ID, "").status)
	r.Nodes[1].SetState(client.NodeReady)
	r.StartFinalizing()
	assertEqual(t, "status after the wait", client.StatusFinal, lookUpStatus(payer, untilTerminal))
}
