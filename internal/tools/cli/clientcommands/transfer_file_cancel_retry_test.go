package clientcommands_test

import "testing"

func TestCancellationStopsTheRetryOfAStatedIDThatAnotherNodeHolds(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	send := newFileCommand(t, addIDs(formatRows("99999999")))
	retryID := runFile(t, send)[0].RetryID
	expectOutput(t, send+" --cancel")
	expectError(t, "transfer --from usd --to member-001/usd --amount 1 --currency USD --id "+retryID, "DS02")
}
