package outbox

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestOnlyPendingDebitsMakeAnAccountContended(t *testing.T) {
	row := &protocol.Operation{Kind: protocol.KindTransfer, Creditor: 1, DebitAccount: []byte("usd"), Amount: 60}
	for kind, expected := range map[protocol.OperationKind]bool{
		protocol.KindAcceptance: false, protocol.KindRefusal: false, protocol.KindRecall: false, protocol.KindReturn: true,
	} {
		debits := debitSums{}
		debits.addDebit(row)
		debits.addDebit(&protocol.Operation{Kind: kind, DebitAccount: row.DebitAccount, Amount: 60})
		contended, _ := findContendedAccounts([]*record{{operation: row}, {operation: row}}, debits, func(string) uint64 { return 100 })
		if actual := contended["usd"]; actual != expected {
			t.Errorf("contention with a pending %s: expected %t, actual %t", kind, expected, actual)
		}
	}
}
