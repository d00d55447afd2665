package clientcommands_test

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestLaterEqualPaymentDoesNotHideARepeatedFile(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		first, second, export string
		isRefused             bool
	}{
		"a hidden payment":        {"1 2 3", "10 2", "1 2 3 4 5 6 7", true},
		"a hidden unpaid attempt": {"1 1500000 3", "10 1500000", "1 1500000 3 4 5 6 7", true},
		"scattered equal rows":    {"1 2 3", "10 1", "1 3 4 5 6 7", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startLedger(t, 1).StartFinalizingWithHeartbeat()
			runFile(t, newExportCommand(t, test.first))
			expectOutput(t, "account issue usd --amount 900000 --currency USD", "Status: final")
			require.Equal(t, "final final", formatStatuses(runFile(t, newExportCommand(t, test.second))))
			if send := newExportCommand(t, test.export); test.isRefused {
				expectError(t, send, "it equals payment")
			} else {
				expectOutput(t, send, "final")
			}
		})
	}
}

// runAtBothNodes sends two exports of rows through the two nodes of a member, and executes them in one slot. The first
// row lacks the funds that the last one provides. It returns the command of the export that executes first.
func runAtBothNodes(t *testing.T, middleRows, flags string) string {
	ledger := connectLedger(t, apitest.NewLedgerWithSecondary(t))
	rows := "payroll,member-001,usd,5,USD,\n" + middleRows + "usd,member-000,payroll,20,USD,\n"
	expectOutput(t, "account open payroll --currency USD --no-wait", "Status: pending")
	ledger.CommitDelayedBatches(ledger.DelayBatches(1))
	var lines [2]string
	var batches []*protocol.Batch
	for index, node := range ledger.Nodes {
		// A further row keeps the two files from having the same content.
		content := addIDs(payrollHeader + rows + strings.Repeat("usd,member-002,usd,7,USD,\n", index))
		lines[index] = "transfer --file " + writeFile(t, "export.csv", []byte(content)) + flags
		batches = append(batches, ledger.DelayBatches(len(runFile(t, lines[index]+" --no-wait --api-url "+node.URL)))...)
	}
	ledger.CommitDelayedBatches(batches)
	ledger.StartFinalizingWithHeartbeat()
	first, second := runFile(t, lines[0]), runFile(t, lines[1])
	require.Equal(t, []any{"AM04", client.StatusFinal, first[0].Time}, []any{first[0].Reason, second[0].Status, second[0].Time})
	return lines[0]
}

func TestRetryDoesNotPassALaterPaymentInTheSlotOfItsAttempt(t *testing.T) {
	t.Parallel()
	expectError(t, runAtBothNodes(t, "", " --reference January")+" --retry-rejected", "row 2: it equals payment")
}

func TestRetryDoesNotPayTheOneRowThatAConcurrentExportPaid(t *testing.T) {
	t.Parallel()
	expectError(t, runAtBothNodes(t, "usd,member-001,usd,1,USD,\n", "")+" --retry-rejected", "row 2: it equals payment")
}

func TestRetryPassesASeparatePaymentThatEqualsOnlyItsRow(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	send := newExportCommand(t, "600000 600000 1")
	require.Equal(t, "final rejected/AM04 final", formatStatuses(runFile(t, send)))
	expectOutput(t, "account issue usd --amount 900000 --currency USD", "Status: final")
	expectOutput(t, newExportCommand(t, "10 600000 11"), "final")
	require.Equal(t, "final final final", formatStatuses(runFile(t, send+" --retry-rejected")))
}

func TestExportIsRefusedIfATokenLimitLetOnlyOneRowPay(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	output := expectOutput(t, "token create clerk --scopes submit,read --per-payment USD=100")
	token := " --token-file " + writeFile(t, "clerk", regexp.MustCompile(`Token: +(\S+)`).FindSubmatch([]byte(output))[1])
	send := newExportCommand(t, "50 200 300")
	require.Equal(t, "final refused/AM02 refused/AM02", formatStatuses(runFile(t, send+token)))
	for _, amounts := range []string{"50 200 300", "300 200 50"} {
		expectError(t, newExportCommand(t, amounts), "it equals payment")
	}
	require.Equal(t, "final final final", formatStatuses(runFile(t, send)))
}

