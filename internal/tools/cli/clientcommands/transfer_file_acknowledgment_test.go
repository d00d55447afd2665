package clientcommands_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestRetryIsAcknowledgedOnlyByAFinalEntry(t *testing.T) {
	ledger := startLedger(t, 1)
	formatCommand := func(amount string) string {
		return newFileCommand(t, "id,"+payrollHeader+transferID+",usd,member-001,usd,"+amount+",USD,\n") + " --no-wait --retry-rejected"
	}
	expectOutput(t, formatCommand("2000000"), "pending")
	ledger.FinalizeUntil("the transfer is rejected", func() bool {
		transfer, _ := ledger.Nodes[0].Client.GetTransfer(t.Context(), "member-000", transferID, client.Options{})
		return transfer.Status == client.StatusRejected
	})
	for range 2 {
		require.Equal(t, "unknown", formatStatuses(runFile(t, formatCommand("1")+" --timeout 500ms")))
	}
	ledger.StartFinalizingWithHeartbeat()
	expectOutput(t, formatCommand("1"), "final")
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
