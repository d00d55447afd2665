package clientcommands_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestPaymentInAScriptRequiresAnID(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizing()
	stdin, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer stdin.Close()
	const transfer = "transfer --from usd --to member-001/usd --amount 1 --currency USD"
	for _, line := range []string{
		transfer, "account issue usd --amount 1 --currency USD", "account redeem usd --amount 1 --currency USD",
		"transfer return --amount 1 --reason FOCR member-001/" + transferID,
	} {
		_, err := runCommandWithStreams(t, line, stdin, t.Output())
		require.ErrorContains(t, err, "--id is required", line)
	}
	page, err := ledger.Nodes[0].Client.ReadLedger(t.Context(), client.LedgerQuery{})
	require.NoError(t, err)
	require.Empty(t, page.Entries)

	for _, line := range []string{transfer + " --id " + transferID, "account open reserve --currency USD"} {
		_, err := runCommandWithStreams(t, line, stdin, t.Output())
		require.NoError(t, err, line)
	}
}
