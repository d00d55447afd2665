package clientcommands_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// expireTransfer lets the one pending batch, which holds id, expire, and then starts finalizing.
func expireTransfer(ledger *apitest.Ledger, id string) {
	ledger.AdvanceTime(10 * time.Minute)
	ledger.ExecuteBlock(1)
	ledger.Commit()
	ledger.StartFinalizing()
	ledger.WaitUntilStatus(ledger.Nodes[0], id, client.StatusExpired)
}

func TestExpiredTransferFailsTheCommand(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	const transfer = "transfer --from usd --to member-001/usd --amount 1 --currency USD --id " + transferID
	expectOutput(t, transfer+" --no-wait", "Status: pending")
	expireTransfer(ledger, transferID)
	for _, line := range []string{transfer, transfer + " --no-wait", transfer + " --json", "transfer show " + transferID} {
		expectError(t, line, transferID+" is expired")
	}
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
}

func TestRepeatedFlagsAreRefused(t *testing.T) {
	startLedger(t, 1).StartFinalizing()
	const transfer = "transfer --from usd --to member-001/usd --amount 1 --currency USD"
	for _, line := range []string{
		transfer + " --to member-002/usd", transfer + " --amount 2", transfer + " --member a --member b", "transfer --file a --file b",
		"account issue usd --amount 1 --amount 2 --currency USD", "exchange offer --counter-amount 1 --counter-amount 2",
	} {
		expectError(t, line, "the flag is repeated")
	}
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
}

func TestStatementOfAnOpenPeriodIsRefused(t *testing.T) {
	startLedger(t, 1).StartFinalizing()
	for _, format := range []string{"", " --csv", " --json"} {
		output, err := runCommand(t, "statement usd --to 2999-01-01"+format)
		if !client.HasCode(err, client.CodeNotFinal) || strings.Contains(output, "1000000") {
			t.Errorf("format %q: expected not_final and no balance, actual %q and error %v", format, output, err)
		}
	}
}
