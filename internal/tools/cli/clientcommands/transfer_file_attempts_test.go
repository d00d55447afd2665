package clientcommands_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestChangedFileIsRefusedWhileRowsMayBeInTransit(t *testing.T) {
	ledger := connectLedger(t, apitest.NewLedger(t, 1))
	ledger.StartFinalizing()
	// The node never sees a request with this text, as if it had lost it with its disk.
	var lostText atomic.Value
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The node refuses a truncated body.
		if strings.Contains(string(body), lostText.Load().(string)) {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	formatCommand := func(amounts ...string) string {
		return newFileCommand(t, payrollHeader+"usd,member-001,usd,"+strings.Join(amounts, ",USD,\nusd,member-001,usd,")+",USD,\n")
	}
	lostText.Store(`"2.00"`)
	expectError(t, formatCommand("1", "2", "3"), "proxy")
	expectError(t, formatCommand("1", "3"), "belongs to a file with more")
	expectError(t, formatCommand("1", "3", "2"), "may still be in transit")
	lostText.Store(`"5.00"`)
	expectError(t, formatCommand("1", "2", "3", "4", "5", "6"), "proxy")
	expectError(t, formatCommand("1", "2", "3"), "belongs to a file with more")
	expectError(t, formatCommand("1", "2", "3", "4", "6"), "belongs to a file with more")
	lostText.Store("none")
	expectOutput(t, formatCommand("1", "2", "3", "4", "5", "6"), "final member-001/usd 6.00")
	expectOutput(t, "account usd", "Balance: 999979.00 USD")

	formatEqualAmounts := func(memos ...string) string {
		const row = "usd,member-001,usd,7,USD,"
		return strings.Replace(newFileCommand(t, payrollHeader+row+strings.Join(memos, "\n"+row)+"\n"), "January", "February", 1)
	}
	lostText.Store("Bo")
	expectError(t, formatEqualAmounts("Ada", "Bo", "Cy"), "proxy")
	lostText.Store("none")
	expectError(t, formatEqualAmounts("Ada", "Cy", "Bo"), "may still be in transit")
	expectOutput(t, formatEqualAmounts("Ada", "Bo", "Cy"), "final member-001/usd 7.00")
	expectOutput(t, "account usd", "Balance: 999958.00 USD")
}

func TestFileOfRelease010IsRefusedAfterTheDuplicateWindow(t *testing.T) {
	ledger := startLedger(t, 1)
	// Release 0.1.0 derives this ID for the first row without a reference.
	expectOutput(t, "transfer --no-wait --from usd --to member-001/usd --amount 10 --currency USD --memo Ada --id 62b53d06-e11e-4cfd-a0ca-4b503268249f", "pending")
	ledger.ExecuteBlock(1)
	ledger.AdvanceTime(72 * time.Hour)
	ledger.ExecuteBlock(0)
	ledger.Commit()
	plan := newFileCommand(t, payrollHeader+payrollRows) + " --dry-run"
	expectError(t, plan, "finish the file with that release")
	expectError(t, plan+" --not-sent-before "+time.Now().Add(-time.Hour).Format(time.RFC3339), "finish the file with that release")
	expectOutput(t, plan+" --not-sent-before "+time.Now().Add(time.Hour).Format(time.RFC3339), "unsent")
}
