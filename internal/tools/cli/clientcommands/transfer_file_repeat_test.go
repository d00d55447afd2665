package clientcommands_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// newExportCommand returns the command for a file without a reference, with a new ID for each field of amounts.
func newExportCommand(t *testing.T, amounts string) string {
	return "transfer --file " + writeFile(t, "export.csv", []byte(addIDs(formatRows(strings.Fields(amounts)...))))
}

func TestFileWithNewIDsIsRefusedIfItRepeatsRowsOrAReference(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		amounts, flags string
		isRefused      bool
	}{
		"the same rows":         {"1 2 3 4", "", true},
		"half of its rows":      {"1 3 10 11", "", true},
		"a cumulative export":   {"10 3 11 12 2 13", "", true},
		"the same reference":    {"1", " --reference JANUARY", true},
		"one payment":           {"1", "", false},
		"another reference":     {"1", " --reference February", false},
		"one row of two":        {"1 10", "", false},
		"scattered equal rows":  {"1 10 11 3 12", "", false},
		"new rows of reference": {"10 11", " --reference January", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startLedger(t, 1).StartFinalizingWithHeartbeat()
			expectOutput(t, newExportCommand(t, "1 2 3 4")+" --reference January", "final")
			send := newExportCommand(t, test.amounts) + test.flags
			if test.isRefused {
				expectError(t, send, "it equals payment")
				expectOutput(t, "account usd", "Balance: 999990.00 USD")
				send += " --allow-equal-payments"
			}
			expectOutput(t, send, "final")
		})
	}
}

func TestFileWithIDsMayGainAnEqualRow(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	content := addIDs(formatRows("1", "2"))
	expectOutput(t, newFileCommand(t, content), "final")
	_, rows, _ := strings.Cut(addIDs(formatRows("1", "2")), "\n")
	require.Equal(t, "final final final final", formatStatuses(runFile(t, newFileCommand(t, content+rows))))
}

func TestExportIsNotPaidIfTheFirstOneBecomesFinalAfterItsCheck(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	payFirst := sync.OnceFunc(func() { expectOutput(t, newExportCommand(t, "1 2")+" --api-url "+ledger.Nodes[0].URL, "final") })
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/transfers/bulk" {
			payFirst()
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	expectError(t, newExportCommand(t, "1 2"), "equals payment")
	expectOutput(t, "account usd", "Balance: 999997.00 USD")
}

func TestExportIsNotPaidWhileTheFirstOneIsPending(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewLedgerWithSecondary(t))
	runFile(t, newExportCommand(t, "1 2")+" --no-wait")
	first := ledger.DelayBatches(2)
	send := newExportCommand(t, "1 2") + " --api-url " + ledger.Nodes[1].URL
	runFile(t, send+" --no-wait")
	ledger.CommitDelayedBatches(first)
	ledger.StartFinalizingWithHeartbeat()
	require.Equal(t, "rejected/AM05 rejected/AM05", formatStatuses(runFile(t, send)))
	expectError(t, send+" --retry-rejected", "it equals payment")
}

func TestExportOfAPartlyPaidFileIsRefused(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	const amounts = "1 2000000 3000000"
	require.Equal(t, "final rejected/AM04 rejected/AM04", formatStatuses(runFile(t, newExportCommand(t, amounts))))
	expectError(t, newExportCommand(t, amounts), "row 2: it equals payment")
	require.Equal(t, "rejected/AM04 rejected/AM04", formatStatuses(runFile(t, newExportCommand(t, "2000000 3000000"))))
}

func TestRowWithAnIDIsRetriedAfterItsEqualRowWasDeleted(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	lines := strings.SplitAfter(addIDs(formatRows("600000", "600000")), "\n")
	require.Equal(t, "final rejected/AM04", formatStatuses(runFile(t, newFileCommand(t, strings.Join(lines, "")))))
	expectOutput(t, "account issue usd --amount 200000 --currency USD", "Status: final")
	require.Equal(t, "final", formatStatuses(runFile(t, newFileCommand(t, lines[0]+lines[2])+" --retry-rejected")))
}

