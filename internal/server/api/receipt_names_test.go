package api_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

func TestReceiptKeepsItsAmountWhenItsCurrencyIsAdded(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedgerFrom(t, 1, protocoltest.NewVersion4Fixture(4, 4, 4))
	node, crown := ledger.Nodes[0], protocol.CurrencyCode{'S', 'E', 'K'}
	genesis := must(node.Client.GetGenesis(t.Context()))
	commitTransfer := func(number uint64) (getReceipt func() []byte) {
		transfer := protocoltest.NewTransfer(number, 0, 1, 50_000, 0)
		transfer.Currency = crown
		ledger.CommitOperations(transfer)
		return func() []byte {
			return must(node.Client.GetReceipt(t.Context(), node.Member, transfer.ID.String(), client.Options{}))
		}
	}
	readAmount := func(document []byte) string { return must(receipt.Verify(genesis, document)).Amount }
	getEarlier := commitTransfer(1)
	require.Empty(t, readAmount(getEarlier()))
	change := &governance.Change{Currencies: []protocol.Currency{{Code: crown, Exponent: 2}}}
	for member := range protocol.MemberIndex(3) {
		ledger.CommitOperations(governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, protocol.OperationID{1}, 0))
	}
	getLater := commitTransfer(2)
	require.Equal(t, "500.00", readAmount(getEarlier()), "the verifier of release 0.4.0 requires that amount")
	ledger.CommitActivation(protocol.Version5)
	commitTransfer(3)
	require.Empty(t, readAmount(getEarlier()))
	require.Equal(t, "500.00", readAmount(getLater()))
	require.NotContains(t, string(getLater()), "entry_names")
	for _, count := range []string{"-1", "0", "99"} {
		_, err := receipt.Verify(genesis, bytes.Replace(getEarlier(), []byte(`"members": 4`), []byte(`"members": `+count), 1))
		require.Error(t, err, count)
	}
}
