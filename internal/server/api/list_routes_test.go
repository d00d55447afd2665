package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// Only the shared decoder, which also charges each item to the memory budget, refuses such an item by its size.
func TestEveryListRouteRefusesAnOversizedItem(t *testing.T) {
	t.Parallel()
	node := apitest.NewLedger(t, 1).Nodes[0]
	item := `{"payment":{"charges":[{}` + strings.Repeat(",{}", 30_000) + `]}}`
	for _, path := range []string{
		"transfers/bulk", "transfers/concurrent", "transfers/equal", "acceptances/bulk", "acceptances/concurrent", "refusals/bulk", "refusals/concurrent",
	} {
		arrayName, _, _ := strings.Cut(path, "/")
		response := sendRequest(node, http.MethodPost, "/v1/"+path, `{"`+arrayName+`":[`+item+`]}`)
		require.Contains(t, string(response.body), client.CodeRequestTooLarge, path)
	}
}
