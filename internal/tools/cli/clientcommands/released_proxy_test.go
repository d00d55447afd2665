package clientcommands_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasedCommandBehindAProxyPaysNoFileAgain(t *testing.T) {
	// Each filter reports whether the proxy forwards the request.
	for name, filterRequest := range map[string]func(*http.Request) bool{
		"rewritten headers": func(request *http.Request) bool {
			request.Header.Set("User-Agent", "gateway/1")
			request.Header.Set("Accept-Encoding", "identity")
			return true
		},
		"body limit": func(request *http.Request) bool { return strings.Count(readBody(request), `"amount"`) <= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			runOnReleases(t, allReleases, func(t *testing.T, _ string, released releasedCommand) {
				ledger := startLedger(t, 1)
				ledger.StartFinalizing()
				// The balance does not cover a second run, so release 0.3.0 waits for each part of a split request.
				const content = payrollHeader + "usd,member-001,usd,10,USD,Ada\nusd,member-001,usd,600000,USD,Bo\n"
				expectOutput(t, newFileCommand(t, content), "final")
				startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
					if filterRequest(request) {
						ledger.Nodes[0].Handler.ServeHTTP(writer, request)
					} else {
						writer.WriteHeader(http.StatusRequestEntityTooLarge)
					}
				})
				output, err := released.runLine(t, strings.Replace(newFileCommand(t, addIDs(content)), "January", "Payroll", 1))
				expectOutput(t, "account usd", "Balance: 399990.00 USD")
				require.Error(t, err, output)
			})
		})
	}
}
