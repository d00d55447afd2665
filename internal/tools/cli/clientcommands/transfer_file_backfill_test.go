package clientcommands_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestFileWaitsForTheBackfillOfItsNode(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewLedgerWithSecondary(t))
	secondary := ledger.Nodes[1]
	ledger.StopNode(secondary)
	send := newExportCommand(t, "1")
	runFile(t, send+" --no-wait")
	ledger.CommitDelayedBatches(ledger.DelayBatches(1))
	ledger.PassDuplicateWindow()
	ledger.StartFromSnapshot(secondary)
	var networkRequestCount atomic.Int64
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/network" && networkRequestCount.Add(1) == 2 { // The first plan has failed.
			ledger.FillGaps(secondary)
		}
		secondary.Handler.ServeHTTP(writer, request)
	})
	results := runFile(t, send)
	require.Equal(t, "final", formatStatuses(results))
	require.True(t, results[0].IsRepeat)
}
