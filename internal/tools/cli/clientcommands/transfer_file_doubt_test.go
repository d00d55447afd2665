package clientcommands_test

import (
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestHeldFileIsCheckedAgainAfterALostConnection(t *testing.T) {
	t.Parallel()
	for amounts, expected := range map[string]struct{ statuses, balance string }{
		"10 1 11": {"final final final", "999972.00"}, "10 1 2": {"unknown unknown unknown", "999994.00"},
	} {
		t.Run(amounts, func(t *testing.T) {
			t.Parallel()
			ledger := startLedger(t, 1)
			firstFile := runFile(t, newExportCommand(t, "1 2 3")+" --no-wait")
			var requestCount atomic.Int64
			startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/v1/transfers/bulk" && requestCount.Add(1) == 2 { // The first one was held.
					ledger.StartFinalizingWithHeartbeat()
					ledger.WaitUntilStatus(ledger.Nodes[0], firstFile[2].ID, client.StatusFinal)
					panic(http.ErrAbortHandler)
				}
				ledger.Nodes[0].Handler.ServeHTTP(writer, request)
			})
			require.Equal(t, expected.statuses, formatStatuses(runFile(t, newExportCommand(t, amounts))))
			expectOutput(t, "account usd", "Balance: "+expected.balance)
		})
	}
}

func TestNoRowOvertakesAnUnapprovedOneAfterALostConnection(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	output := expectOutput(t, "token create payroll --scopes submit,read --approval-threshold USD=500000")
	send := newExportCommand(t, "600000 450000") + " --token-file " + writeFile(t, "payroll", regexp.MustCompile(`Token: +(\S+)`).FindSubmatch([]byte(output))[1])
	var isInterrupted atomic.Bool
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		switch isBulk := request.URL.Path == "/v1/transfers/bulk"; {
		case isBulk && strings.Count(readBody(request), `"id"`) > 1:
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
		case isBulk && !isInterrupted.Swap(true):
			panic(http.ErrAbortHandler)
		default:
			ledger.Nodes[0].Handler.ServeHTTP(writer, request)
		}
	})
	require.Equal(t, "unknown unknown", formatStatuses(runFile(t, send)))
	expectOutput(t, "token approve "+regexp.MustCompile(`[0-9a-f]{64}`).FindString(expectOutput(t, "token approvals")))
	require.Equal(t, "final rejected/AM04", formatStatuses(runFile(t, send)))
}
