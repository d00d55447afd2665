package clientcommands_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

const (
	messagePath   = "../../../protocol/iso20022/testdata/payroll.xml"
	payrollHeader = "debit_account,creditor,credit_account,amount,currency,memo\n"
	payrollRows   = "usd,member-001,usd,10,USD,Ada\nusd,member-001,usd,10,USD,Ada\nusd,member-002,usd,5.25,USD,=Bo\n"
)

// newFileCommand returns the command that sends content under the reference January.
func newFileCommand(t *testing.T, content string) string {
	return "transfer --reference January --file " + writeFile(t, "payments", []byte(content))
}

// startProxy routes the commands through handler.
func startProxy(t *testing.T, handler http.HandlerFunc) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	setAPIURL(t, server.URL)
}

// editMembers changes the member directory that the commands get.
func editMembers(t *testing.T, node *apitest.Node, edit func([]client.Member)) {
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/network" {
			node.Handler.ServeHTTP(writer, request)
			return
		}
		network, err := node.Client.GetNetwork(request.Context())
		if err != nil {
			t.Error(err)
			return
		}
		edit(network.Members)
		_ = json.NewEncoder(writer).Encode(network)
	})
}

func TestFileIsPaidOnceAcrossRuns(t *testing.T) {
	ledger := startLedger(t, 1)
	send := newFileCommand(t, payrollHeader+payrollRows)
	expectOutput(t, send+" --dry-run", "unsent member-002/usd 5.25 USD")
	expectError(t, send+" --timeout 500ms", "the outcome of 3 of 3 payments is not known yet")
	ledger.StartFinalizingWithHeartbeat()
	reportPath := filepath.Join(t.TempDir(), "results.csv")
	expectOutput(t, send+" --report "+reportPath, "final member-001/usd 10.00 USD", "final member-002/usd 5.25 USD")
	expectOutput(t, send+" --report "+reportPath, "final member-002/usd 5.25 USD (already sent)")
	if report, err := os.ReadFile(reportPath); !strings.Contains(string(report), "final,true,usd,member-002,usd,5.25,USD,'=Bo,") {
		t.Errorf("expected a final row with an escaped memo, actual %q and error %v", report, err)
	}

	saved := "\uFEFFPayroll January;;;;;\r\n\r\nMemo;Currency;AMOUNT;Credit Account;Creditor;Debit Account\r\n" +
		"Ada;USD;10,00;usd;member-001;usd\r\n;;;;;\r\nAda;usd;10;usd;member-001;usd\r\n=Bo;USD;5,25;usd;member-002;usd\r\n"
	sendSaved := newFileCommand(t, saved)
	expectOutput(t, sendSaved, "5.25 USD (already sent)")
	expectOutput(t, strings.Replace(send, "January", "JANUARY\t", 1)+" --json", `"already_sent": true`)
	expectError(t, strings.Replace(send, "--reference January ", "", 1), "needs a --reference")
	expectError(t, strings.Replace(send, "January", "\t", 1), "needs a --reference")
	expectOutput(t, "account usd", "Balance: 999974.75 USD")
	expectOutput(t, strings.Replace(send, "January", "February", 1)+" --json --allow-equal-payments", `"already_sent": false`)
	expectOutput(t, "account usd", "Balance: 999949.50 USD")
}

func TestChangedFileSendsNothing(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	const first, second, third = "usd,member-001,usd,300,USD,One\n", "usd,member-001,usd,300,USD,Two\n", "usd,member-002,usd,1,USD,\n"
	expectOutput(t, newFileCommand(t, payrollHeader+first+second), "final")
	for rows, expected := range map[string]string{
		second + first:         "another memo",
		third + first + second: "another creditor",
		second:                 "belongs to a file with more",
		first + strings.Replace(second, "300", "301", 1) + third: "another amount",
		first + strings.Replace(second, "001", "002", 1):         "another creditor",
		first + strings.Replace(second, "001,usd", "001,eur", 1): "another credit_account",
	} {
		expectError(t, newFileCommand(t, payrollHeader+rows)+" --retry-rejected", expected)
	}
	expectOutput(t, newFileCommand(t, payrollHeader+first+second+third), "final member-002/usd")
	expectOutput(t, "account usd", "Balance: 999399.00 USD")
}

