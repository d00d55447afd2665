package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestConnectionErrorOmitsTheQuery(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	id := uuid.NewString()
	_, err := must(client.New(client.Config{Node: client.Endpoint{URL: server.URL, Token: "token"}, MaxAttemptCount: 1})).LookUpKnownIDs(t.Context(), []string{id})
	require.ErrorContains(t, err, server.URL+"/v1/transfers/known")
	require.NotContains(t, err.Error(), id)
}
