package clientcommands_test

import (
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestCancelledIDIsPaidOnlyUnderItsRetryID(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizing()
	const transfer = "transfer --from usd --to member-001/usd --amount 1 --currency USD --id "
	retryID := protocol.DeriveRetryID(uuid.MustParse(transferID)).String()
	for range 2 {
		expectOutput(t, "transfer cancel "+transferID, "Status: rejected", "Reason: DS02", "Retry ID: "+retryID)
	}
	expectError(t, transfer+transferID, "to retry, use --id "+retryID)
	expectOutput(t, transfer+retryID, "Status: final")
	expectError(t, "transfer cancel "+retryID, "executed before the cancellation")
}
