package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

// A node of release 0.2.0 responds like this to a cursor beyond its ledger.
func TestStatementPageMustContinueThePreviousOne(t *testing.T) {
	entries := []client.StatementEntry{{}}
	for name, second := range map[string]client.Statement{"other balance": {OpeningBalance: "9.00", Entries: entries}, "no entry": {OpeningBalance: "7.00"}} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			page := second
			if request.URL.Query().Get("cursor") == "" {
				page = client.Statement{ClosingBalance: "7.00", Entries: entries, NextCursor: "5"}
			}
			_ = json.MarshalWrite(writer, page)
		}))
		t.Cleanup(server.Close)
		var errs []error
		for _, err := range must(client.New(client.Config{Node: client.Endpoint{URL: server.URL}})).IterateStatement(t.Context(), client.StatementQuery{Member: "member-000", Account: "usd"}) {
			errs = append(errs, err)
		}
		require.Len(t, errs, 2, name)
		require.NoError(t, errs[0], name)
		require.ErrorContains(t, errs[1], "does not continue", name)
	}
}
