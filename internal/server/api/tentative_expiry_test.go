package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestExpiredEntryHasNoTentativeEvent(t *testing.T) {
	s, expired, paid := newIDScenario(t), newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)
	query := client.EventQuery{IncludeTentative: true}
	readDebtorEvent, readCreditorEvent := openEvents(t, s.debtor, query), openEvents(t, s.creditor, query)
	expired.ExpiresAtMs = s.GetTime().UnixMilli()
	s.ExecuteOperations(expired, paid)
	require.Equal(t, paid.ID.String(), readDebtorEvent().ID)
	require.Equal(t, paid.ID.String(), readCreditorEvent().ID)
	s.Commit()
	require.Equal(t, []client.EventType{client.EventExpiry, client.EventDebit}, []client.EventType{readDebtorEvent().Event, readDebtorEvent().Event})
}
