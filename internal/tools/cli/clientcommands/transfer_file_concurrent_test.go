package clientcommands_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestFileWaitsForTheEqualRowOfAPendingFileAndIsCheckedAgain(t *testing.T) {
	t.Parallel()
	for amounts, expected := range map[string]string{
		"10 1 11": "final final final", "1": "final", "1 2 3": "refused/AM05 refused/AM05 refused/AM05", "1 2 11": "refused/AM05 refused/AM05 unsent",
	} {
		t.Run(amounts, func(t *testing.T) {
			t.Parallel()
			ledger := startLedger(t, 1)
			runFile(t, newExportCommand(t, "1 2 3")+" --no-wait")
			resumeFinality := sync.OnceFunc(ledger.StartFinalizingWithHeartbeat)
			startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
				if ledger.Nodes[0].Handler.ServeHTTP(writer, request); request.URL.Path == "/v1/transfers/bulk" {
					resumeFinality()
				}
			})
			send := newExportCommand(t, amounts)
			results := runFile(t, send)
			require.Equal(t, expected, formatStatuses(results))
			for index := 0; index < len(results) && results[index].Status == client.StatusFinal; index++ {
				require.False(t, results[index].IsRepeat)
				require.True(t, index == 0 || *results[index-1].Position < *results[index].Position, "row %d overtakes the previous one", index)
			}
		})
	}
}

// The proxy hides the field by which the command tells a later node from one of release 0.4.0.
func TestNodeOfRelease040GetsNoOriginForStatedIDs(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/network" {
			response := httptest.NewRecorder()
			request.Header.Del("Accept-Encoding")
			ledger.Nodes[0].Handler.ServeHTTP(response, request)
			_, _ = writer.Write([]byte(strings.Replace(response.Body.String(), "node_protocol_version", "unknown", 1)))
			return
		}
		if request.URL.Path == "/v1/transfers/bulk" && strings.Contains(readBody(request), `"origin"`) {
			t.Error("a submitted row has an origin")
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	expectOutput(t, newExportCommand(t, "1 2")+" --reference January", "final")
	expectError(t, newExportCommand(t, "1 2"), "it equals payment")
	expectError(t, newExportCommand(t, "1")+" --reference January", "it equals payment")
	expectOutput(t, newExportCommand(t, "1"), "final")
}
