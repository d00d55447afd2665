package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestContractCoversEmptyAndLargeBodies(t *testing.T) {
	t.Parallel()
	const pattern, jsonType = "GET /v1/ledger", "application/json"
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	must(ledger.Nodes[0].Client.SubmitTransfers(t.Context(), newTransfers(300, strings.Repeat("m", 2000)), wait))
	page := sendRequest(ledger.Nodes[0], http.MethodGet, "/v1/ledger", "").body
	require.Greater(t, len(page), 512<<10) // It takes several writes.
	require.NoError(t, apitest.CheckResponse(pattern, http.StatusOK, jsonType, page))
	for _, defective := range [][]byte{nil, page[:len(page)-2]} {
		require.Error(t, apitest.CheckResponse(pattern, http.StatusOK, jsonType, defective))
	}
}
