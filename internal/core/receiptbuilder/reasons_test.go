package receiptbuilder

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// Release 0.1.0 wrote these values into receipts, for these outcome numbers. Never edit them.
func TestFormat1ReasonsAreUnchanged(t *testing.T) {
	configuration := &protocoltest.NewVersion1Fixture(4, 4, 4).Genesis.Configuration
	transfer := protocoltest.NewTransfer(1, 0, 1, 100, 0)
	for outcome, expected := range map[protocol.Outcome]string{
		2:  "AM04 the debit account has insufficient funds",
		3:  "AC02 the debit account does not exist",
		4:  "AC03 the credit account does not exist",
		5:  "AM03 the currency is not on the ledger or differs from an account's currency",
		6:  "AM01 the amount is zero",
		7:  "AM02 the resulting balance or supply would exceed 2^64 - 1 minor units",
		8:  "CNOR the creditor is not an active member",
		9:  "DUPL the account already exists",
		10: "AG01 the member is not an issuer of the currency",
		11: "AM14 the issuer's outstanding amount would leave the range from zero to its cap",
		12: "DS0H the counter leg is not signed with the creditor's payment key",
		13: "FF01 the operation's content is not valid",
		15: "AC04 the credit account is closed",
		16: "AB08 too many of the debtor's transfers await a decision of the creditor",
		17: "NOOR the original transfer is not reserved: it is already decided, or needed no acceptance",
		18: "NOOR the proof does not show that the original was applied",
		19: "AM09 the returns together would exceed the original amount",
		20: "TM01 the original precedes the returned totals that the ledger retains",
		21: "NARR the member has used its quota of accounts or of reserved transfers",
	} {
		entry := describeEntry(configuration, ledger.Entry{Operation: &transfer, Outcome: outcome})
		if actual := entry.Reason + " " + entry.ReasonDetail; actual != expected {
			t.Errorf("outcome %d has the reason %q, expected %q", outcome, actual, expected)
		}
	}
}

func TestEveryRejectionHasAReceiptReason(t *testing.T) {
	for outcome := protocol.OutcomeApplied; outcome.HasPosition(); outcome++ {
		if code, _ := outcome.GetReason(); code != "" && format1Reasons[outcome].code == "" {
			t.Errorf("outcome %d has the API code %s, but no row in format1Reasons", outcome, code)
		}
	}
}