func TestFileThatRelease010StartedIsRefused(t *testing.T) {
	t.Parallel()
	// Release 0.1.0 derives these IDs for the first row, under the reference January and under none.
	for _, id := range []string{"b2ef7583-93d3-4acb-aa87-e10c762e91e1", "62b53d06-e11e-4cfd-a0ca-4b503268249f"} {
		startLedger(t, 1).StartFinalizingWithHeartbeat()
		expectOutput(t, "transfer --from usd --to member-001/usd --amount 10 --currency USD --memo Ada --id "+id, "Status: final")
		expectError(t, newFileCommand(t, payrollHeader+payrollRows), "finish the file with that release")
	}
}

func TestControlSumDetectsMissingRows(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	send := newFileCommand(t, "memo,debit_account,creditor,credit_account,currency,amount\nAda,usd,member-001,usd,USD,20\nBo,usd,member-002,usd,USD,5.25")
	expectError(t, send, "may be truncated")
	expectError(t, send+" --control-sum 35.25", "add up to 25.25")
	expectError(t, send+" --control-sum 25,25", "is not a decimal number")
	expectOutput(t, send+" --control-sum 25.250", "final member-002/usd")
	expectOutput(t, "account usd", "Balance: 999974.75 USD")
}

func TestReportRejectsOnlyWhatNoRerunPays(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	editMembers(t, ledger.Nodes[0], func(members []client.Member) {
		members[0].BIC, members[1].BIC, members[2].ClearingID = "LAAASEL0", "LAABUSL0", "000000010"
	})
	fixture, err := os.ReadFile(messagePath)
	if err != nil {
		t.Fatal(err)
	}
	message := strings.NewReplacer("KWD", "EUR", "1.005", "1.05", "34.955", "35", ">0002<", "> 0002 <").Replace(string(fixture))
	for _, test := range []struct{ old, replacement, expectedReport, expectedError string }{
		{">35<", ">36<", "GrpSts>RJCT Cd>AM10", "CtrlSum"},
		{"CLRG", "COVE", "GrpSts>RJCT Cd>AG03 Cd>AG03", "SttlmMtd"},
		{"<SttlmInf>", "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><SttlmInf>", "GrpSts>PDNG Cd>DT01 Cd>DT01", "in the future"},
		{"LAAASEL0XXX", "DEUTDEFF", "OrgnlEndToEndId> 0002  TxSts>ACSC", "1 of 2 payments were not paid"},
		{"PAY-2030-01", "RESENT", "GrpSts>ACSC OrgnlEndToEndId>0001 TxSts>ACSC OrgnlEndToEndId> 0002  TxSts>ACSC", "<nil>"},
		{">35<", ">36<", "GrpSts>PDNG Cd>AM10", "CtrlSum"},
		{"<RmtInf>", "<UltmtCdtr><Nm>Other</Nm></UltmtCdtr><RmtInf>", "", "transaction 1: it was sent with another memo"},
	} {
		reportPath := filepath.Join(t.TempDir(), "status.xml")
		_, err := runCommand(t, newFileCommand(t, strings.Replace(message, test.old, test.replacement, 1))+" --report "+reportPath)
		report, _ := os.ReadFile(reportPath) // An absent report has no fields.
		fields := regexp.MustCompile(`<(GrpSts|TxSts|Cd|OrgnlEndToEndId)>[^<]*`).FindAllString(string(report), -1)
		if actual := strings.ReplaceAll(strings.Join(fields, " "), "<", ""); actual != test.expectedReport || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("expected %+v, actual report %q and error %v", test, actual, err)
		}
	}
	expectOutput(t, "account eur", "Balance: 999998.95 EUR")
}

func TestInvalidFileSendsNothing(t *testing.T) {
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	for lastRow, expected := range map[string]string{
		`usd,member-001,usd,"1,234",USD,`: `row 5: ambiguous amount: "1,234"`,
		"usd,member-001,absent,1,USD,":    "row 5: account member-001/absent does not exist",
		"usd,nobody,usd,1,USD,":           `row 5: creditor "nobody"`,
	} {
		expectError(t, newFileCommand(t, payrollHeader+payrollRows+lastRow+"\n"), expected)
	}
	expectError(t, "transfer --file payroll.csv --amount 5", "[amount file] were all set")
	expectError(t, "transfer --to member-001/usd", `"amount", "currency", "from" not set`)
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
}