func TestCommandOfRelease040DoesNotPayAnExport(t *testing.T) {
	runOnReleases(t, []string{"0.4.0"}, func(t *testing.T, _ string, released releasedCommand) {
		startLedger(t, 1).StartFinalizingWithHeartbeat()
		requireOutput := func(line, expected string) {
			output, _ := released.runLine(t, line) // A rejection fails the command.
			require.Contains(t, output, expected)
		}
		requireOutput(newExportCommand(t, "1 2 3"), "Payments: 3 final")
		requireOutput(newExportCommand(t, "1 2 3"), "nothing was sent")
		requireOutput(newExportCommand(t, "1 10"), "Payments: 2 final")
		requireOutput(newExportCommand(t, "1 2 3")+" --allow-equal-payments", "Payments: 3 final")

		equalRows := newExportCommand(t, "400000 400000 400000 400000")
		requireOutput(equalRows, "Payments: 2 final, 2 rejected")
		expectOutput(t, "account issue usd --amount 900000 --currency USD", "Status: final")
		requireOutput(equalRows+" --retry-rejected", "Payments: 4 final")
	})
}

func TestRequestOfRelease040IsComparedWithOtherStatedIDs(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	paid := runFile(t, newExportCommand(t, "1 2"))
	findPayments := func(earlierID string, amounts ...string) []client.EqualPayment {
		var rows []client.TransferRequest
		for _, amount := range amounts {
			rows = append(rows, client.TransferRequest{
				DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: amount, Currency: "USD", DuplicateCheck: &client.DuplicateCheck{EarlierID: earlierID},
			})
		}
		payments, err := ledger.Nodes[0].Client.FindEqualPayments(t.Context(), rows)
		require.NoError(t, err)
		return payments
	}
	require.Len(t, findPayments("", "1", "2"), 2)
	require.Empty(t, findPayments("", "1", "10"), "one equal payment is separate")
	require.Empty(t, findPayments(paid[0].ID, "1", "1"), "the payment is a row of the same file")
}

func TestRetryOfAnUncheckedExportIsRefusedUnderTheReferenceOfThePaidFile(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	expectOutput(t, newExportCommand(t, "600000")+" --reference January", "final")
	unchecked := client.TransferRequest{ // The command of release 0.4.0 states no origin.
		ID: transferID, DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "600000", Currency: "USD", DuplicateCheck: &client.DuplicateCheck{},
	}
	attempt, err := ledger.Nodes[0].Client.SubmitTransfer(t.Context(), unchecked, client.Options{Wait: true})
	require.NoError(t, err)
	require.Equal(t, "AM04", attempt.Reason)
	expectError(t, newFileCommand(t, "id,"+payrollHeader+transferID+",usd,member-001,usd,600000,USD,\n")+" --retry-rejected", "it equals payment")
}

func TestUnrelatedEntriesDoNotEndTheSearchForEqualOnes(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	amounts := []string{"1", "1"}
	for amount := range 60 {
		amounts = append(amounts, strconv.Itoa(100+amount))
	}
	content := addIDs(formatRows(amounts...))
	firstID := runFile(t, newFileCommand(t, content))[0].ID
	expectError(t, newFileCommand(t, strings.Replace(content, firstID, transferID, 1)), "it equals payment "+firstID)
	expectError(t, newExportCommand(t, "1 1 2 3 4"), "it equals payment")
}

func TestCancellationOfAReplacedIDDoesNotLetItsRetryPayAgain(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	content := addIDs(formatRows("1", "1"))
	firstID := runFile(t, newFileCommand(t, content))[0].ID
	send := newFileCommand(t, strings.Replace(content, firstID, transferID, 1))
	expectOutput(t, send+" --cancel", "DS02")
	expectError(t, send+" --retry-rejected", "it equals payment "+firstID)
}

