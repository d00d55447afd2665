package clientcommands_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	feeRow          = "usd,member-001,usd,1,USD,Fee,\n"
	bonusRow        = "usd,member-001,usd,2,USD,Bonus,\n"
	salaryRow       = "usd,member-002,usd,100,USD,Bo,\n"
	equalSalaryRow  = "usd,member-002,usd,100,USD,Ada,\n"
	overdueEqualRow = "usd,member-002,usd,100,USD,Ada,2001-01-01T00:00:00Z\n"
)

func newExpiryFileCommand(t *testing.T, rows string) string {
	return newFileCommand(t, "debit_account,creditor,credit_account,amount,currency,memo,expires_at\n"+rows)
}

// runWithApprovalThreshold runs rows with a token that needs an approval for each salary, and returns the statuses.
func runWithApprovalThreshold(t *testing.T, tokenName, rows string) string {
	output := expectOutput(t, "token create "+tokenName+" --scopes submit,read --approval-threshold USD=10")
	tokenPath := writeFile(t, tokenName, regexp.MustCompile(`Token: +(\S+)`).FindSubmatch([]byte(output))[1])
	return formatStatuses(runFile(t, newExpiryFileCommand(t, rows)+" --token-file "+tokenPath))
}

func TestRowMovedBehindAnEqualRowIsNotPaidAgain(t *testing.T) {
	for name, testCase := range map[string]struct{ rows, expectedStatuses string }{
		"conflicting inserted row": {equalSalaryRow + salaryRow, "final refused/AM05 unsent"},
		"refused inserted row":     {overdueEqualRow + salaryRow, "final refused/DT01 refused/NARR"},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := startLedger(t, 1)
			ledger.StartFinalizing()
			require.Equal(t, "final refused/AM02", runWithApprovalThreshold(t, "clerk", feeRow+salaryRow))
			salary := runFile(t, newExpiryFileCommand(t, feeRow+salaryRow))[1]
			hideOperations(t, ledger.Nodes[0], salary.ID)
			require.Equal(t, testCase.expectedStatuses, formatStatuses(runFile(t, newExpiryFileCommand(t, feeRow+testCase.rows))))
		})
	}
}

func TestRowMovedIntoAStartedSegmentIsNotPaidAgain(t *testing.T) {
	ledger := startLedger(t, 1)
	ledger.StartFinalizing()
	runWithApprovalThreshold(t, "clerk", feeRow+salaryRow)
	runWithApprovalThreshold(t, "second-clerk", feeRow+salaryRow+bonusRow+equalSalaryRow)
	overdueFile := newExpiryFileCommand(t, feeRow+salaryRow+bonusRow+overdueEqualRow)
	hideOperations(t, ledger.Nodes[0], runFile(t, overdueFile)[1].ID)
	swappedFile := newExpiryFileCommand(t, feeRow+equalSalaryRow+bonusRow+salaryRow)
	require.Equal(t, "final refused/AM05 final unsent", formatStatuses(runFile(t, swappedFile)))
	require.Equal(t, "final final final final", formatStatuses(runFile(t, newExpiryFileCommand(t, feeRow+salaryRow+bonusRow+equalSalaryRow))))
	expectOutput(t, "account usd", "Balance: 999797.00 USD")
}

func TestRowsAppendedToAnUnfinishedFileArePaid(t *testing.T) {
	for name, testCase := range map[string]struct{ firstRows, secondRows, expectedStatuses string }{
		"equal row":                       {salaryRow, salaryRow + equalSalaryRow, "final final final"},
		"other row after a refusal":       {equalSalaryRow, overdueEqualRow + bonusRow, "final refused/DT01 final"},
		"same memo after a refusal":       {equalSalaryRow, overdueEqualRow + equalSalaryRow, "final refused/DT01 final"},
		"refused row with a labeled memo": {salaryRow + equalSalaryRow, salaryRow + overdueEqualRow + salaryRow, "final final refused/DT01 final"},
		"exchanged with a refused row":    {equalSalaryRow, salaryRow + overdueEqualRow, "final final refused/DT01"},
	} {
		t.Run(name, func(t *testing.T) {
			startLedger(t, 1).StartFinalizing()
			runWithApprovalThreshold(t, "clerk", feeRow+testCase.firstRows)
			require.Equal(t, testCase.expectedStatuses, formatStatuses(runFile(t, newExpiryFileCommand(t, feeRow+testCase.secondRows))))
		})
	}
}
