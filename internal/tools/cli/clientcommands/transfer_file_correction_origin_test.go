package clientcommands_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
)

func TestCorrectedFileHasAnotherOriginAndTheSameIDsHash(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, 1)
	ledger.StartFinalizingWithHeartbeat()
	content := addIDs(formatRows("1500000", "1600000"))
	require.Equal(t, "rejected/AM04 rejected/AM04", formatStatuses(runFile(t, "transfer --file "+writeFile(t, "first.csv", []byte(content)))))
	corrected := writeFile(t, "corrected.csv", []byte(strings.Replace(content, ",1600000,", ",1,", 1)))
	require.Equal(t, "rejected/AM04 final", formatStatuses(runFile(t, "transfer --retry-rejected --file "+corrected)))

	payments, err := ledger.Nodes[0].Client.FindEqualPayments(t.Context(), []client.TransferRequest{{
		DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1500000", Currency: "USD",
		DuplicateCheck: &client.DuplicateCheck{Origin: paymentfile.NewComparisonOrigin()},
	}})
	require.NoError(t, err)
	require.Len(t, payments, 1)
	entries := payments[0].Entries
	require.Len(t, entries, 2)
	require.NotEqual(t, entries[0].Origin, entries[1].Origin)
	require.NotEmpty(t, entries[0].IDsHash)
	require.Equal(t, entries[0].IDsHash, entries[1].IDsHash)
}
