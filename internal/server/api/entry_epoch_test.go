package api_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestEntryKeepsItsDescriptionWhenItsCurrencyIsAdded(t *testing.T) {
	s := newIDScenario(t)
	newCrownTransfer := func(number uint64) protocol.Operation {
		transfer := newScenarioTransfer(number, 50000)
		transfer.Currency = protocol.CurrencyCode{'S', 'E', 'K'}
		return transfer
	}
	earlier, expired := s.commitOperation(newCrownTransfer(1)), newCrownTransfer(2)
	s.commitExpiry(expired)
	change := &governance.Change{Currencies: []protocol.Currency{{Code: earlier.Operation.Currency, Exponent: 2}}}
	for member := range protocol.MemberIndex(3) {
		s.commitOperation(governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, protocol.OperationID{1}, 0))
	}
	later := s.commitOperation(newCrownTransfer(3))
	entries := must(s.debtor.Client.ReadLedger(t.Context(), client.LedgerQuery{})).Entries
	require.Equal(t, "50000 500.00", fmt.Sprint(entries[earlier.Position].Amount, " ", entries[later.Position].Amount))
	require.Equal(t, "50000", s.requireLookup("200 expired", expired, s.debtor).Amount)
}
