package clientcommands

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/receipt"
)

func TestReadableReceiptShowsItsDetails(t *testing.T) {
	settleBy := time.Date(2030, 1, 25, 17, 0, 0, 0, time.UTC)
	details := receipt.Details{SettleBy: settleBy, Label: "payroll", OriginalDebtor: "member-001", OriginalID: "original-id"}
	require.Subset(t, describeReceipt(&receipt.Receipt{Entry: receipt.Entry{Details: details}}),
		[]field{{"Settle by", "2030-01-25T17:00:00.000Z"}, {"Label", "payroll"}, {"Original", "member-001/original-id"}})
}
