package clientcommands_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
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
			results := runDuringStall(t, ledger, newExportCommand(t, amounts))
			require.Equal(t, expected, formatStatuses(results))
			for index := 0; index < len(results) && results[index].Status == client.StatusFinal; index++ {
				require.False(t, results[index].IsRepeat)
				require.True(t, index == 0 || *results[index-1].Position < *results[index].Position, "row %d overtakes the previous one", index)
			}
		})
	}
}

func TestExportStoresNoRowBeforeOneThatItsFirstFileHasPaidSinceTheCheck(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	runFile(t, newExportCommand(t, "1 2 3 4 5 6")+" --no-wait")
	require.Equal(t, "unsent refused/AM05 refused/AM05 unsent", formatStatuses(runDuringStall(t, ledger, newExportCommand(t, "10 1 2 11"))))
	expectOutput(t, "account usd", "Balance: 999979.00 USD")
}

// callbackReader is an empty reader that calls its function.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestExportStoresNoRowBeforeOneThatItsFirstFileHasPaidDuringTheUpload(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	firstFile := runFile(t, newExportCommand(t, "1 2 3 4 5 6")+" --no-wait")
	finalizeFirstFile := sync.OnceFunc(func() {
		ledger.StartFinalizingWithHeartbeat()
		ledger.WaitUntilStatus(ledger.Nodes[0], firstFile[5].ID, client.StatusFinal)
	})
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/transfers/bulk" { // The node checks the first rows before it reads the last byte.
			request.Body = io.NopCloser(io.MultiReader(io.LimitReader(request.Body, request.ContentLength-1), callbackReader(finalizeFirstFile), request.Body))
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	require.Equal(t, "unsent refused/AM05 refused/AM05 unsent", formatStatuses(runFile(t, newExportCommand(t, "10 1 2 11"))))
	expectOutput(t, "account usd", "Balance: 999979.00 USD")
}

func TestFileWaitsForAnEqualRowBeyondTheAttemptsOfOneCall(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const heldRequestCount = 9 // One more than the client's attempts.
	ledger := startLedger(t, 1)
	runFile(t, newExportCommand(t, "1 2 3")+" --no-wait")
	var requestCount atomic.Int64
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if ledger.Nodes[0].Handler.ServeHTTP(writer, request); request.URL.Path == "/v1/transfers/bulk" && requestCount.Add(1) == heldRequestCount {
			ledger.StartFinalizingWithHeartbeat()
		}
	})
	require.Equal(t, "final final final", formatStatuses(runFile(t, newExportCommand(t, "10 1 11"))))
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

// runDuringStall runs the file command line, and lets ledger finalize only after the command's first submission.
func runDuringStall(t *testing.T, ledger *apitest.Ledger, line string) []paymentfile.Result {
	resumeFinality := sync.OnceFunc(ledger.StartFinalizingWithHeartbeat)
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if ledger.Nodes[0].Handler.ServeHTTP(writer, request); request.URL.Path == "/v1/transfers/bulk" {
			resumeFinality()
		}
	})
	return runFile(t, line)
}

func TestMessageWithANewUETRIsNotPaidWhileTheFirstOneIsPending(t *testing.T) {
	t.Parallel()
	for messageID, expected := range map[string]string{"M1": "refused/AM05", "M2": "final"} {
		t.Run(messageID, func(t *testing.T) {
			t.Parallel()
			ledger := connectLedger(t, apitest.NewMessageLedger(t, 1))
			first := apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1))
			second := strings.NewReplacer(apitest.FormatUETR(1), apitest.FormatUETR(2), "<MsgId>M1", "<MsgId>"+messageID).Replace(first)
			runFile(t, "transfer --no-wait --file "+writeFile(t, "first.xml", []byte(first)))
			require.Equal(t, expected, formatStatuses(runDuringStall(t, ledger, "transfer --file "+writeFile(t, "second.xml", []byte(second)))))
		})
	}
}

func TestAppendedRowMayEqualAPendingRowOfItsFile(t *testing.T) {
	t.Parallel()
	ledger, content := startLedger(t, 1), addIDs(formatRows("1", "2"))
	runFile(t, newFileCommand(t, content)+" --no-wait")
	_, rows, _ := strings.Cut(addIDs(formatRows("2", "3")), "\n")
	results := runDuringStall(t, ledger, newFileCommand(t, content+rows))
	require.Equal(t, "final final final final", formatStatuses(results))
	require.Less(t, *results[2].Position, *results[3].Position)
}

func TestCumulativeExportIsRefusedAfterARetryOrEqualRows(t *testing.T) {
	t.Parallel()
	for _, amounts := range []string{"1 2 2", "2 2", "1 1500000 3"} {
		t.Run(amounts, func(t *testing.T) {
			t.Parallel()
			startLedger(t, 1).StartFinalizingWithHeartbeat()
			send := newExportCommand(t, amounts)
			runFile(t, send)
			expectOutput(t, "account issue usd --amount 900000 --currency USD", "Status: final")
			expectOutput(t, "account issue usd --amount 1 --currency USD", "Status: final")
			expectOutput(t, send+" --retry-rejected", "final")
			expectError(t, newExportCommand(t, amounts+" 10 11 12 13"), "it equals payment")
			expectOutput(t, newExportCommand(t, "2 10 11 12 13"), "final")
		})
	}
}

func TestOwnEqualRowDoesNotHideARowWhoseIDIsReplaced(t *testing.T) {
	t.Parallel()
	const addedRow = transferID + ",usd,member-001,usd,2,USD,\n"
	for name, test := range map[string]struct {
		flags         string
		replacedCount int
		addedRow      string
		isRefused     bool
	}{
		"one under the reference": {" --reference January", 1, "", true},
		"two without a reference": {"", 2, "", true},
		"one without a reference": {"", 1, "", true},
		"two beside a new row":    {"", 2, addedRow, true},
		"one beside a new row":    {"", 1, addedRow, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startLedger(t, 1).StartFinalizingWithHeartbeat()
			lines, newLines := strings.SplitAfter(addIDs(formatRows("1", "1", "1")), "\n"), strings.SplitAfter(addIDs(formatRows("1", "1")), "\n")
			formatCommand := func() string {
				return "transfer --file " + writeFile(t, "export.csv", []byte(strings.Join(lines, ""))) + test.flags
			}
			expectOutput(t, formatCommand(), "final")
			lines = append(lines, test.addedRow)
			if copy(lines, newLines[:1+test.replacedCount]); test.isRefused {
				expectError(t, formatCommand(), "it equals payment")
			} else {
				expectOutput(t, formatCommand(), "final")
			}
		})
	}
}
