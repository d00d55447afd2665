package clientcommands_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// runFile returns the results of a file command, whatever its exit status.
func runFile(t *testing.T, line string) []paymentfile.Result {
	t.Helper()
	output, err := runCommand(t, line+" --json")
	var document struct{ Results []paymentfile.Result }
	require.NoError(t, json.Unmarshal([]byte(output), &document), "the command failed with %v", err)
	return document.Results
}

func formatStatuses(results []paymentfile.Result) string {
	var statuses []string
	for index := range results {
		statuses = append(statuses, strings.TrimSuffix(string(results[index].Status)+"/"+results[index].Reason, "/"))
	}
	return strings.Join(statuses, " ")
}

// formatRows returns a file with one payment to member-001 per amount.
func formatRows(amounts ...string) string {
	return payrollHeader + "usd,member-001,usd," + strings.Join(amounts, ",USD,\nusd,member-001,usd,") + ",USD,\n"
}

// readBody returns the JSON form of the body of request, and leaves that body readable.
func readBody(request *http.Request) string {
	body, _ := io.ReadAll(request.Body) // The node refuses a truncated body.
	request.Body = io.NopCloser(bytes.NewReader(body))
	var bulk client.BulkRequest
	if request.Header.Get("Content-Type") == protobuf.MediaType && protobuf.DecodeRequest(body, &bulk) == nil {
		body, _ = json.Marshal(bulk) // Every protobuf request has a JSON form.
	}
	return string(body)
}

// hideOperations makes node seem to lack the operations with ids, at a current checkpoint, until the first submission.
func hideOperations(t *testing.T, node *apitest.Node, ids ...string) {
	var hasCaughtUp atomic.Bool
	t.Cleanup(func() {
		require.True(t, hasCaughtUp.Load(), "expected a submission, but a look-up has revealed %v", ids)
	})
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/transfers/bulk" {
			hasCaughtUp.Store(true)
		}
		for _, id := range ids {
			if !hasCaughtUp.Load() {
				request.URL.Path = strings.Replace(request.URL.Path, id, uuid.NewString(), 1)
				request.URL.RawQuery = strings.Replace(request.URL.RawQuery, id, uuid.NewString(), 1)
			}
		}
		node.Handler.ServeHTTP(writer, request)
	})
}

func setIncomingPolicy(t *testing.T, ledger *apitest.Ledger, policy string) {
	t.Helper()
	creditor := ledger.Nodes[1]
	expectOutput(t, "account policy usd --incoming "+policy+" --api-url "+creditor.URL+" --token-file "+writeFile(t, "token", []byte(creditor.Token)), "final")
	ledger.AdvanceTime(0) // It returns once the commit in progress has reached every node.
}

func TestPaidFileWithAddedIDsSendsNothing(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	results := runFile(t, newFileCommand(t, formatRows("1", "2")))
	formatCommand := func(firstID, secondID string) string {
		return newFileCommand(t, "id,"+payrollHeader+firstID+",usd,member-001,usd,1,USD,\n"+secondID+",usd,member-001,usd,2,USD,\n")
	}
	expectError(t, formatCommand(uuid.NewString(), uuid.NewString()), "belongs to a file with more")
	expectError(t, formatCommand(results[0].ID, uuid.NewString()), "belongs to a file with more")
	expectOutput(t, formatCommand(results[0].ID, results[1].ID), "2.00 USD (already sent)")
	expectOutput(t, "account usd", "Balance: 999997.00 USD")
}

func TestCaseOfAReferenceMattersInNoLanguage(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	for index, references := range [][]string{
		{"Kasım-maaş", "KASIM-MAAŞ"}, {"ARALIK-İKRAMİYESİ", "aralık-ikramiyesi"}, {"Işık-ırmak", "ışık-Irmak", "IŞIK-IRMAK"}, {"μισθος-11", "ΜΙΣΘΟΣ-11"}, {"ΜΑΡΤΙΟΣ", "μαρτιος"},
		{"Straßburg", "STRASSBURG", "STRAẞBURG"}, {"MASSSTAB", "Maßstab"}, {"İzmir", "i\u0307zmir"},
		{"Μισθοδοσία-Νοεμβρίου", "ΜΙΣΘΟΔΟΣΙΑ-ΝΟΕΜΒΡΙΟΥ"}, {"ΜΑΪΟΣ", "Μάιος"}, {strings.Repeat("I", 40), strings.Repeat("ı", 40)},
	} {
		path := writeFile(t, "payments", []byte(formatRows(fmt.Sprint(index+1))))
		for runIndex, reference := range references {
			require.Equal(t, runIndex > 0, runFile(t, "transfer --file "+path+" --reference "+reference)[0].IsRepeat, reference)
		}
	}
}

