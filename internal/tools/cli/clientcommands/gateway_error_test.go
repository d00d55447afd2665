package clientcommands_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandsRetryAfterAGatewayErrorWithACode(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	startFailingProxy := func(handler http.HandlerFunc) {
		var requestCount atomic.Int64
		startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) > 1 {
				handler(writer, request)
				return
			}
			writer.Header().Set("Content-Type", "application/json")
			writer.WriteHeader(http.StatusGatewayTimeout)
			fmt.Fprint(writer, `{"code":"gateway_timeout"}`)
		})
	}
	const transfer = "transfer --no-wait --from usd --to member-001/usd --amount 1 --currency USD"
	startFailingProxy(ledger.Nodes[0].Handler.ServeHTTP)
	_, err := runCommand(t, transfer)
	require.NoError(t, err)

	startFailingProxy(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) })
	expectError(t, transfer, "the outcome is not known yet")

	startFailingProxy(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "id: 8\ndata: {\"event\":\"credit\",\"id\":\"after-the-outage\"}\n\n")
	})
	output, err := runCommand(t, "events --json --cursor 7 --count 1")
	require.NoError(t, err)
	require.Contains(t, output, "after-the-outage")
}
