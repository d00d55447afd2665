package clientcommands_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatedIDIsRetriedUnderItsRetryID(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	send := newFileCommand(t, "uetr,"+payrollHeader+transferID+",usd,member-001,usd,1000001,USD,\n")
	first, second := runFile(t, send)[0], runFile(t, send+" --retry-rejected")[0]
	require.Equal(t, []string{transferID, first.RetryID}, []string{first.ID, second.ID})
	expectOutput(t, "account issue usd --amount 1 --currency USD", "Status: final")
	expectError(t, send, "1 of 1 payments were not paid")
	expectOutput(t, send+" --retry-rejected", second.RetryID+" final")
	expectOutput(t, send+" --retry-rejected", "(already sent)")
	expectOutput(t, "account usd", "Balance: 0.00 USD")
}

func TestFileOfRelease010IsRefusedAfterTheDuplicateWindow(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	// Release 0.1.0 derives this ID for the first row without a reference.
	expectOutput(t, "transfer --from usd --to member-001/usd --amount 10 --currency USD --memo Ada --id 62b53d06-e11e-4cfd-a0ca-4b503268249f", "final")
	advanceDays(ledger, 3)
	plan := newFileCommand(t, payrollHeader+payrollRows) + " --dry-run"
	expectError(t, plan, "finish the file with that release")
	expectOutput(t, plan+" --allow-equal-payments", "unsent")
}
