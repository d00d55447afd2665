package clientcommands_test

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// newAmountsCommand returns the command for a file with one row per field of amounts. A trailing "!" adds --retry-rejected.
func newAmountsCommand(t *testing.T, amounts string) string {
	amounts, isRetry := strings.CutSuffix(amounts, "!")
	line := newFileCommand(t, formatRows(strings.Fields(amounts)...))
	if isRetry {
		line += " --retry-rejected"
	}
	return line
}

// startProxyWithoutTransfers returns the URL of a proxy of the first node that refuses every transfer.
func startProxyWithoutTransfers(t *testing.T, ledger *apitest.Ledger) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/transfers/bulk" {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// runWithoutTransfers runs the file command line, whose transfers never reach the node, as if another node held them.
func runWithoutTransfers(t *testing.T, ledger *apitest.Ledger, line string) {
	t.Helper()
	expectError(t, line+" --api-url "+startProxyWithoutTransfers(t, ledger), "proxy")
}

// hideEntries makes the look-ups of the first node miss the entries from position on, until it gets a request for catchUpPath.
func hideEntries(t *testing.T, ledger *apitest.Ledger, position uint64, catchUpPath string) {
	page, err := ledger.Nodes[0].Client.ReadLedger(t.Context(), client.LedgerQuery{From: position})
	require.NoError(t, err)
	var hasCaughtUp atomic.Bool
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == catchUpPath {
			hasCaughtUp.Store(true)
		}
		for index := 0; index < len(page.Entries) && !hasCaughtUp.Load(); index++ {
			request.URL.Path = strings.Replace(request.URL.Path, page.Entries[index].ID, uuid.NewString(), 1)
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, page.Entries[index].ID, uuid.NewString(), 1)
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
}

func getLedgerSize(t *testing.T, ledger *apitest.Ledger) uint64 {
	status, err := ledger.Nodes[0].Client.GetStatus(t.Context())
	require.NoError(t, err)
	return status.Checkpoint.LedgerSize
}

// In each case, the second and the third run have the payment of 100 USD under different ordinals.
var movedRowCases = map[string][3]string{
	"deleted":              {"1 9000000", "1 9000000 100", "1 100!"},
	"deleted and appended": {"1 9000000", "1 9000000 100", "1 100 7!"},
	"exchanged":            {"1 9000000", "1 9000000 100", "1 100 9000000!"},
	"reinserted":           {"1 9000000", "1 100!", "1 9000000 100"},
	"inserted":             {"1 9000000", "1 100!", "1 5 100!"},
}

func TestRowDoesNotMoveWhileItMayBeInTransit(t *testing.T) {
	t.Parallel()
	for name, runs := range movedRowCases {
		t.Run(name, func(t *testing.T) {
			ledger := startLedger(t, 1)
			ledger.StartFinalizingWithHeartbeat()
			runFile(t, newAmountsCommand(t, runs[0]))
			runWithoutTransfers(t, ledger, newAmountsCommand(t, runs[1]))
			expectError(t, newAmountsCommand(t, runs[2]), "may still be in transit")
			runFile(t, newAmountsCommand(t, runs[1]))
			expectOutput(t, "account usd", "Balance: 999899.00 USD")
		})
	}
}

func TestRunAtALaggingNodeLosesItsManifestAndMovesNoRow(t *testing.T) {
	t.Parallel()
	for name, runs := range movedRowCases {
		t.Run(name, func(t *testing.T) {
			ledger := startLedger(t, 1)
			ledger.StartFinalizingWithHeartbeat()
			runFile(t, newAmountsCommand(t, runs[0]))
			position := getLedgerSize(t, ledger)
			runFile(t, newAmountsCommand(t, runs[1]))
			hideEntries(t, ledger, position, "/v1/notes")
			expectError(t, newAmountsCommand(t, runs[2]), "nothing was sent")
			expectOutput(t, "account usd", "Balance: 999899.00 USD")
		})
	}
}

func TestRunThatLosesItsManifestContinuesWithTheNextOne(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	runFile(t, newAmountsCommand(t, "1"))
	hideEntries(t, ledger, 0, "/v1/notes")
	expectOutput(t, newAmountsCommand(t, "1 2"), "1.00 USD (already sent)", "final member-001/usd 2.00 USD")
}

func TestLaterManifestDoesNotHideARetryInTransit(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	runFile(t, newAmountsCommand(t, "1 9000000"))
	runWithoutTransfers(t, ledger, newAmountsCommand(t, "1 9000000!"))
	require.Equal(t, "final rejected/AM04 final", formatStatuses(runFile(t, newAmountsCommand(t, "1 9000000 2"))))
	expectError(t, newAmountsCommand(t, "1 5 2 9000000!"), "may still be in transit")
}

func TestManifestCoversEveryMemo(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	const first, second = "usd,member-002,usd,100,USD,Bo\n", "usd,member-002,usd,100,USD,Ada\n"
	runWithoutTransfers(t, ledger, newFileCommand(t, payrollHeader+first))
	expectError(t, newFileCommand(t, payrollHeader+second+first), "may still be in transit")
	require.Equal(t, "final final", formatStatuses(runFile(t, newFileCommand(t, payrollHeader+first+second))))
}

