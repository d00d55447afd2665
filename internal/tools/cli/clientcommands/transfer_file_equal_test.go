package clientcommands_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// addIDs gives each row of the CSV file content a new ID.
func addIDs(content string) string {
	return "id," + regexp.MustCompile(`\n.`).ReplaceAllStringFunc(content, func(start string) string { return "\n" + uuid.NewString() + "," + start[1:] })
}

func TestVariantOfAPaidFileSendsNothing(t *testing.T) {
	t.Parallel()
	type run struct{ flags, content string }
	rows, longerRows := formatRows("1", "2"), formatRows("4", "2", "1")
	for name, runs := range map[string][2]run{
		"another counter":        {{" --reference run-101", rows}, {" --reference run-1001", longerRows}},
		"another reference":      {{" --reference payroll-01", rows}, {" --reference salaries", longerRows}},
		"mistyped and reordered": {{" --reference payroll-01", rows}, {" --reference payrol-01", longerRows}},
		"added IDs":              {{" --reference payroll-01", rows}, {"", addIDs(longerRows)}},
		"removed IDs":            {{" --reference payroll-01", addIDs(rows)}, {" --reference payroll-01", longerRows}},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := startLedger(t, 1)
			ledger.StartFinalizingWithHeartbeat()
			formatCommand := func(file run) string {
				return "transfer --file " + writeFile(t, "payments", []byte(file.content)) + file.flags
			}
			paid, ledgerSize := runFile(t, formatCommand(runs[0])), getLedgerSize(t, ledger)
			_, err := runCommand(t, formatCommand(runs[1]))
			require.ErrorContains(t, err, "row 3: it equals payment "+paid[1].ID+", which was paid at "+paid[1].Time.UTC().Format(time.RFC3339))
			require.ErrorContains(t, err, "row 4: it equals payment "+paid[0].ID)
			require.ErrorContains(t, err, "--allow-equal-payments")
			require.Equal(t, ledgerSize, getLedgerSize(t, ledger))

			require.Equal(t, "final final final", formatStatuses(runFile(t, formatCommand(runs[1])+" --allow-equal-payments")))
			expectOutput(t, formatCommand(runs[1]), "(already sent)")
			expectOutput(t, "account usd", "Balance: 999990.00 USD")
		})
	}
}

// advanceDays moves the time of ledger, which is finalizing, and the clock of its first node.
func advanceDays(ledger *apitest.Ledger, dayCount time.Duration) {
	ledger.AdvanceTime(dayCount * 24 * time.Hour)
	ledger.CommitOperations()
	ledger.Nodes[0].SetClockOffset(time.Until(ledger.GetTime()))
}

func TestWeeklyPayrollUnderANewReferenceNeedsNoFlag(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	send := "transfer --file " + writeFile(t, "payroll.csv", []byte(payrollHeader+payrollRows)) + " --reference "
	for _, reference := range []string{"run-101", "run-1001", "run-1002"} {
		require.Equal(t, "final final final", formatStatuses(runFile(t, send+reference)))
		advanceDays(ledger, 7)
	}
	expectOutput(t, send+"run-101", "(already sent)")
	expectOutput(t, "account usd", "Balance: 999924.25 USD")
}

func TestUnfinishedFileDoesNotPayWhatALaterFilePaidForIt(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	send := newAmountsCommand(t, "1")
	runWithoutTransfers(t, ledger, send)
	expectOutput(t, strings.Replace(send, "January", "remainder", 1), "final")
	advanceDays(ledger, 30)
	expectError(t, send, "row 2: it equals payment")
}

func TestEqualRowsWithAndWithoutAnIDAreRefused(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	send := newFileCommand(t, "id,"+payrollHeader+transferID+",usd,member-001,usd,1,USD,\n,usd,member-001,usd,1,USD,\n")
	expectError(t, send, "row 3: it equals row 2, and only one of them has an ID")
	require.Equal(t, "final final", formatStatuses(runFile(t, send+" --allow-equal-payments")))
}

func TestMistypedReferenceDoesNotPayARetriedFileAgain(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	send, _ := rejectForLackOfFunds(t)
	expectOutput(t, send+" --retry-rejected", " final ")
	expectError(t, strings.Replace(send, "--reference January", "--reference January.", 1), "it equals payment")
	expectOutput(t, "account payroll", "Balance: 9.00 USD")
}

func TestMistypedReferenceDoesNotPayAMessageAgain(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	message := regexp.MustCompile(`<UETR>.*?</UETR>`).ReplaceAllString(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)), "")
	submitMessage := func(options client.MessageOptions) error {
		_, err := ledger.Nodes[0].Client.SubmitMessage(t.Context(), []byte(message), options, client.Options{Wait: true})
		return err
	}
	require.NoError(t, submitMessage(client.MessageOptions{Reference: "batch-17"}))
	err := submitMessage(client.MessageOptions{Reference: "bacth-17"})
	require.ErrorContains(t, err, "?allow_equal_payments=true")
	require.True(t, client.HasCode(err, client.CodeEqualPayment))
	require.NoError(t, submitMessage(client.MessageOptions{Reference: "bacth-17", AllowsEqualPayments: true}))
}

func TestRejectedReturnIsRetriedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	ledger.StartFinalizingWithHeartbeat()
	selectNode(t, ledger.Nodes[0])
	expectOutput(t, newFileCommand(t, apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1))), "final")
	ledger.AdvanceTime(0) // It returns once the commit in progress has reached every node.
	selectNode(t, ledger.Nodes[1])
	expectOutput(t, "transfer --from usd --to member-000/usd --amount 1000007 --currency USD --id "+transferID, "final")
	formatCommand := func(amount string) string {
		return newFileCommand(t, apitest.FormatReturnMessage(apitest.FormatReturn("R1", 1, amount)))
	}
	require.Equal(t, "rejected/AM04", formatStatuses(runFile(t, formatCommand("4"))))
	expectError(t, formatCommand("1"), "add --retry-rejected")
	for range 2 {
		require.Equal(t, client.StatusFinal, runFile(t, formatCommand("1")+" --retry-rejected")[0].Status)
	}
	expectOutput(t, "account usd", "Balance: 2.00 USD")
}

func TestDryRunNeedsOnlyTheScopeRead(t *testing.T) {
	token, err := startLedger(t, 1).Nodes[0].Client.CreateToken(t.Context(), client.TokenRequest{Name: "viewer", Scopes: []client.Scope{client.ScopeRead}})
	require.NoError(t, err)
	setAPIToken(t, token.Secret)
	var stderr strings.Builder
	_, err = runCommandWithStderr(t, newFileCommand(t, payrollHeader+payrollRows)+" --dry-run", &stderr)
	require.NoError(t, err)
	require.Contains(t, stderr.String(), "not compared with recent payments")
}

func TestReturnFindsARetriedOriginalByItsUETR(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewMessageLedger(t, 2))
	ledger.StartFinalizingWithHeartbeat()
	message := apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1))
	expectError(t, newFileCommand(t, strings.Replace(message, "10.00", "2000000", 1)), "were not paid")
	expectOutput(t, newFileCommand(t, message)+" --retry-rejected", "final")
	ledger.AdvanceTime(0) // It returns once the commit in progress has reached every node.
	selectNode(t, ledger.Nodes[1])
	expectOutput(t, newFileCommand(t, apitest.FormatReturnMessage(apitest.FormatReturn("R1", 1, "4"))), "final")
}
