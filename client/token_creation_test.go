package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestCreateTokenReportsATokenWhoseResponseWasLost(t *testing.T) {
	t.Parallel()
	node, request := apitest.NewLedger(t, 1).Nodes[0], client.TokenRequest{Name: "payroll", Scopes: []client.Scope{client.ScopeRead}}
	dropResponse := func(writer http.ResponseWriter, request *http.Request) {
		node.Handler.ServeHTTP(httptest.NewRecorder(), request)
		abortRequest(writer, request)
	}
	lossy := must(client.New(client.Config{Node: startServer(t, node, respondInTurn(dropResponse, node.Handler.ServeHTTP))}))
	_, err := lossy.CreateToken(t.Context(), request)
	require.ErrorContains(t, err, "may have created")
	require.True(t, client.HasCode(err, client.CodeNameConflict) && requireProblem(t, err).IsInDoubt, "error %v", err)

	_, err = lossy.CreateToken(t.Context(), request)
	require.False(t, requireProblem(t, err).IsInDoubt)
	require.NotContains(t, err.Error(), "may have created")
}