func TestRetryPassesTheEqualPaymentsThatItsAttemptPassed(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	formatCommand := func(lines ...string) string {
		return "transfer --retry-rejected --file " + writeFile(t, "export.csv", []byte(strings.Join(lines, "")))
	}
	lines := strings.SplitAfter(addIDs(formatRows("400000", "400000", "400000", "400000")), "\n")
	require.Equal(t, "final final rejected/AM04 rejected/AM04", formatStatuses(runFile(t, formatCommand(lines...))))
	retry := formatCommand(lines[0], lines[3], lines[4])
	require.Equal(t, "rejected/AM04 rejected/AM04", formatStatuses(runFile(t, retry)))
	expectOutput(t, "account issue usd --amount 900000 --currency USD", "Status: final")
	expectError(t, newExportCommand(t, "400000 400000"), "it equals payment")
	require.Equal(t, "final final", formatStatuses(runFile(t, retry)))
}

func TestRetryDoesNotPassTheEqualPaymentsAfterItsAttempt(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	expectOutput(t, newExportCommand(t, "900000"), "final")
	send := newExportCommand(t, "200000 200001")
	require.Equal(t, "rejected/AM04 rejected/AM04", formatStatuses(runFile(t, send)))
	expectOutput(t, "account issue usd --amount 900000 --currency USD", "Status: final")
	require.Equal(t, "final final", formatStatuses(runFile(t, newExportCommand(t, "200000 200001"))))
	expectError(t, send+" --retry-rejected", "it equals payment")
}

func TestMessageWithNewUETRsIsRefusedUnderItsMessageID(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewMessageLedger(t, 1))
	ledger.StartFinalizingWithHeartbeat()
	formatCommand := func(messageID, remittance string) string {
		replacer := strings.NewReplacer(apitest.FormatUETR(1), uuid.NewString(), "<MsgId>M1", "<MsgId>"+messageID, "Salary", remittance)
		message := replacer.Replace(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)))
		return "transfer --file " + writeFile(t, "message.xml", []byte(message))
	}
	expectOutput(t, formatCommand("M1", "Salary"), "final")
	expectOutput(t, formatCommand("M2", "Salary"), "final")
	expectOutput(t, formatCommand("M1", "Bonus"), "final")
	advanceDays(ledger, 30)
	expectError(t, formatCommand("M1", "Salary"), "it equals payment")
}

func TestLateRunOfAFileWithIDsDoesNotPayWhatALaterFilePaid(t *testing.T) {
	t.Parallel()
	const row = ",member-001,usd,1,USD,\n"
	for name, formatLateRow := range map[string]func(firstRow string) string{
		"retried": func(firstRow string) string { return strings.Replace(firstRow, "payroll", "usd", 1) },
		"unsent": func(firstRow string) string {
			return strings.Replace(firstRow, ",1,", ",2,", 1) + transferID + ",usd" + row
		},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := startLedger(t, 1)
			ledger.StartFinalizingWithHeartbeat()
			expectOutput(t, "account open payroll --currency USD", "Status: final")
			firstRow := uuid.NewString() + ",payroll" + row
			require.Equal(t, "rejected/AM04", formatStatuses(runFile(t, newFileCommand(t, "id,"+payrollHeader+firstRow))))
			expectOutput(t, strings.Replace(newAmountsCommand(t, "1"), "January", "urgent", 1), "final")
			advanceDays(ledger, 6)
			expectError(t, newFileCommand(t, "id,"+payrollHeader+formatLateRow(firstRow))+" --retry-rejected", "it equals payment")
		})
	}
}

func TestLateRetryOfAnExpiredRowCountsPaymentsBeforeItsEntry(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	send := newExportCommand(t, "1")
	id := runFile(t, send+" --no-wait")[0].ID
	ledger.DelayBatches(1)
	ledger.StartFinalizingWithHeartbeat()
	expectOutput(t, newAmountsCommand(t, "1"), "final")
	advanceDays(ledger, 6)
	ledger.WaitUntilStatus(ledger.Nodes[0], id, client.StatusExpired)
	expectError(t, send+" --retry-rejected", "it equals payment")
}