func TestFinishedRunPermitsCorrectionsAndAppendedRows(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	for _, step := range [][2]string{
		{"9000000 9000001", "rejected/AM04 rejected/AM04"}, {"8000000!", "rejected/AM04"}, {"2 1 4!", "final final final"}, {"2 1 4 8", "final final final final"},
	} {
		require.Equal(t, step[1], formatStatuses(runFile(t, newAmountsCommand(t, step[0]))), step[0])
	}
	ledgerSize := getLedgerSize(t, ledger)
	expectOutput(t, newAmountsCommand(t, "2 1 4 8!"), "already sent")
	expectOutput(t, newAmountsCommand(t, "2 1 4 8 16")+" --dry-run", "unsent")
	require.Equal(t, ledgerSize, getLedgerSize(t, ledger), "neither run writes a note")
	expectOutput(t, "account usd", "Balance: 999985.00 USD")
}

func TestLaggingNodeReportsTheRetryOfARejectedRow(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"", transferID} {
		ledger := startLedger(t, 1)
		ledger.StartFinalizingWithHeartbeat()
		send := newFileCommand(t, "id,"+payrollHeader+id+",usd,member-001,usd,1000001,USD,\n")
		runFile(t, send)
		expectOutput(t, "account issue usd --amount 1 --currency USD --id "+uuid.NewString(), "Status: final")
		position := getLedgerSize(t, ledger)
		require.Equal(t, "final", formatStatuses(runFile(t, send+" --retry-rejected --no-wait")))
		hideEntries(t, ledger, position, "/v1/barriers")
		expectOutput(t, send, "final member-001/usd 1000001.00 USD (already sent)")
	}
}

func TestCancellationLetsAnUnfinishedFileChange(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	expectError(t, "transfer --cancel", "--reference is missing")
	expectError(t, "transfer --cancel --reference January", "nothing was sent under")
	_, longErr := ledger.Nodes[0].Client.CancelFile(t.Context(), strings.Repeat("x", 60_000))
	require.ErrorContains(t, longErr, "nothing was sent under")
	require.Less(t, len(longErr.Error()), 1000, "the problem quotes only the start of the reference")
	id := runFile(t, newAmountsCommand(t, "1 2")+" --dry-run")[0].ID
	runWithoutTransfers(t, ledger, newAmountsCommand(t, "1 2"))
	expectError(t, newAmountsCommand(t, "2 1!"), "--cancel")
	expectOutput(t, "transfer --cancel --reference January", id+" rejected DS02")
	_, err := runCommand(t, "transfer --from usd --to member-001/usd --amount 1 --currency USD --id "+id)
	require.Error(t, err, "the row that was in transit")
	require.Equal(t, "rejected/DS02 rejected/DS02", formatStatuses(runFile(t, newAmountsCommand(t, "1 2"))))

	runWithoutTransfers(t, ledger, newAmountsCommand(t, "2 1!"))
	results, err := ledger.Nodes[0].Client.CancelFile(t.Context(), "JANUARY")
	require.NoError(t, err)
	require.Len(t, results, 2)
	require.Equal(t, "final", formatStatuses(runFile(t, newAmountsCommand(t, "4!"))))
	expectOutput(t, "account usd", "Balance: 999996.00 USD")
}

func TestCancellationOfAFileConsumesItsStatedIDs(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	send := newFileCommand(t, "id,"+payrollHeader+transferID+",usd,member-001,usd,1,USD,\n")
	expectOutput(t, send+" --cancel", transferID+" rejected DS02")
	require.Equal(t, "rejected/DS02", formatStatuses(runFile(t, send)))
}

func TestDeclinedRetryDoesNotBlockTheOtherRows(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	expectOutput(t, "account open payroll --currency USD", "Status: final")
	send := newFileCommand(t, payrollHeader+"payroll,member-001,usd,500,USD,\npayroll,member-001,usd,5,USD,\n")
	require.Equal(t, "rejected/AM04 rejected/AM04", formatStatuses(runFile(t, send)))
	expectOutput(t, "transfer --from usd --to member-000/payroll --amount 1000 --currency USD --id "+uuid.NewString(), "Status: final")
	output := expectOutput(t, "token create clerk --scopes submit,read --approval-threshold USD=100")
	send += " --retry-rejected --token-file " + writeFile(t, "clerk", regexp.MustCompile(`Token: +(\S+)`).FindSubmatch([]byte(output))[1])
	runFile(t, send)
	_, err := runCommand(t, "token decline "+regexp.MustCompile(`[0-9a-f]{64}`).FindString(expectOutput(t, "token approvals")))
	require.NoError(t, err)
	require.Equal(t, client.StatusFinal, runFile(t, send)[1].Status)
	expectOutput(t, "account payroll", "Balance: 995.00 USD")
}
