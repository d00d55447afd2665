package clientcommands_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIDWhoseEntryIsInAGapIsNotReportedAsRefused(t *testing.T) {
	const problem = `{"type":"urn:lindqvist:problem:history_pruned", "status": 410, "code": "history_pruned", "retryable": false, "position": 7}`
	ledger := startLedger(t, 1)
	ledger.StartFinalizing()
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		switch request.Method + " " + request.URL.Path {
		case "POST /v1/transfers":
			writer.WriteHeader(http.StatusGone)
			fmt.Fprint(writer, problem)
		case "POST /v1/transfers/bulk":
			fmt.Fprintf(writer, `{"results": [{"error": %s}]}`, problem)
		default:
			ledger.Nodes[0].Handler.ServeHTTP(writer, request)
		}
	})
	expectError(t, "transfer --from usd --to member-001/usd --currency USD --amount 1 --id "+transferID, "is not known yet")
	output, err := runCommand(t, newFileCommand(t, addIDs(formatRows("1"))))
	require.Contains(t, output, "unknown")
	require.ErrorContains(t, err, "not known")
}
