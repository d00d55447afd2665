package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// A 404 states that the checkpoint has no outcome, so its client would wait for one forever.
func TestLookUpOfAPrunedExpiryIsNotAnAbsence(t *testing.T) {
	ledger, transfer := apitest.NewLedger(t, 3), newRemittance()
	transfer.ExpiresAt = time.Now().Add(time.Minute)
	must(ledger.Nodes[0].Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	ledger.AdvanceTime(2 * time.Minute)
	ledger.ExecuteBlock(1)
	ledger.Commit()
	observer := ledger.Nodes[2]
	ledger.PruneHistory(observer)
	var actual *client.Problem
	require.ErrorAs(t, getError(observer.Client.GetTransfer(t.Context(), remitter, transfer.ID, client.Options{})), &actual)
	require.Equal(t, client.CodeHistoryPruned, actual.Code)
	require.NotNil(t, actual.Position, "a position states that the ID is consumed")
}
