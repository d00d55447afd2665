package knownissues

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// In isLookupOfGoProgramRefused, the program disables compression.
func isLookupOfGoProgramRefused(t *testing.T) bool {
	testLedger, transfer := apitest.NewLedger(t, 1), newTransfer()
	node := testLedger.Nodes[0]
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/transfers/member-000/"+transfer.ID, nil)
	transfer.Amount, transfer.DuplicateCheck = "2000000", &client.DuplicateCheck{Origin: "invoice-17"}
	for range 2 {
		requireValue(node.Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
		transfer.ID = finalizeTransfer(t, testLedger, transfer.ID).RetryID
	}
	request.Header = http.Header{"Authorization": {"Bearer " + node.Token}, "User-Agent": {"Go-http-client/1.1"}}
	response := httptest.NewRecorder()
	if node.Handler.ServeHTTP(response, request); response.Code == http.StatusOK {
		return false
	}
	require.Contains(t, response.Body.String(), client.ExplicitChecksHeader)
	return true
}
