package clientcommands_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusalAfterAStoredAttemptLeavesTheOutcomeUnknown(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	const transfer = "transfer --from usd --to member-001/usd --amount 1 --currency USD"
	for _, code := range []string{"limit_exceeded", "approval_required"} {
		refuse := func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusForbidden)
			fmt.Fprintf(writer, `{"type":"urn:lindqvist:problem:%[1]s","status":403,"code":%[1]q}`, code)
		}
		for _, isResponseLost := range []bool{false, true} {
			var requestCount atomic.Int64
			startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
				switch {
				case requestCount.Add(1) > 1:
					refuse(writer, request)
				case isResponseLost:
					ledger.Nodes[0].Handler.ServeHTTP(httptest.NewRecorder(), request)
					panic(http.ErrAbortHandler)
				default:
					ledger.Nodes[0].Handler.ServeHTTP(writer, request)
				}
			})
			output, err := runCommand(t, transfer)
			require.ErrorContains(t, err, "the outcome is not known yet")
			if !isResponseLost {
				require.Contains(t, output, "pending")
			}
		}
		startProxy(t, refuse)
		_, err := runCommand(t, transfer)
		require.ErrorContains(t, err, code)
		require.NotContains(t, err.Error(), "not known")
		expectError(t, transfer+" --id "+transferID, "--id "+transferID)
	}
}

func TestRefusedDecisionsAreUnknownAfterALostResponse(t *testing.T) {
	startLedger(t, 1)
	var requestCount atomic.Int64
	startProxy(t, func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		fmt.Fprintf(writer, `{"results":[%[1]s,%[1]s]}`, `{"error":{"status":403,"code":"key_not_authorized"}}`)
	})
	output, err := runCommand(t, "transfer accept member-001/"+transferID+" member-002/"+transferID)
	require.ErrorContains(t, err, "not every outcome is known")
	require.NotContains(t, output, "not sent")
}