func TestCorrectedRetryDoesNotPassThePaymentsBeforeItsAttempt(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	lines := strings.SplitAfter(addIDs(formatRows("1", "2000000")), "\n")
	require.Equal(t, "final rejected/AM04", formatStatuses(runFile(t, newFileCommand(t, strings.Join(lines, "")))))
	expectError(t, newFileCommand(t, lines[0]+strings.Replace(lines[2], ",2000000,", ",1,", 1))+" --retry-rejected", "it equals payment")
}

func TestManyEqualRowsAreRetriedAfterThePaidOneWasDeleted(t *testing.T) {
	t.Parallel()
	const rowCount = 40 // It exceeds the equal entries that the node lists.
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	lines := strings.SplitAfter(addIDs(formatRows(slices.Repeat([]string{"600000"}, rowCount)...)), "\n")
	require.Equal(t, client.StatusFinal, runFile(t, newFileCommand(t, strings.Join(lines, "")))[0].Status)
	retries := runFile(t, newFileCommand(t, lines[0]+strings.Join(lines[2:], ""))+" --retry-rejected")
	require.Equal(t, rowCount-1, strings.Count(formatStatuses(retries), "rejected/AM04"))
}

func TestSeparateFilesOfOneRowAreNoRepeatedFile(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	for range 2 {
		expectOutput(t, newExportCommand(t, "1"), "final")
	}
	content := addIDs(formatRows("1"))
	expectOutput(t, newFileCommand(t, content), "final")
	require.Equal(t, "final final", formatStatuses(runFile(t, newFileCommand(t, content+transferID+",usd,member-001,usd,1,USD,\n"))))
}

// newRelease040Rows returns the requests of that command for a file with a new ID for each of amounts.
func newRelease040Rows(amounts ...string) (rows []client.TransferRequest) {
	for _, amount := range amounts {
		rows = append(rows, client.TransferRequest{
			ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: amount, Currency: "USD", DuplicateCheck: &client.DuplicateCheck{},
		})
	}
	return rows
}

func TestLaterEqualPaymentDoesNotHideAFileOfRelease040(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	_, err := ledger.Nodes[0].Client.SubmitTransfers(t.Context(), newRelease040Rows("1", "2", "3"), client.Options{Wait: true})
	require.NoError(t, err)
	expectOutput(t, newExportCommand(t, "10 2"), "final")
	expectError(t, newExportCommand(t, "1 2 3 4 5 6 7"), "it equals payment")
}

func TestRetryOfRelease040DoesNotCountTheAttemptsOfItsEqualRows(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	expectOutput(t, newExportCommand(t, "600000"), "final")
	rows := newRelease040Rows("500000", "500000", "600000")
	results, err := ledger.Nodes[0].Client.SubmitTransfers(t.Context(), rows, client.Options{Wait: true})
	require.NoError(t, err)
	for index, result := range results {
		require.Equal(t, "AM04", result.Reason)
		rows[index].ID = result.RetryID
	}
	payments, err := ledger.Nodes[0].Client.FindEqualPayments(t.Context(), rows)
	require.NoError(t, err)
	require.Empty(t, payments)
}

func TestRefusalForAnOverlappingFileDescribesItsPayment(t *testing.T) {
	t.Parallel()
	for policy, expected := range map[string]string{client.IncomingRequireAcceptance: "which was reserved", client.IncomingAutomatic: "whose retry"} {
		t.Run(policy, func(t *testing.T) {
			t.Parallel()
			ledger := startLedger(t, 2)
			ledger.StartFinalizingWithHeartbeat()
			setIncomingPolicy(t, ledger, policy)
			sendRows := func(content, flags string) {
				for _, result := range runFile(t, "transfer --no-wait --file "+writeFile(t, "export.csv", []byte(content))+flags) {
					_, err := ledger.Nodes[0].Client.GetTransfer(t.Context(), "member-000", result.ID, client.Options{Wait: true, SkipDecisions: true})
					require.NoError(t, err)
				}
			}
			amount := map[string]string{client.IncomingRequireAcceptance: "2", client.IncomingAutomatic: "2000000"}[policy]
			first, second := addIDs(formatRows("1", amount)), strings.SplitAfter(addIDs(formatRows("1", amount)), "\n")
			sendRows(first, "")
			sendRows(strings.Replace(first, ",2000000,", ",3,", 1), " --retry-rejected")
			sendRows(second[0]+second[1], "")
			expectError(t, newFileCommand(t, strings.Join(second, "")), expected)
		})
	}
}

