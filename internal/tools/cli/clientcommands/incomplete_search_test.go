package clientcommands_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindReportsAMissingMemoKey(t *testing.T) {
	startLedger(t, 1)
	serveTransfers := func(transfers string) {
		startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Get("cursor") != "" {
				fmt.Fprint(writer, `{"transfers":[],"lacks_memo_key":true}`)
			} else {
				fmt.Fprintf(writer, `{"transfers":[%s],"next_cursor":"1"}`, transfers)
			}
		})
	}
	serveTransfers("")
	_, err := runCommand(t, "transfer find INVOICE-42")
	require.ErrorContains(t, err, "memo keys")
	require.NotContains(t, err.Error(), "no transfer has")

	serveTransfers(`{"id":"` + transferID + `","status":"final"}`)
	var stderr strings.Builder
	output, err := runCommandWithStderr(t, "transfer find INVOICE-42", &stderr)
	require.NoError(t, err)
	require.Contains(t, output, transferID)
	require.Contains(t, stderr.String(), "memo keys")
}