// rejectForLackOfFunds runs a file of one row from the account payroll, and then funds that with 10 USD.
func rejectForLackOfFunds(t *testing.T) (line string, rejection paymentfile.Result) {
	expectOutput(t, "account open payroll --currency USD", "Status: final")
	line = newFileCommand(t, payrollHeader+"payroll,member-001,usd,1,USD,\n")
	rejection = runFile(t, line)[0]
	expectOutput(t, "transfer --from usd --to member-000/payroll --amount 10 --currency USD", "Status: final")
	return line, rejection
}

func TestRowThatLackedFundsHasOneChainOfAttempts(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	send, rejection := rejectForLackOfFunds(t)
	expectOutput(t, send+" --retry-rejected", " final ")
	_, _ = runCommand(t, "transfer --from payroll --to member-001/usd --amount 1 --currency USD --id "+rejection.RetryID) // The balance shows its effect.
	expectOutput(t, send+" --retry-rejected", "(already sent)")
	expectOutput(t, "account payroll", "Balance: 9.00 USD")
}

func TestFileWaitsForACurrentCheckpoint(t *testing.T) {
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	node, stated := ledger.Nodes[0], newFileCommand(t, "id,"+payrollHeader+transferID+",usd,member-001,usd,1,USD,\n")
	node.SetState(client.NodeStalled)
	for _, send := range []string{stated, newFileCommand(t, formatRows("1"))} {
		expectError(t, send+" --dry-run --timeout 1ms", "checkpoint is not current")
	}
	known, err := node.Client.FilterKnownIDs(t.Context(), []string{transferID})
	require.NoError(t, err)
	require.Equal(t, []string{transferID}, known)
	var networkRequestCount atomic.Int64
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/network" && networkRequestCount.Add(1) == 2 {
			node.SetState(client.NodeReady)
		}
		node.Handler.ServeHTTP(writer, request)
	})
	expectOutput(t, stated, transferID+" final")
}

// storeRows runs the file command line with --no-wait, and finalizes only its manifest.
func storeRows(t *testing.T, ledger *apitest.Ledger, line string) []paymentfile.Result {
	var isDone atomic.Bool
	go func() {
		defer isDone.Store(true)
		runWithoutTransfers(t, ledger, line)
	}()
	ledger.FinalizeUntil("the manifest is final", isDone.Load)
	return runFile(t, line+" --no-wait")
}

func TestResentMessageIsReportedAsPaidAfterAConflict(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewMessageLedger(t, 1))
	ledger.StartFinalizingWithHeartbeat()
	message := apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1))
	expectOutput(t, newFileCommand(t, message), "final")
	hideOperations(t, ledger.Nodes[0], apitest.FormatUETR(1))
	expectOutput(t, newFileCommand(t, strings.Replace(message, ">M1<", ">M2<", 1)), "final member-001/usd 10.00 USD (already sent)")
	hideOperations(t, ledger.Nodes[0], apitest.FormatUETR(1))
	require.Equal(t, "refused/AM05", formatStatuses(runFile(t, newFileCommand(t, strings.Replace(message, "Ada Berg", "Bo Berg", 1)))))
}

func TestStartedFileReportsARowThatCanNoLongerBeSent(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	const header, paidRow = "id,expires_at," + payrollHeader, transferID + ",,usd,member-001,usd,1,USD,\n"
	expectOutput(t, newFileCommand(t, header+paidRow), "final")
	editMembers(t, ledger.Nodes[0], func(members []client.Member) { members[2].State = "suspended" })
	rows := paidRow + uuid.NewString() + ",2020-01-01T00:00:00Z,usd,member-001,usd,2,USD,\n" + uuid.NewString() + ",,usd,member-002,usd,4,USD,\n" +
		",,usd,member-002,usd,8,USD,\n,,usd,member-001,usd,16,USD,\n" + uuid.NewString() + ",,usd,member-001,usd,32,USD,\n"
	require.Equal(t, "final refused/DT01 refused/CNOR refused/CNOR final final", formatStatuses(runFile(t, newFileCommand(t, header+rows))))
	expectOutput(t, "account usd", "Balance: 999951.00 USD")
}

func TestExpiryIsNeverLeftToTheNodeIfAMessageHasADeadline(t *testing.T) {
	ledger := connectLedger(t, apitest.NewMessageLedger(t, 1))
	var submission atomic.Value
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			submission.Store(readBody(request))
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	deadline := "<XpryDtTm>" + time.Now().Add(6*time.Minute).Format(time.RFC3339) + "</XpryDtTm><NbOfTxs>"
	send := newFileCommand(t, strings.Replace(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)), "<NbOfTxs>", deadline, 1))
	for range 2 { // The repeat can reach a node that does not know the attempt.
		expectOutput(t, send+" --no-wait", "pending")
		require.Contains(t, submission.Load(), `"expires_at"`)
	}
}

