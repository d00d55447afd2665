package clientcommands_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// formatLargeRows returns rows with stated IDs, of which about 420 fill one request.
func formatLargeRows(rowCount int, debitAccount string) string {
	var rows strings.Builder
	for index := range rowCount {
		fmt.Fprintf(&rows, "00000000-0000-4000-8000-%012d,%s,member-001,usd,1,USD,%s\n", index, debitAccount, strings.Repeat("x", 2000))
	}
	return rows.String()
}

// startLedgerAheadOfClock returns a ledger whose checkpoint stays current although nothing becomes final. Otherwise its node would
// refuse the later requests of a large file once the test has run for protocol.MaxFinalityLag.
func startLedgerAheadOfClock(t *testing.T) *apitest.Ledger {
	ledger := startLedger(t, 1)
	ledger.AdvanceTime(5 * time.Minute)
	ledger.ExecuteBlock(0)
	ledger.Commit()
	return ledger
}

// startLimitingProxy refuses bodies above 1 MiB, as nginx does by default. It returns the count of
// transfers in the submissions that do not wait.
func startLimitingProxy(t *testing.T, node *apitest.Node) *atomic.Int64 {
	var submittedCount atomic.Int64
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || len(body) > 1<<20 {
			http.Error(writer, "<html>413 Request Entity Too Large</html>", http.StatusRequestEntityTooLarge)
			return
		}
		if request.URL.Path == "/v1/transfers/bulk" && !request.URL.Query().Has("wait") {
			submittedCount.Add(int64(bytes.Count(body, []byte(`"id"`))))
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		node.Handler.ServeHTTP(writer, request)
	})
	return &submittedCount
}

func TestIndependentRowsPassADefaultProxyWithoutWaiting(t *testing.T) {
	t.Parallel()
	ledger := startLedgerAheadOfClock(t)
	startLimitingProxy(t, ledger.Nodes[0])
	send := newFileCommand(t, "id,"+payrollHeader+formatLargeRows(600, "usd"))
	expectOutput(t, send+" --no-wait", "000000000599 pending")
	ledger.StartFinalizingWithHeartbeat()
	expectOutput(t, send, "000000000599 final")
	expectOutput(t, "account usd", "Balance: 999400.00 USD")
}

func TestEachRequestOfAFileFollowsThePreviousOne(t *testing.T) {
	t.Parallel()
	ledger := startLedgerAheadOfClock(t)
	var lastID atomic.Pointer[string]
	lastID.Store(new(""))
	var requestCount atomic.Int64
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/transfers/bulk" {
			var bulk client.BulkRequest
			assert.NoError(t, json.Unmarshal([]byte(readBody(request)), &bulk))
			assert.Equal(t, *lastID.Swap(&bulk.Transfers[len(bulk.Transfers)-1].ID), request.URL.Query().Get("after"))
			requestCount.Add(1)
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	expectOutput(t, newFileCommand(t, "id,"+payrollHeader+formatLargeRows(1000, "usd"))+" --no-wait", "000000000999 pending")
	require.EqualValues(t, 3, requestCount.Load())
}

// A node lacks the earlier request after a failover.
func TestRequestWaitsForAnEarlierOneThatItsNodeLacks(t *testing.T) {
	ledger := startLedgerAheadOfClock(t)
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); query.Has("after") {
			query.Set("after", uuid.NewString())
			request.URL.RawQuery = query.Encode()
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	send := newFileCommand(t, "id,"+payrollHeader+transferID+",usd,member-002,usd,999401,USD,\n"+formatLargeRows(600, "usd"))
	expectError(t, send+" --no-wait --timeout 500ms", "is not known yet")
	ledger.StartFinalizingWithHeartbeat()
	output, err := runCommand(t, send)
	if !strings.Contains(output, "000000000599  rejected") || !strings.Contains(fmt.Sprint(err), "1 of 601 payments were not paid") {
		t.Errorf("expected only the last row to be rejected, actual error %v", err)
	}
}

func TestRowsWaitForTheirManifestAlsoIfThatExpires(t *testing.T) {
	ledger := startLedgerAheadOfClock(t)
	submittedCount := startLimitingProxy(t, ledger.Nodes[0])
	send := newFileCommand(t, payrollHeader+strings.Repeat("usd,member-001,usd,1,USD,\n", 130))
	expectError(t, send+" --no-wait --timeout 500ms", "is not known yet")
	if actual := submittedCount.Load(); actual > 0 {
		t.Errorf("expected no transfer before finality, actual %d", actual)
	}
	ledger.AdvanceTime(10 * time.Minute)
	ledger.StartFinalizingWithHeartbeat()
	expectOutput(t, send, "final")
	expectError(t, newFileCommand(t, payrollHeader+strings.Repeat("usd,member-001,usd,1,USD,\n", 128)), "belongs to a file with more")
	expectOutput(t, "account usd", "Balance: 999870.00 USD")
}

// A node that lost its disk knows only the paid rows, so unused IDs can precede them.
func TestDeletedRowsDoNotMoveAPaidRowToAnUnusedID(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingEverySlot() // The checkpoint must stay current during the search of all row IDs.
	var plan struct{ Results []paymentfile.Result }
	if err := json.Unmarshal([]byte(expectOutput(t, newFileCommand(t, payrollHeader+payrollRows)+" --dry-run --json")), &plan); err != nil {
		t.Fatal(err)
	}
	expectOutput(t, "transfer --from usd --to member-002/usd --amount 5.25 --currency USD --memo =Bo --id "+plan.Results[2].ID, "Status: final")
	expectError(t, newFileCommand(t, payrollHeader+"usd,member-002,usd,5.25,USD,=Bo\n"), "belongs to a file with more")
	expectOutput(t, newFileCommand(t, payrollHeader+payrollRows), "5.25 USD (already sent)")
	expectOutput(t, "account usd", "Balance: 999974.75 USD")
}
