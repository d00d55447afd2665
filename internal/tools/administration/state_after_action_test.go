package administration_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

func TestStateAfterAnActionIsRequestedUntilTheResponseIsNotRetryable(t *testing.T) {
	const refusalCount = 2
	var requestCount atomic.Uint64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) <= refusalCount {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write([]byte(`{}`))
	}))
	defer server.Close()
	node, err := client.New(client.Config{Node: client.Endpoint{URL: server.URL, Token: "token"}, MaxAttemptCount: 1})
	require.NoError(t, err)
	_, err = administration.FetchStateAfterAction(t.Context(), node, 0)
	require.ErrorContains(t, err, "invalid governance state", "the response after the refusals is decoded")
	require.EqualValues(t, refusalCount+1, requestCount.Load())
}

func TestActionIsRepeatedWhileItsNodeRestarts(t *testing.T) {
	var requestCount atomic.Uint64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) <= 2 {
			panic(http.ErrAbortHandler)
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write([]byte(`{"results": [{"status": "final", "position": 7}]}`))
	}))
	defer server.Close()
	node, err := client.New(client.Config{Node: client.Endpoint{URL: server.URL, Token: "token"}, MaxAttemptCount: 1})
	require.NoError(t, err)
	batch, err := protocol.SignBatch(protocol.Hash{}, protocoltest.GetSigner(0, "administration"), protocol.Reference{},
		[]protocol.Operation{protocoltest.NewTransfer(1, 0, 1, 1, 1)})
	require.NoError(t, err)
	operation, err := administration.SubmitAction(t.Context(), node, client.SignedBatch{Encoded: batch.Encoded})
	require.NoError(t, err)
	require.EqualValues(t, 7, *operation.Position)
}
