package duplicatecheck_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/duplicatecheck"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
)

const ownMember = "member-000"

// describeOldRow returns row as a look-up on a ledger with another exponent returns it.
func describeOldRow(row protocol.Operation) client.Operation {
	return client.Operation{Creditor: "member-001", CreditAccount: string(row.CreditAccount), Amount: "0.050", Currency: "USD", Memo: string(row.Memo)}
}

// newSuccessor returns a ledger whose predecessor has oldTransfers, and the path of their payments file.
func newSuccessor(t *testing.T, oldTransfers ...client.Operation) (_ *testLedger, directory, paymentsPath string) {
	directory, fixture := t.TempDir(), protocoltest.NewFixture(4, 4, 4)
	idWriter, paymentsWriter := predecessorids.NewWriter(), predecessorids.PaymentsWriter{}
	defer idWriter.Close()
	require.NoError(t, idWriter.AddID(protocol.OperationKey{}, 0))
	closed := protocol.ClosedLedger{GenesisHash: protocol.Hash{1}, LedgerSize: 9, UsedIDs: must(idWriter.WriteFiles(directory, fixture.Genesis.Configuration.Members))}
	for index := range oldTransfers {
		for _, key := range duplicatecheck.ListPredecessorKeys(&oldTransfers[index]) {
			paymentsWriter.AddKey(key, uint64(index))
		}
	}
	paymentsPath, fixture.Genesis.Predecessors = must(paymentsWriter.WriteFile(directory, closed, ownMember)), []protocol.ClosedLedger{closed}
	l := newLedgerFrom(t, fixture)
	l.openPredecessors(directory)
	return l, directory, paymentsPath
}

func (l *testLedger) openPredecessors(directory string) {
	index := must(predecessorids.Open(directory, l.network.Predecessors, ownMember))
	l.predecessors = index
	l.t.Cleanup(func() { require.NoError(l.t, index.Close()) })
}

func (l *testLedger) requireCheckError(row protocol.Operation, check options, expected error) {
	l.t.Helper()
	_, err := l.newCheck().CheckTransfer(&row, check)
	require.ErrorIs(l.t, err, expected)
}

func TestSuccessorRefusesAnOldMessageIDAtAnyAge(t *testing.T) {
	l, _, _ := newSuccessor(t, describeOldRow(newTransaction("M1", "E1")))
	l.payRow(newTransaction("M3", "E3"), fileA)
	l.advanceTime(13 * day)
	l.requireCheckError(newTransaction("M2", "E1"), statedID, duplicatecheck.ErrEqualsPredecessorTransfer)
	l.advanceTime(2 * day)
	l.payRow(newTransaction("M2", "E1"), statedID)
	l.advanceTime(15 * day)
	for _, check := range []options{fileA, statedID} {
		l.requireCheckError(newTransaction("M1", "E1"), check, duplicatecheck.ErrEqualsPredecessorTransfer)
	}
	l.payRow(newTransaction("M4", "E1"), fileB)
	l.payRow(newTransaction("M1", "E1"), options{Origin: "a", AllowsEqualPayments: true})
}

func TestSuccessorRefusesAnOldRowWithoutAnIDUntilItRecurs(t *testing.T) {
	l, _, _ := newSuccessor(t, describeOldRow(newRow("wage")))
	l.payRow(newRow("other"), fileA)
	l.requireCheckError(newRow("wage"), statedID, duplicatecheck.ErrEqualsPredecessorTransfer)
	l.advanceTime(30 * day)
	l.admitRow(l.testNode, newRow("wage"), statedID)
	l.requireCheckError(newRow("wage"), fileA, duplicatecheck.ErrEqualsPredecessorTransfer)
	l.payRow(newRow("wage"), options{Origin: "a", AllowsEqualPayments: true})
	l.advanceTime(7 * day)
	l.payRow(newRow("wage"), fileB)
	l.requireCheckError(newRow("new"), options{Origin: duplicatecheck.ReleasedCommandOrigin}, duplicatecheck.ErrUnavailable)
}

func TestOldTransferWithAnUnreadableMemoEqualsEveryContent(t *testing.T) {
	unreadable := describeOldRow(newRow(""))
	unreadable.IsMemoUnreadable = true
	l, _, _ := newSuccessor(t, unreadable)
	l.advanceTime(30 * day)
	row := newTransaction("M1", "E1")
	l.requireCheckError(row, statedID, duplicatecheck.ErrEqualsPredecessorTransfer)
	row.Amount++
	l.payRow(row, fileA)
}

func TestSuccessorWithoutAnIntactPaymentsFileChecksNoMessage(t *testing.T) {
	l, directory, paymentsPath := newSuccessor(t, describeOldRow(newTransaction("M1", "E1")))
	require.NoError(t, os.Truncate(paymentsPath, 0))
	_, err := predecessorids.Open(directory, l.network.Predecessors, ownMember)
	require.ErrorContains(t, err, "expected its name")
	require.NoError(t, os.Remove(paymentsPath))
	l.openPredecessors(directory)
	l.advanceTime(30 * day)
	l.requireCheckError(newTransaction("M1", "E1"), statedID, duplicatecheck.ErrUnavailable)
	l.requireCheckError(newRow("wage"), fileA, duplicatecheck.ErrUnavailable)
	l.payRow(newRow("wage"), options{Origin: "a", AllowsEqualPayments: true})
}
