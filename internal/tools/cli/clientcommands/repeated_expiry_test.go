package clientcommands

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestEventsCommandOmitsOnlyExpiriesThatItHasPrinted(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sendExpiry := func(cursor, id string, expiryYear int, amount string) {
			fmt.Fprintf(writer, "id: %s\ndata: {\"event\":\"expiry\",\"cursor\":%[1]q,\"id\":%q,\"expires_at\":\"%d-01-01T00:00:00Z\",\"amount\":%q}\n\n", cursor, id, expiryYear, amount)
		}
		if request.URL.Query().Get("cursor") == "" {
			sendExpiry("1-1", "a", 2020, "1")
			return
		}
		sendExpiry("1-11", "b", 2020, "1")
		sendExpiry("1-12", "a", 2020, "1")
		sendExpiry("1-13", "a", 2021, "1")
		sendExpiry("1-14", "a", 2020, "2")
		fmt.Fprint(writer, "id: 2-14\ndata: {\"event\":\"debit\",\"cursor\":\"2-14\"}\n\n")
	}))
	defer server.Close()
	apiClient, err := client.New(client.Config{Node: client.Endpoint{URL: server.URL, Token: "token"}})
	require.NoError(t, err)
	command := &cobra.Command{}
	command.SetContext(t.Context())
	command.SetErr(io.Discard)
	var cursors []string
	for event, err := range followEvents(command, apiClient, client.EventQuery{}) {
		require.NoError(t, err)
		if event.Event != client.EventExpiry {
			break
		}
		cursors = append(cursors, event.Cursor)
	}
	require.Equal(t, []string{"1-1", "1-11", "1-13", "1-14"}, cursors)
}