func TestFileWithASuspendedCreditorSendsNothing(t *testing.T) {
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	editMembers(t, ledger.Nodes[0], func(members []client.Member) { members[2].State = "suspended" })
	expectError(t, newFileCommand(t, payrollHeader+payrollRows), "row 4: creditor member-002 is suspended")
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
}

func TestRejectedRowIsSentAgainOnlyOnRequest(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	send := newFileCommand(t, payrollHeader+"usd,member-001,usd,1,USD,\nusd,member-001,usd,1000000,USD,\n")
	expectError(t, send, "1 of 2 payments were not paid")
	expectOutput(t, "account issue usd --amount 1 --currency USD", "Status: final")
	expectError(t, send, "1 of 2 payments were not paid")
	expectOutput(t, send+" --retry-rejected", "final member-001/usd 1000000.00 USD")
	expectOutput(t, send, "final member-001/usd 1000000.00 USD (already sent)")
	expectOutput(t, "account usd", "Balance: 0.00 USD")
}

func TestExpiredRowIsSentAgainOnlyOnRequest(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	original := newFileCommand(t, payrollHeader+"usd,member-001,usd,10,USD,Adda\n")
	corrected := newFileCommand(t, payrollHeader+"usd,member-001,usd,10,USD,Ada\n")
	id := storeRows(t, ledger, original)[0].ID
	expireTransfer(ledger, id)
	stated := newFileCommand(t, "id,"+payrollHeader+id+",usd,member-001,usd,10,USD,Adda\n")
	for _, line := range []string{original, original + " --no-wait", stated} {
		expectError(t, line, "1 of 1 payments were not paid")
	}
	expectError(t, corrected, "add --retry-rejected")
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
	expectOutput(t, corrected+" --retry-rejected", protocol.DeriveRetryID(uuid.MustParse(id)).String()+" final")
	expectError(t, original+" --retry-rejected", "it was sent with another memo")
	expectOutput(t, "account usd", "Balance: 999990.00 USD")
}

func TestNodeWithoutOldHistorySendsNoFile(t *testing.T) {
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/transfers/known" {
			_ = json.NewEncoder(writer).Encode(client.IDList{IDs: strings.Split(request.URL.Query().Get("ids"), ",")})
			return
		} else if request.Method != http.MethodGet || !strings.HasPrefix(request.URL.Path, "/v1/transfers/") {
			ledger.Nodes[0].Handler.ServeHTTP(writer, request)
			return
		}
		writer.WriteHeader(http.StatusGone)
		fmt.Fprint(writer, `{"type":"urn:lindqvist:problem:history_pruned", "status": 410, "code": "history_pruned", "retryable": true, "available_from": {"position": 9, "time": "2030-01-02T00:00:00Z"}}`)
	})
	for _, content := range []string{formatRows("1"), addIDs(formatRows("1"))} {
		expectError(t, newFileCommand(t, content), "history before 2030-01-02T00:00:00Z")
	}
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
}

func TestInspectListsTransactionsAndChecksTotals(t *testing.T) {
	expectOutput(t, "iso20022 inspect --json "+messagePath,
		`"uetr": "`+transferID+`", "end_to_end_id": "0001", "amount": "33.95", "currency": "USD", "debtor_agent": "LAAASEL0XXX", "creditor_agent": "LAABUSL0"`,
		`"uetr": null, "end_to_end_id": "0002"`)
	message, err := os.ReadFile(messagePath)
	if err != nil {
		t.Fatal(err)
	}
	wrongSum := writeFile(t, "wrong.xml", []byte(strings.Replace(string(message), "34.955", "35", 1)))
	expectOutput(t, "iso20022 inspect "+wrongSum, "1.005 KWD")
	expectError(t, "iso20022 inspect --strict "+wrongSum, "CtrlSum")
}
