package api_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestProtobufBodyWithoutALengthSubmitsNothing(t *testing.T) {
	t.Parallel()
	node := apitest.NewLedger(t, 1).Nodes[0]
	transfer := client.TransferRequest{ID: client.NewID(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD"}
	body, err := protobuf.AppendItem(nil, &transfer)
	require.NoError(t, err)
	for _, path := range []string{
		"transfers/bulk", "transfers/concurrent", "transfers/equal", "acceptances/bulk", "acceptances/concurrent", "refusals/bulk", "refusals/concurrent",
	} {
		request, response := httptest.NewRequest(http.MethodPost, "/v1/"+path, io.MultiReader(bytes.NewReader(body))), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+node.Token)
		request.Header.Set("Content-Type", protobuf.MediaType)
		node.Handler.ServeHTTP(response, request)
		require.Equal(t, http.StatusLengthRequired, response.Code, "%s: %s", path, response.Body)
	}
	_, err = node.Client.GetTransfer(t.Context(), "member-000", transfer.ID, client.Options{})
	require.True(t, client.HasCode(err, client.CodeNotFound), err)
}

func TestClientSendsJSONThroughAProxyThatDropsTheLength(t *testing.T) {
	t.Parallel()
	node := apitest.NewLedger(t, 1).Nodes[0]
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.ContentLength = -1
		node.Handler.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	proxied, err := client.New(client.Config{Node: client.Endpoint{URL: proxy.URL, Token: node.Token}})
	require.NoError(t, err)
	for range 2 { // The first response shows that the node knows protobuf.
		transfer := client.TransferRequest{ID: client.NewID(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD"}
		results, err := proxied.SubmitTransfers(t.Context(), []client.TransferRequest{transfer}, client.Options{})
		require.NoError(t, err)
		require.Equal(t, client.StatusPending, results[0].Status)
	}
}
