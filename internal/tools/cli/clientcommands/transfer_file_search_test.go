package clientcommands_test

import (
	"strings"
	"testing"
)

func TestRefusalOfALargeFileNamesTheEqualRow(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizingWithHeartbeat()
	const paidRow = "usd,member-001,usd,10,USD,Ada\n"
	expectOutput(t, newFileCommand(t, addIDs(payrollHeader+paidRow)), "final")
	expectError(t, newFileCommand(t, payrollHeader+strings.Repeat("usd,member-001,usd,1,USD,Bo\n", 4001)+paidRow), "row 4003: it equals payment")
}
