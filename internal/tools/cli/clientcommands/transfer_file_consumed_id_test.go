package clientcommands_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The proxy refuses retry_of as a node does for a rejection of protocol version 1.
func TestStatedIDWhoseRetryOfIsRefusedStaysRejected(t *testing.T) {
	ledger := startLedger(t, 1)
	ledger.StartFinalizing()
	send := newFileCommand(t, "id,"+payrollHeader+transferID+",usd,member-001,usd,9000000,USD,\n")
	rejection := runFile(t, send)[0]
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(readBody(request), "retry_of") {
			fmt.Fprint(writer, `{"results": [{"error": {"status": 422, "code": "invalid_field", "field": "retry_of", "reason": "CH16"}}]}`)
			return
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	results := runFile(t, send+" --retry-rejected")
	require.Equal(t, "rejected/AM04", formatStatuses(results))
	require.Equal(t, rejection.Position, results[0].Position)
	require.True(t, results[0].IsRepeat)
	require.Contains(t, results[0].ReasonDetail, "needs a new one")
}
