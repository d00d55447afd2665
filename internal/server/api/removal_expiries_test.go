package api_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestStreamOfARemovedMemberEndsWithTheExpiriesOfItsPendingTransfers(t *testing.T) {
	t.Parallel()
	s := convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewFixture(5, 5, 5)))
	s.commitOperation(newScenarioTransfer(1, 5))
	for number := range uint64(2) {
		s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(newScenarioTransfer(2+number, 5)))
	}
	s.enactChange(&governance.Change{Remove: []string{s.debtor.Member}}, governance.ActionPropose, governance.ActionReady)
	readNextEvent := func(cursor string) client.Event {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for event, err := range s.debtor.Client.StreamEvents(ctx, client.EventQuery{Cursor: cursor}) {
			require.NoError(t, err)
			if event.Event != client.EventApplied { // Those are the member's votes.
				return event
			}
		}
		panic("unreachable")
	}
	var event client.Event
	for index, expected := range []client.EventType{client.EventDebit, client.EventExpiry, client.EventExpiry} {
		event = readNextEvent(event.Cursor)
		require.Equal(t, []any{expected, newScenarioTransfer(uint64(index+1), 5).ID.String()}, []any{event.Event, event.ID})
	}
	require.Equal(t, client.StatusExpired, event.Status)
	require.Nil(t, event.Position)
}