func TestFileThatChangesDuringTheRunFailsTheCommand(t *testing.T) {
	t.Parallel()
	for requestPath, expectedBalance := range map[string]string{"/v1/network": "1000000.00", "/v1/transfers/bulk": "999999.00"} {
		ledger := startLedger(t, 1)
		ledger.StartFinalizingWithHeartbeat()
		path := writeFile(t, "payments", []byte(formatRows("1")))
		completeFile := sync.OnceValue(func() error { return os.WriteFile(path, []byte(formatRows("1", "2")), 0o600) })
		startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == requestPath && completeFile() != nil {
				t.Error(completeFile())
			}
			ledger.Nodes[0].Handler.ServeHTTP(writer, request)
		})
		expectError(t, "transfer --reference January --file "+path, "changed after it was read")
		expectOutput(t, "account usd", "Balance: "+expectedBalance)
	}
}

func TestFileWithTheNilIDSendsNothing(t *testing.T) {
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	expectError(t, newFileCommand(t, "id,"+payrollHeader+transferID+",usd,member-001,usd,1,USD,\n"+uuid.Nil.String()+",usd,member-001,usd,2,USD,\n"), "row 3: the ID is the nil UUID")
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
}

func TestTokenWithoutReadMemosContinuesItsFile(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewMessageLedger(t, 1))
	token, err := ledger.Nodes[0].Client.CreateToken(t.Context(), client.TokenRequest{Name: "payroll", Scopes: []client.Scope{client.ScopeRead, client.ScopeSubmit}})
	require.NoError(t, err)
	setAPIToken(t, token.Secret)
	message := apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1))
	resent := newFileCommand(t, strings.Replace(message, ">M1<", ">M2<", 1))
	expectOutput(t, newFileCommand(t, message)+" --no-wait", "pending")
	expectOutput(t, resent+" --no-wait", "pending member-001/usd 10.00 USD (already sent)")
	ledger.StartFinalizingWithHeartbeat()
	expectOutput(t, resent, "final member-001/usd 10.00 USD (already sent)")
	expectError(t, newFileCommand(t, strings.Replace(message, "Ada Berg", "Bo Berg", 1)), "another memo")
	expectError(t, newFileCommand(t, apitest.FormatRecallMessage(1)), `needs the scope "read_memos"`)

	expectOutput(t, newFileCommand(t, payrollHeader+payrollRows), "final member-002/usd")
	expectOutput(t, newFileCommand(t, payrollHeader+payrollRows), "5.25 USD (already sent)")
	for _, memo := range []string{"", "Cy"} {
		expectError(t, newFileCommand(t, payrollHeader+strings.Replace(payrollRows, "=Bo", memo, 1)), "row 4: it was sent with another memo")
	}
}

func TestRefusalAfterALostResponseIsUnknown(t *testing.T) {
	t.Parallel()
	const refusal = `{"type":"urn:lindqvist:problem:limit_exceeded", "status": 403, "code": "limit_exceeded"}`
	for _, responses := range [][]string{
		{"", `{"results": [{"error": ` + refusal + `}]}`},
		{`{"results": [{"error": {"status": 503, "code": "unavailable", "retryable": true}}]}`, `{"results": [{"error": ` + refusal + `}]}`},
		{`{"results": [{"error": ` + refusal + `}]}`},
	} {
		ledger := startLedger(t, 1)
		var submissionCount atomic.Int64
		startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/transfers/bulk" {
				ledger.Nodes[0].Handler.ServeHTTP(writer, request)
			} else if response := responses[min(int(submissionCount.Add(1)), len(responses))-1]; response != "" {
				fmt.Fprint(writer, response)
			} else {
				panic(http.ErrAbortHandler)
			}
		})
		expected := map[bool]client.Status{true: paymentfile.StatusUnknown, false: paymentfile.StatusRefused}[len(responses) > 1]
		require.Equal(t, expected, runFile(t, newFileCommand(t, addIDs(formatRows("1"))))[0].Status, responses)
	}
}

func TestRowWhoseExpiryTheNodeLearnsAfterThePlanStaysUnpaid(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	send := newFileCommand(t, formatRows("1"))
	id := storeRows(t, ledger, send)[0].ID
	expireTransfer(ledger, id)
	hideOperations(t, ledger.Nodes[0], id)
	require.Equal(t, "expired/AB03", formatStatuses(runFile(t, send+" --expires-at "+time.Now().Add(20*time.Minute).Format(time.RFC3339))))
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
}

func TestDependentRowsKeepTheirOrderInRequestsThatAProxySplits(t *testing.T) {
	ledger := startLedger(t, 1)
	var isLastRowSent atomic.Bool
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		body := readBody(request)
		if strings.Count(body, `"id"`) > 1 {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		} else if request.URL.Path == "/v1/transfers/bulk" && strings.Contains(body, transferID) {
			isLastRowSent.Store(true)
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	send := newFileCommand(t, "id,"+payrollHeader+uuid.NewString()+",usd,member-001,usd,1000000,USD,\n"+transferID+",usd,member-001,usd,1,USD,\n")
	expectError(t, send+" --no-wait --timeout 1s", "is not known yet")
	require.False(t, isLastRowSent.Load())
	ledger.StartFinalizingWithHeartbeat()
	require.Equal(t, "final rejected/AM04", formatStatuses(runFile(t, send)))
}
