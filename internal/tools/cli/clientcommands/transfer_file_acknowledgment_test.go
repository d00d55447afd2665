package clientcommands_test

import (
	"cmp"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestPendingRetryCountsAsStoredOnlyOnceTheNodeAcknowledgesIt(t *testing.T) {
	ledger := startLedger(t, 1)
	formatCommand := func(amount string) string {
		return newFileCommand(t, "id,"+payrollHeader+transferID+",usd,member-001,usd,"+amount+",USD,\n") + " --no-wait --retry-rejected"
	}
	expectOutput(t, formatCommand("2000000"), "pending")
	ledger.FinalizeUntil("the transfer is rejected", func() bool {
		transfer, _ := ledger.Nodes[0].Client.GetTransfer(t.Context(), "member-000", transferID, client.Options{})
		return transfer.Status == client.StatusRejected
	})
	expectOutput(t, formatCommand("1"), "pending")
	expectOutput(t, formatCommand("1"), "(already sent)")

	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && strings.HasPrefix(request.URL.Path, "/v1/transfers") {
			http.Error(writer, "another node of this member is unreachable", http.StatusServiceUnavailable)
			return
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	output, err := runCommand(t, formatCommand("1"))
	require.ErrorContains(t, err, "is not known yet")
	require.Contains(t, output, "unknown")
}

func TestRefusedRowIsNotReportedAsUnpayable(t *testing.T) {
	ledger := startLedger(t, 1)
	token, err := ledger.Nodes[0].Client.CreateToken(t.Context(), client.TokenRequest{
		Name: "payroll", Scopes: []client.Scope{client.ScopeRead, client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "1"}},
	})
	require.NoError(t, err)
	send := newFileCommand(t, "id,"+payrollHeader+transferID+",usd,member-001,usd,2,USD,\n")
	expectError(t, send+" --token-file "+writeFile(t, "token", []byte(token.Secret)), "an earlier run at another node may still pay")
}

func TestTimeoutEndsThePlanAtANodeThatDoesNotRespond(t *testing.T) {
	testtier.RequireFull(t)
	startLedger(t, 1)
	startProxy(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	expectError(t, newFileCommand(t, formatRows("1"))+" --timeout 1s", "the node has not responded")
}

func TestRetryOfAFileWaitsForItsAcknowledgmentOnlyAfterItsLastRequest(t *testing.T) {
	ledger := startLedger(t, 1)
	ledger.StartFinalizing()
	expectError(t, newFileCommand(t, formatRows("2000000", "2000001")), "were not paid")
	var mutex sync.Mutex
	var deferrals string
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(client.ReplacesRejectedHeader) == "true" {
			mutex.Lock()
			deferrals += cmp.Or(request.Header.Get("Lindqvist-Defer-Acknowledgment"), "false") + " "
			mutex.Unlock()
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	require.Equal(t, "final final", formatStatuses(runFile(t, newFileCommand(t, formatRows("1", "2"))+" --retry-rejected")))
	mutex.Lock()
	defer mutex.Unlock()
	require.Regexp(t, "^(true )+(false )+$", deferrals)
}
