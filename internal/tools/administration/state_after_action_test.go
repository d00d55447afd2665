package administration_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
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
