package ledger_test

import (
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func assertOnlyVersion2Rejects(t *testing.T, operation protocol.Operation, debtorKeys []protocol.PublicKey) {
	t.Helper()
	var err error
	if operation.Memo, err = memo.NewSealer(protocol.Hash{}).Seal(&operation, debtorKeys, protocoltest.NewMember(2).Keys.Memo, []byte("invoice")); err != nil {
		t.Fatal(err)
	}
	assertOutcomes(t, chaintest.NewChain(t, protocoltest.NewVersion1Fixture(5, 4, 4)).CommitOperations(operation), protocol.OutcomeApplied)
	assertOutcomes(t, chaintest.NewChain(t, protocoltest.NewVersion2Fixture(5, 4, 4)).CommitOperations(operation), protocol.OutcomeInvalidOperation)
}

// The envelope names a key generation of the debtor that the ledger does not list yet, so no payment carries it.
func TestDebtorRotationDoesNotChangeWhatTheCreditorReads(t *testing.T) {
	assertOnlyVersion2Rejects(t, newTransfer(1, 1, 2, 5), slices.Concat(protocoltest.NewMember(1).Keys.Memo, protocoltest.NewMember(51).Keys.Memo))
}

func TestExchangeCannotCarryAMemoThatItsCounterLegOmits(t *testing.T) {
	assertOnlyVersion2Rejects(t, newExchange(1, 5, func(*protocol.CounterLeg) {}), protocoltest.NewMember(1).Keys.Memo)
}
