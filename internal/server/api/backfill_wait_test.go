package api_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestEventStreamWaitsForTheBackfillOfItsCursor(t *testing.T) {
	t.Parallel()
	ledger, transfer := apitest.NewLedger(t, 2), newTransfer("5")
	creditor := ledger.Nodes[1]
	ledger.StopNode(creditor)
	must(ledger.Nodes[0].Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	ledger.ExecuteBlock(1)
	ledger.Commit()
	ledger.StartFromSnapshot(creditor)
	fillGaps := sync.OnceFunc(func() { ledger.FillGaps(creditor) })
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		creditor.Handler.ServeHTTP(writer, request)
		fillGaps() // After the first response, which is the 410.
	}))
	defer proxy.Close()
	for event, err := range must(client.New(client.Config{Node: client.Endpoint{URL: proxy.URL, Token: creditor.Token}})).StreamEvents(t.Context(), client.EventQuery{Cursor: "0"}) {
		require.NoError(t, err)
		require.Equal(t, transfer.ID, event.ID)
		break
	}
}

func TestSyncingNodeCreatesNoToken(t *testing.T) {
	node, request := apitest.NewLedger(t, 1).Nodes[0], `{"name":"payroll","scopes":["read"]}`
	node.SetState(client.NodeSyncing)
	require.Equal(t, http.StatusServiceUnavailable, sendRequest(node, "POST", "/v1/tokens", request).status)
	node.SetState(client.NodeStalled)
	require.Equal(t, http.StatusOK, sendRequest(node, "POST", "/v1/tokens", request).status)
}