func TestLaterEqualPaymentHidesNoFileFromARequestOfRelease040(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	expectOutput(t, newExportCommand(t, "1 2 3"), "final")
	expectOutput(t, newExportCommand(t, "10 2"), "final")
	for amounts, expectedCount := range map[string]int{"1 2 3 4 5 6 7": 3, "1 3 4 5 6 7": 0} {
		payments, err := ledger.Nodes[0].Client.FindEqualPayments(t.Context(), newRelease040Rows(strings.Fields(amounts)...))
		require.NoError(t, err)
		require.Len(t, payments, expectedCount, amounts)
	}
}

func TestRefusalForAHiddenPaymentStatesThatItIsReserved(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 2)
	ledger.StartFinalizingWithHeartbeat()
	setIncomingPolicy(t, ledger, client.IncomingRequireAcceptance)
	content := addIDs(formatRows("1", "1"))
	results := runFile(t, newFileCommand(t, content)+" --no-wait")
	ledger.WaitUntilStatus(ledger.Nodes[0], results[1].ID, client.StatusReserved)
	expectError(t, newFileCommand(t, strings.Replace(content, results[0].ID, transferID, 1)), results[0].ID+", which was reserved")
}

func TestRetryOfRelease040DoesNotCountTheAttemptOfACorrectedRow(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	expectOutput(t, newExportCommand(t, "600000"), "final")
	rows := newRelease040Rows("500000", "500000", "600000")
	results, err := ledger.Nodes[0].Client.SubmitTransfers(t.Context(), rows, client.Options{Wait: true})
	require.NoError(t, err)
	for index, result := range results {
		rows[index].ID = result.RetryID
	}
	rows[1].Amount = "5"
	payments, err := ledger.Nodes[0].Client.FindEqualPayments(t.Context(), rows)
	require.NoError(t, err)
	require.Empty(t, payments)
}

func TestKnownIssueAppendedRowsOfRelease040CountTheirOwnFile(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	_, err := ledger.Nodes[0].Client.SubmitTransfers(t.Context(), newRelease040Rows("1", "2"), client.Options{Wait: true})
	require.NoError(t, err)
	expectOutput(t, newExportCommand(t, "1 10"), "final")
	expectOutput(t, newExportCommand(t, "11 2"), "final")
	payments, err := ledger.Nodes[0].Client.FindEqualPayments(t.Context(), newRelease040Rows("1", "2", "3", "4", "5"))
	require.NoError(t, err)
	testtier.RequireKnownIssue(t, "release-4-append-counts-own-payments", len(payments) > 0)
}

func TestExportOfAnAppendedFileStillPaysAgainBehindAnEqualPayment(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	lines := strings.SplitAfter(addIDs(formatRows("1", "2", "3")), "\n")
	for rowCount := 1; rowCount <= 3; rowCount++ {
		send := "transfer --file " + writeFile(t, "appended.csv", []byte(strings.Join(lines[:1+rowCount], "")))
		require.Equal(t, rowCount, strings.Count(formatStatuses(runFile(t, send)), "final"))
	}
	require.Equal(t, "final final", formatStatuses(runFile(t, newExportCommand(t, "10 2"))))
	statuses := formatStatuses(runFile(t, newExportCommand(t, "1 2 3 4 5 6 7")))
	testtier.RequireKnownIssue(t, "export-resembles-separate-payments", strings.Count(statuses, "final") == 7)
}
