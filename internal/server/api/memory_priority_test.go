package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

func TestOneTokenLeavesMemoryForStatementsAndLargeRootRequests(t *testing.T) {
	store, b := openTokenStore(t), newBudget(nil, httpserver.MaxConnectionCount)
	root := store.FindToken("token")
	createToken := func(name string) *tokenstore.Token {
		created, err := store.CreateToken(root, client.TokenRequest{Name: name, Scopes: []client.Scope{client.ScopeSubmit}}, nil, 0)
		require.NoError(t, err)
		return store.FindToken(created.Secret)
	}
	gateway := createToken("gateway")
	for err := error(nil); err == nil; {
		err = (&memoryReservation{budget: b, token: gateway}).growRequestToSize(maxOperationBodyBytes)
	}
	statement := &memoryReservation{budget: b, token: createToken("reader")}
	require.NoError(t, statement.growToSize(historyMemoryLimitBytes, historyMemoryLimitBytes))
	statement.setSize(0)
	require.NoError(t, (&memoryReservation{budget: b, token: root}).growRequestToSize(largeBodyMemoryLimitBytes))
}