func TestTwoRowsWithOneIDAreRefused(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	const row = ",usd,member-001,usd,600000,USD,\n"
	results := runFile(t, newAmountsCommand(t, "600000 600000"))
	require.Equal(t, "final rejected/AM04", formatStatuses(results))
	unusedRetryID := protocol.DeriveRetryID(uuid.MustParse(transferID)).String()
	expectError(t, newFileCommand(t, "id,"+payrollHeader+results[0].ID+row+row)+" --retry-rejected", "row 3: it shares the ID")
	for _, ids := range [][2]string{{results[1].ID, results[1].RetryID}, {transferID, unusedRetryID}} {
		expectError(t, "transfer --file "+writeFile(t, "bonus.csv", []byte("id,"+payrollHeader+ids[0]+row+ids[1]+row)), "row 3: it shares the ID")
	}
}

func TestAllowedEqualPaymentIsNotRepeatedUnderAMistypedReference(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	send := "transfer --file " + writeFile(t, "rent.csv", []byte(formatRows("1"))) + " --reference "
	expectOutput(t, send+"first", "final")
	expectOutput(t, send+"second --allow-equal-payments", "final")
	_, err := runCommand(t, send+"secnod --allow-equal-payments")
	boundedFlag := regexp.MustCompile(`--allow-equal-payments-before [^ ,]+`).FindString(fmt.Sprint(err))
	require.NotEmpty(t, boundedFlag, err)

	expectOutput(t, send+"third "+boundedFlag, "final")
	advanceDays(ledger, 1)
	expectError(t, send+"third- "+boundedFlag, "it equals payment")
	for _, reference := range []string{"monday", "tuesday"} {
		expectOutput(t, send+reference+" --allow-equal-payments", "final")
		advanceDays(ledger, 1)
	}
	expectOutput(t, "account usd", "Balance: 999995.00 USD")
}

func TestRowWhoseOrdinalAnotherRowTookIsPaidByALaterFile(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	expectOutput(t, "account open payroll --currency USD", "Status: final")
	require.Equal(t, "rejected/AM04 rejected/AM04", formatStatuses(runFile(t, newFileCommand(t, strings.ReplaceAll(formatRows("2", "3"), "\nusd", "\npayroll")))))
	expectOutput(t, newAmountsCommand(t, "3!"), "final")
	expectOutput(t, strings.Replace(newAmountsCommand(t, "2"), "January", "February", 1), "final")
}

func TestCancellationFailsIfAPendingRowPaysMeanwhile(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	send := newExportCommand(t, "1 2")
	runFile(t, send+" --no-wait")
	resumeFinality := sync.OnceFunc(ledger.StartFinalizingWithHeartbeat)
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			resumeFinality()
			ledger.WaitUntilStatus(ledger.Nodes[0], runFile(t, send+" --dry-run --api-url "+ledger.Nodes[0].URL)[1].ID, client.StatusFinal)
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	for range 2 {
		expectError(t, send+" --cancel", "2 of 2 payments were paid or reserved before their cancellation")
	}
}

func TestCancellationInAStallIsStoredAtOnce(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	send := newExportCommand(t, "1")
	runFile(t, send+" --no-wait")
	ledger.DelayBatches(1)
	resumeFinality := sync.OnceFunc(ledger.StartFinalizingWithHeartbeat)
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/barriers" {
			require.Equal(t, "rejected/DS02", formatStatuses(runFile(t, send+" --dry-run --api-url "+ledger.Nodes[0].URL)))
		}
		if ledger.Nodes[0].Handler.ServeHTTP(writer, request); request.URL.Path == "/v1/cancellations" {
			resumeFinality()
		}
	})
	output := expectOutput(t, send+" --cancel --timeout 20s", "rejected DS02")
	require.Equal(t, 1, strings.Count(output, "DS02"), "the retry ID stays unused")
}

