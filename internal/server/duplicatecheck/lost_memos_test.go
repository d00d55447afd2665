package duplicatecheck_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestPaymentWithALostMemoRefusesAnEqualRow(t *testing.T) {
	for name, test := range map[string]struct{ paid, equal, other protocol.Operation }{
		"CSV":      {newRow("wage"), newRow("wage"), newRow("rent")},
		"pacs.008": {newTransaction("M1", "E1"), newTransaction("M2", "E1"), newTransaction("M1", "E2")},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLedger(t)
			row := l.admitRow(l.testNode, test.paid, fileA)
			row.MarkDetachable()
			diff := l.chain.CommitOperations(row)
			for entry := range diff.GetEntries() {
				entry.Operation.DetachMemo()
			}
			paid := l.addDiff(diff)[0]
			require.True(t, paid.Operation.LacksEnvelope())
			l.requireRefusal(test.equal, fileB, paid)
			l.admitRow(l.testNode, test.other, fileB)
		})
	}
}
