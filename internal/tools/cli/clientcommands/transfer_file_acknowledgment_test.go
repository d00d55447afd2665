package clientcommands_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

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
