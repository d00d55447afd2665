package clientcommands

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/receipt"
)

func TestExpectedPaymentIsNotSatisfiedByAnEntryThatPaysNothingNew(t *testing.T) {
	checkType := func(entryType string, arguments ...string) error {
		expected, err := parseExpectations(arguments)
		require.NoError(t, err)
		return expected.checkEntry(receipt.Entry{Type: entryType, Status: receipt.StatusFinal, Amount: "12.50"})
	}
	for _, entryType := range []string{"recall", "recall_refusal", "refusal", "timeout", "acceptance", "return", "expiry_marker"} {
		require.ErrorContains(t, checkType(entryType, "amount=12.50"), "type="+entryType)
		require.NoError(t, checkType(entryType, "amount=12.50", "type="+entryType))
		require.NoError(t, checkType(entryType))
	}
	for _, entryType := range []string{"transfer", "exchange", "issue", "redeem"} {
		require.NoError(t, checkType(entryType, "amount=12.50"))
	}
}

func TestExpectedCreditIsNotSatisfiedByARedemption(t *testing.T) {
	entry := receipt.Entry{Type: "redeem", Status: receipt.StatusFinal, Creditor: "member-001", CreditAccount: "usd"}
	for _, expected := range []expectations{{"creditor": "member-001"}, {"credit_account": "usd"}} {
		require.ErrorContains(t, expected.checkEntry(entry), "type=redeem")
		expected["type"] = "redeem"
		require.NoError(t, expected.checkEntry(entry))
	}
}
