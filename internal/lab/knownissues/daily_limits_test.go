package knownissues

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backfill"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// dailyLimit equals the amount of newTransfer.
var dailyLimit = client.TokenLimit{Currency: "USD", Daily: "100"}

// startNextDay commits a block at 01:00 UTC of the next day, so that no daily sum is reset during the test.
func startNextDay(testLedger *apitest.Ledger) {
	testLedger.AdvanceTime(time.Until(time.Now().Truncate(24 * time.Hour).Add(25 * time.Hour)))
	testLedger.CommitOperations()
}

// In isInterruptedRequestCharged, the node stops after a request has held its amount, and before the outbox has stored it.
func isInterruptedRequestCharged(t *testing.T) bool {
	testLedger := apitest.NewLedger(t, 2)
	node, transfer := testLedger.Nodes[1], protocoltest.NewTransfer(1, 1, 0, 10_000, 0)
	startNextDay(testLedger)
	secret := createClerk(t, node, dailyLimit)
	payment := tokenstore.Payment{Amount: transfer.Amount, Currency: transfer.Currency, Operation: &transfer}
	requireValue(node.Tokens.BeginSpending(node.Tokens.FindToken(secret), []tokenstore.Payment{payment}))
	testLedger.StopNode(node)
	testLedger.ResumeNode(node)
	testLedger.AdvanceTime(2 * time.Hour) // No operation has such a lifetime.
	testLedger.CommitOperations()
	_, err := connectWithSecret(node, secret).SubmitTransfer(t.Context(), convertToRequest(transfer), client.Options{})
	return client.HasCode(err, client.CodeLimitExceeded)
}

func TestRejectionAfterALastingGapRefundsTheDailyLimit(t *testing.T) {
	testLedger := apitest.NewLedger(t, 2)
	node := testLedger.Nodes[1]
	startNextDay(testLedger)
	secret := createClerk(t, node, dailyLimit)
	submitUnpayableTransfer := func() error {
		request := newTransfer()
		request.ID, request.Creditor, request.CreditAccount = protocol.SetIDTime(uuid.New(), testLedger.GetTime().UnixMilli()).String(), "member-000", "absent"
		if _, err := connectWithSecret(node, secret).SubmitTransfer(t.Context(), request, client.Options{}); err != nil {
			return err
		}
		testLedger.CommitDelayedBatches(testLedger.DelayBatches(1))
		testLedger.WaitUntilStatus(node, request.ID, client.StatusRejected)
		return nil
	}
	require.NoError(t, submitUnpayableTransfer())
	require.NoError(t, submitUnpayableTransfer(), "without a gap, the rejection refunds the amount")
	testLedger.StopNode(node)
	testLedger.CommitOperations(protocoltest.NewTransfer(1, 2, 3, 1, 0))
	testLedger.StartFromSnapshot(node)
	node.BackfillStatus.Store(&backfill.Status{IsStalled: true})
	require.NoError(t, submitUnpayableTransfer())
	require.NoError(t, submitUnpayableTransfer())
}