func TestControlSumConfirmsOnlyACutAmount(t *testing.T) {
	t.Parallel()
	startLedger(t, 1)
	for lastColumn, lastCell := range map[string]string{"memo": `"say "`, "id": "", "debtor": "member-000", "expires_at": ""} {
		content := "debit_account,creditor,credit_account,amount,currency," + lastColumn + "\nusd,member-001,usd,1,USD," + lastCell
		expectError(t, newFileCommand(t, content)+" --control-sum 1 --dry-run", "no sum confirms its "+lastColumn)
	}
	const start = "debit_account,creditor,amount,currency,credit_account\nusd,member-001,1,USD,"
	expectError(t, newFileCommand(t, start+"usd")+" --control-sum 1 --dry-run", "no sum confirms its credit_account")
	expectOutput(t, newFileCommand(t, start+`"usd"`)+" --control-sum 1 --dry-run", "unsent")
}

func TestTimeWithoutAUTCOffsetNeedsATimeZone(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewMessageLedger(t, 1))
	deadline := "<XpryDtTm>" + ledger.GetTime().UTC().Add(time.Hour).Format("2006-01-02T15:04:05") + "</XpryDtTm></GrpHdr>"
	send := newFileCommand(t, strings.Replace(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)), "</GrpHdr>", deadline, 1)) + " --dry-run"
	expectError(t, send, "name the zone with --time-zone")
	expectError(t, send+" --time-zone Asia/Tokyo", "TM01")
	expectError(t, send+" --time-zone Atlantis", "--time-zone: unknown time zone")
	expectOutput(t, send+" --time-zone UTC", "unsent")
}

func TestAllowedEqualPaymentIsNotRepeatedWhileItIsPending(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	row := client.TransferRequest{
		ID: transferID, DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD",
		DuplicateCheck: &client.DuplicateCheck{Origin: "first", AllowsEqualPayments: true},
	}
	_, err := ledger.Nodes[0].Client.SubmitTransfer(t.Context(), row, client.Options{})
	require.NoError(t, err)
	resumeFinality := sync.OnceFunc(ledger.StartFinalizingWithHeartbeat)
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/barriers" {
			resumeFinality()
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	expectError(t, newExportCommand(t, "1")+" --allow-equal-payments --no-wait", "it equals payment "+transferID)
}

func TestSeparatePaymentDoesNotHideARepeatedReference(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	for _, flags := range []string{" --reference January", "", " --reference February"} {
		expectOutput(t, newExportCommand(t, "1")+flags, "final")
	}
	expectError(t, newExportCommand(t, "1")+" --reference January", "it equals payment")
	expectOutput(t, "account usd", "Balance: 999997.00 USD")
	expectOutput(t, newExportCommand(t, "1")+" --reference March", "final")
}

func TestCancellationAtALaggingNodeFindsThePaidRetryOfACancelledRow(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	send := newExportCommand(t, "1")
	expectOutput(t, send+" --cancel", "DS02")
	require.Equal(t, "final", formatStatuses(runFile(t, send+" --retry-rejected")))
	hideEntries(t, ledger, 0, "/v1/barriers")
	expectError(t, send+" --cancel", "paid or reserved before their cancellation")
}

// Release 0.4.0 sent both files without comparing them, as these requests without an origin do.
func TestRetryOfAnUncheckedExportIsRefused(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	var send string
	for _, expectedStatus := range []client.Status{client.StatusFinal, client.StatusRejected} {
		content := "id,debit_account,creditor,credit_account,amount,currency\n"
		for _, amount := range []string{"400000", "400001"} {
			transfer := client.TransferRequest{
				ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: amount, Currency: "USD", DuplicateCheck: &client.DuplicateCheck{},
			}
			operation, err := ledger.Nodes[0].Client.SubmitTransfer(t.Context(), transfer, client.Options{Wait: true})
			require.NoError(t, err)
			require.Equal(t, expectedStatus, operation.Status)
			content += fmt.Sprintf("%s,usd,member-001,usd,%s,USD\n", transfer.ID, amount)
		}
		send = newFileCommand(t, content)
	}
	expectOutput(t, "account issue usd --amount 900000 --currency USD", "Status: final")
	expectError(t, send+" --retry-rejected", "it equals payment")
}
