package clientcommands_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestTokenApprovalAndListings(t *testing.T) {
	t.Parallel()
	testtier.AvoidMidnight()
	startLedger(t, 1).StartFinalizing()
	expectOutput(t, "token create auditor --scopes read", "/console/#token=")
	expectError(t, "token create payroll --scopes submit --daily 1,000", `--daily "1,000"`)
	expectError(t, "token create payroll --scopes write", `"write" is not one of`)
	output := expectOutput(t, "token create payroll --scopes submit,read --daily USD=100 --approval-threshold USD=10", "USD daily 100")
	payroll := " --token-file " + writeFile(t, "payroll", regexp.MustCompile(`Token: +(\S+)`).FindSubmatch([]byte(output))[1])
	transfer := "transfer --from usd --to member-001/usd --amount 12.5 --currency USD --id " + transferID + payroll
	expectError(t, transfer, "approval_required")
	expectError(t, transfer, "only with --id "+transferID)
	approvalID := regexp.MustCompile(`[0-9a-f]{64}`).FindString(expectOutput(t, "token approvals", "waiting payroll transfer "+transferID))
	expectError(t, "token approve "+approvalID+" "+strings.Repeat("0", 64), "after 1 of 2")
	expectOutput(t, "token approve "+approvalID, "approved")
	expectOutput(t, transfer, "Status: final")
	expectOutput(t, "token list", "spent today 12.50")
	expectOutput(t, "token revoke payroll", "payroll revoked")
	expectError(t, transfer, `token "payroll" is revoked`)

	expectOutput(t, "account list --cursor usd", "RESERVED usd USD 999987.50")
	expectOutput(t, "position --from 2001-01-01", "usd USD 1000000.00 -12.50 999987.50")
	expectOutput(t, "transfer list --status final --counterparty member-001", "final "+transferID+" member-000/usd member-001/usd 12.50 USD")
	expectError(t, "transfer list --status paid", `status: "paid"`)
}

func TestTokenDeclineContinuesAfterAnError(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizing()
	output := expectOutput(t, "token create payroll --scopes submit,read --approval-threshold USD=10", "payroll")
	tokenPath := writeFile(t, "payroll", regexp.MustCompile(`Token: +(\S+)`).FindSubmatch([]byte(output))[1])
	transfer := "transfer --from usd --to member-001/usd --amount 12.5 --currency USD --id " + transferID + " --token-file " + tokenPath
	expectError(t, transfer, "approval_required")
	approvalID, unknownID := regexp.MustCompile(`[0-9a-f]{64}`).FindString(expectOutput(t, "token approvals", "waiting")), strings.Repeat("0", 64)
	expectError(t, "token decline "+unknownID+" "+approvalID, "1 of 2 declines failed:\n"+unknownID)
	expectError(t, transfer, "approval_declined")
	expectOutput(t, "token decline "+approvalID, "declined")
}

func TestTokenCreationWithExpiry(t *testing.T) {
	startLedger(t, 1).StartFinalizing()
	expectError(t, "token create auditor --scopes read --expires-at tomorrow", "--expires-at")
	expectError(t, "token create auditor --scopes read --expires-at 2001-01-01T00:00:00Z", "is not after the node's time")
	expectOutput(t, "token create auditor --scopes read --expires-at 2999-01-01T00:00:00Z", "Expires: 2999-01-01")
	expectOutput(t, "token list", "root 2999-01-01")
}
