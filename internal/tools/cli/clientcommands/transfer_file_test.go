package clientcommands_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
)

const (
	payrollHeader = "debit_account,creditor,credit_account,amount,currency,memo\n"
	payrollRows   = "usd,member-001,usd,10,USD,Ada\nusd,member-001,usd,10,USD,Ada\nusd,member-002,usd,5.25,USD,=Bo\n"
)

// isolateCache gives the test an empty cache directory, as on another machine.
func isolateCache(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
}

func TestFileIsPaidOnceAcrossRuns(t *testing.T) {
	isolateCache(t)
	ledger := startLedger(t, 1)
	send := "transfer --file " + writeFile(t, "payroll.csv", []byte(payrollHeader+payrollRows))
	expectOutput(t, send+" --dry-run", "unsent member-002/usd 5.25 USD")
	expectError(t, send+" --timeout 500ms", "the outcome of 3 of 3 payments is not known yet")
	ledger.StartFinalizing()
	reportPath := filepath.Join(t.TempDir(), "results.csv")
	expectOutput(t, send+" --report "+reportPath, "final member-002/usd 5.25 USD (already sent)")
	if report, err := os.ReadFile(reportPath); !strings.Contains(string(report), "final,true,usd,member-002,usd,5.25,USD,'=Bo,") {
		t.Errorf("expected a final row with an escaped memo, actual %q and error %v", report, err)
	}

	saved := "\uFEFFPayroll January;;;;;\r\n\r\nMemo;Currency;AMOUNT;Credit Account;Creditor;Debit Account\r\n" +
		"=Bo;USD;5,25;usd;member-002;usd\r\n;;;;;\r\nAda;USD;10,00;usd;member-001;usd\r\nAda;usd;10;usd;member-001;usd\r\n"
	sendSaved := "transfer --file " + writeFile(t, "saved.csv", []byte(saved))
	expectOutput(t, sendSaved, "5.25 USD (already sent)")
	isolateCache(t)
	expectError(t, sendSaved, "3 of the 3 payments equal transfers that were sent before")
	expectOutput(t, sendSaved+" --resume --json", `"already_sent": true`)
	expectOutput(t, "account usd", "Balance: 999974.75 USD")
	expectOutput(t, send+" --reference February --json", `"already_sent": false`)
	expectOutput(t, "account usd", "Balance: 999949.50 USD")
}

func TestInvalidFileSendsNothing(t *testing.T) {
	isolateCache(t)
	startLedger(t, 1).StartFinalizing()
	for lastRow, expected := range map[string]string{
		`usd,member-001,usd,"1,234",USD,`: `row 5: ambiguous amount: "1,234"`,
		"usd,member-001,absent,1,USD,":    "row 5: account member-001/absent does not exist",
		"usd,nobody,usd,1,USD,":           `row 5: creditor "nobody"`,
	} {
		expectError(t, "transfer --file "+writeFile(t, "payroll.csv", []byte(payrollHeader+payrollRows+lastRow)), expected)
	}
	expectError(t, "transfer --file payroll.csv --amount 5", "[amount file] were all set")
	expectError(t, "transfer --to member-001/usd", `"amount", "currency", "from" not set`)
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
}

func TestFileWithASuspendedCreditorSendsNothing(t *testing.T) {
	isolateCache(t)
	ledger := startLedger(t, 1)
	ledger.StartFinalizing()
	network, err := ledger.Nodes[0].Client.GetNetwork(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	network.Members[2].State = "suspended"
	mux := http.NewServeMux()
	mux.Handle("/", ledger.Nodes[0].Handler)
	mux.HandleFunc("/v1/network", func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(network) })
	server := httptest.NewServer(mux)
	defer server.Close()
	expectError(t, "transfer --api-url "+server.URL+" --file "+writeFile(t, "payroll.csv", []byte(payrollHeader+payrollRows)), "row 4: creditor member-002 is suspended")
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
}

func TestRejectedRowIsSentAgainOnlyOnRequest(t *testing.T) {
	isolateCache(t)
	startLedger(t, 1).StartFinalizing()
	send := "transfer --file " + writeFile(t, "payroll.csv", []byte(payrollHeader+"usd,member-001,usd,1,USD,\nusd,member-001,usd,1000000,USD,\n"))
	expectError(t, send, "1 of 2 payments were not paid")
	expectOutput(t, "account issue usd --amount 1 --currency USD", "Status: final")
	expectError(t, send, "1 of 2 payments were not paid")
	expectOutput(t, send+" --retry-rejected", "final member-001/usd 1000000.00 USD")
	expectOutput(t, "account usd", "Balance: 0.00 USD")
}

func TestCorrectedPaymentTakesTheIDOfItsExpiredAttempt(t *testing.T) {
	isolateCache(t)
	ledger := startLedger(t, 1)
	original := "transfer --file " + writeFile(t, "original.csv", []byte(payrollHeader+"usd,member-001,usd,10,USD,Adda\n"))
	corrected := "transfer --file " + writeFile(t, "corrected.csv", []byte(payrollHeader+"usd,member-001,usd,10,USD,Ada\n"))
	id := strings.Fields(strings.Split(expectOutput(t, original+" --no-wait", "pending"), "\n")[1])[1]
	ledger.AdvanceTime(10 * time.Minute)
	ledger.ExecuteBlock(1)
	ledger.Commit()
	ledger.StartFinalizing()
	ledger.WaitUntilStatus(ledger.Nodes[0], id, client.StatusExpired)
	expectOutput(t, corrected, id+" final")
	expectError(t, original, "already pays 10.00 USD")
	expectOutput(t, "account usd", "Balance: 999990.00 USD")
}

func TestFileNeedsConfirmationOnANodeWithoutOldHistory(t *testing.T) {
	isolateCache(t)
	ledger := startLedger(t, 1)
	ledger.StartFinalizing()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet || !strings.HasPrefix(request.URL.Path, "/v1/transfers/") {
			ledger.Nodes[0].Handler.ServeHTTP(writer, request)
			return
		}
		writer.WriteHeader(http.StatusGone)
		fmt.Fprint(writer, `{"status": 410, "code": "history_pruned", "retryable": true, "available_from": {"position": 9, "time": "2030-01-02T00:00:00Z"}}`)
	}))
	defer server.Close()
	send := "transfer --api-url " + server.URL + " --file " + writeFile(t, "payroll.csv", []byte(payrollHeader+payrollRows))
	expectError(t, send, "add --not-sent-before 2030-01-02T00:00:00Z")
	expectError(t, send+" --not-sent-before 2030-01-01", "nothing was sent")
	expectOutput(t, send+" --not-sent-before 2030-01-02", "final member-002/usd")
	expectOutput(t, "account usd", "Balance: 999974.75 USD")
}

func TestInspectListsTransactionsAndChecksTotals(t *testing.T) {
	const path = "../../../protocol/iso20022/testdata/payroll.xml"
	expectOutput(t, "iso20022 inspect --json "+path,
		`"uetr": "`+transferID+`", "end_to_end_id": "0001", "amount": "33.95", "currency": "USD", "debtor_agent": "LAAASEL0XXX", "creditor_agent": "LAABUSL0"`,
		`"uetr": null, "end_to_end_id": "0002"`)
	message, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	wrongSum := writeFile(t, "wrong.xml", []byte(strings.Replace(string(message), "34.955", "35", 1)))
	expectOutput(t, "iso20022 inspect "+wrongSum, "1.005 KWD")
	expectError(t, "iso20022 inspect --strict "+wrongSum, "CtrlSum")
}
