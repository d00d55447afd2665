package knownissues

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func isUndecryptableMemoPaid(t *testing.T) bool {
	testLedger, transfer := apitest.NewLedger(t, 2), protocoltest.NewTransfer(1, 0, 1, 500, 0)
	sealer, debtorKeys, unlistedKeys := memo.NewSealer(testLedger.GetNetwork().GenesisHash), protocoltest.NewMember(0).Keys.Memo, protocoltest.NewMember(99).Keys.Memo
	transfer.Memo = requireValue(sealer.Seal(&transfer, debtorKeys, unlistedKeys, []byte("for customer 17")))
	testLedger.CommitOperations(transfer)
	actual, err := lookUpOperation(t, testLedger.Nodes[1], transfer)
	return err == nil && actual.Status == client.StatusFinal && actual.IsMemoUnreadable
}
