package api_test

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// readEventCursors returns the types and cursors of the first eventCount events of member-000 after cursor.
func readEventCursors(t *testing.T, consumer *client.Client, cursor string, eventCount int) (types []client.EventType, cursors []string) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	next, stop := iter.Pull2(consumer.StreamEvents(ctx, client.EventQuery{Member: "member-000", Cursor: cursor}))
	defer stop()
	for range eventCount {
		event, err, _ := next()
		require.NoError(t, err, "after %v", types)
		types, cursors = append(types, event.Event), append(cursors, event.Cursor)
	}
	return types, cursors
}

func TestReservationBetweenOwnAccountsIsADebitAtEveryNodeAndCursor(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedger(t, 2), t.Context()
	ledger.StartFinalizing()
	own, transfer := ledger.Nodes[0].Client, newTransfer("500")
	must(own.OpenAccount(ctx, client.OpenAccountRequest{ID: uuid.NewString(), Account: "cash", Currency: "USD"}, wait))
	must(own.SetAccountPolicy(ctx, client.AccountPolicyRequest{ID: uuid.NewString(), Account: "cash", Incoming: client.IncomingRequireAcceptance}, wait))
	transfer.Creditor, transfer.CreditAccount = "member-000", "cash"
	for range 2 {
		transfer.ID = uuid.NewString()
		must(own.SubmitTransfer(ctx, transfer, client.Options{Wait: true, SkipDecisions: true}))
	}
	must(own.RefuseTransfer(ctx, client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: transfer.ID, Reason: "AC04"}, wait))
	expectedTypes, expectedCursors := readEventCursors(t, own, "2", 4)
	require.Equal(t, "[debit reservation debit reservation]", fmt.Sprint(expectedTypes))
	expectedTypes, expectedCursors = append(expectedTypes, client.EventCredit), append([]string{"2"}, expectedCursors...)

	verifying := must(client.New(client.Config{Node: ledger.Nodes[0].Endpoint, FailoverNodes: []client.Endpoint{ledger.Nodes[1].Endpoint}, Genesis: must(own.GetGenesis(ctx))}))
	requireResumptions := func(consumer *client.Client) {
		for index, cursor := range expectedCursors {
			types, cursors := readEventCursors(t, consumer, cursor, len(expectedTypes)-index)
			require.Equal(t, expectedTypes[index:], types, "after %s", cursor)
			require.Equal(t, expectedCursors[index+1:], cursors[:len(cursors)-1])
		}
	}
	requireResumptions(own)
	requireResumptions(ledger.Nodes[1].Client)
	ledger.StopNode(ledger.Nodes[0])
	requireResumptions(verifying)
}
