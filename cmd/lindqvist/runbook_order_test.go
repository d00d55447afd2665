package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The ledger refuses every governance action of a suspended member.
func TestRunbookReinstatesBeforeTheMemberActs(t *testing.T) {
	_, steps, _ := strings.Cut(string(readFile(t, "../../docs/runbook.md")), "For a stolen administration key:")
	beforeReinstatement, afterReinstatement, _ := strings.Cut(steps, "--reinstate")
	require.Contains(t, beforeReinstatement, "Replace all tokens")
	for _, action := range []string{"Withdraw", "Remove secondary nodes", "Stop the thief's pending payments"} {
		require.NotContains(t, beforeReinstatement, action)
		require.Contains(t, afterReinstatement, action)
	}
}
