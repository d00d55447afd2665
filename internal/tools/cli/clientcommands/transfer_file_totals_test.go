package clientcommands_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileSummaryStatesTheCountAndTheSumOfEachCurrency(t *testing.T) {
	startLedger(t, 1)
	var stderr strings.Builder
	_, err := runCommandWithStderr(t, newFileCommand(t, payrollHeader+payrollRows+"eur,member-001,eur,7,EUR,\n")+" --dry-run", &stderr)
	require.NoError(t, err)
	require.Contains(t, stderr.String(), "File: 4 payments, 7.00 EUR, 25.25 USD\n")
}
