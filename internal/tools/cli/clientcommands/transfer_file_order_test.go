package clientcommands_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runWithApprovals returns the statuses of a run with a token that needs an approval above 10 USD, and those of the
// run after the approvals. The account payroll has balance.
func runWithApprovals(t *testing.T, balance, rows string) (firstStatuses, secondStatuses string) {
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	expectOutput(t, "account open payroll --currency USD", "Status: final")
	expectOutput(t, "transfer --from usd --to member-000/payroll --currency USD --amount "+balance, "Status: final")
	output := expectOutput(t, "token create payroll --scopes submit,read --approval-threshold USD=10")
	send := newFileCommand(t, payrollHeader+rows) + " --token-file " + writeFile(t, "payroll", regexp.MustCompile(`Token: +(\S+)`).FindSubmatch([]byte(output))[1])
	firstStatuses = formatStatuses(runFile(t, send))
	expectOutput(t, "token approve "+strings.Join(regexp.MustCompile(`[0-9a-f]{64}`).FindAllString(expectOutput(t, "token approvals"), -1), " "))
	return firstStatuses, formatStatuses(runFile(t, send))
}

func TestRowThatNeedsAnApprovalKeepsItsOrder(t *testing.T) {
	t.Parallel()
	const fee, tax, bonus = "payroll,member-001,usd,1,USD,\n", "payroll,member-001,usd,15,USD,\n", "payroll,member-001,usd,6,USD,\n"
	const otherAccount, funding = "usd,member-002,usd,2,USD,\n", "usd,member-000,payroll,12,USD,\n"
	largeRows := strings.Repeat("usd,member-002,usd,1,USD,"+strings.Repeat("x", 2000)+"\n", 450)
	for name, testCase := range map[string]struct{ balance, rows, expectedFirst, expectedSecond string }{
		"competing":    {"20", fee + tax + bonus + otherAccount, "final refused/AM02 refused/AM02 final", "final final rejected/AM04 final"},
		"funding":      {"1", fee + funding + bonus, "final refused/AM02 refused/AM02", "final final final"},
		"covered":      {"22", fee + tax + bonus, "final refused/AM02 final", "final final final"},
		"next request": {"20", fee + tax + largeRows + bonus, "unsent unsent", "final final rejected/AM04"},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := runWithApprovals(t, testCase.balance, testCase.rows)
			require.True(t, strings.HasSuffix(first, testCase.expectedFirst), first)
			require.True(t, strings.HasSuffix(second, testCase.expectedSecond), second)
		})
	}
}

func TestCorrectedRetryNeedsOnlyItsOwnApproval(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	expectOutput(t, "account open empty --currency USD", "Status: final")
	output := expectOutput(t, "token create clerk --scopes submit,read --approval-threshold USD=0")
	token := " --token-file " + writeFile(t, "clerk", regexp.MustCompile(`Token: +(\S+)`).FindSubmatch([]byte(output))[1])
	runAndApprove := func(debitAccount, flags string) string {
		statuses := formatStatuses(runFile(t, newFileCommand(t, payrollHeader+debitAccount+",member-001,usd,5,USD,\nusd,member-002,usd,6,USD,\n")+token+flags))
		approvals := expectOutput(t, "token approvals")
		for _, match := range regexp.MustCompile(`([0-9a-f]{64}) +waiting`).FindAllStringSubmatch(approvals, -1) {
			expectOutput(t, "token approve "+match[1])
		}
		return statuses
	}
	runAndApprove("empty", "")
	require.Equal(t, "rejected/AM04 final", runAndApprove("empty", ""))
	require.Equal(t, "refused/AM02 final", runAndApprove("usd", " --retry-rejected"))
	require.Equal(t, "final final", runAndApprove("usd", " --retry-rejected"))
}
