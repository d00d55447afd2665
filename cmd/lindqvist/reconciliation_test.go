package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestMemoDoesNotChangeTheReconciliationOfTheManual(t *testing.T) {
	t.Parallel()
	statement := client.Statement{Currency: "USD", OpeningBalance: "10.00", ClosingBalance: "12.00"}
	for _, memo := range []string{"a\nb,,,,,,500.00,\nc", "\"\nopening_balance,,,,,,,7.00\n\""} {
		statement.Entries = append(statement.Entries, client.StatementEntry{Type: "transfer", Direction: client.DirectionCredit, Amount: "1.00", Memo: memo})
	}
	var table bytes.Buffer
	require.NoError(t, statement.WriteCSV(&table, true, true))
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "statement.csv"), table.Bytes(), 0o600))

	_, script, isFound := strings.Cut(readManual(t, "funding.md").findBlock("awk -F,"), "> statement.csv\n")
	require.True(t, isFound)
	command := exec.CommandContext(t.Context(), "bash", "-c", script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "computed 12.00, stated 12.00\n", string(output))
}
