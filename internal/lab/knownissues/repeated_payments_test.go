package knownissues

import (
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// In isOldIDPaidAgainByProducer, CommitOperations is the producer that includes a batch without a look-up of its IDs.
func isOldIDPaidAgainByProducer(t *testing.T) bool {
	testLedger, transfer := apitest.NewLedger(t, 1), protocoltest.NewTransfer(1, 0, 1, 50_000, 0)
	node := testLedger.Nodes[0]
	getBalance := func() string { return requireValue(node.Client.GetAccount(t.Context(), node.Member, "usd")).Balance }
	testLedger.CommitOperations(transfer)
	require.Equal(t, "999500.00", getBalance())
	testLedger.PassDuplicateWindow()
	testLedger.CommitOperations(transfer)
	return getBalance() == "999000.00"
}

func isPaidIDReportedAsRejected(t *testing.T) bool {
	testLedger := apitest.NewLedger(t, 1)
	transfer, last := protocoltest.NewTransfer(1, 0, 1, protocoltest.OpeningBalance, 0), protocoltest.NewTransfer(2, 1, 0, 1, 0)
	testLedger.CommitOperations(transfer)
	testLedger.PassDuplicateWindow()
	testLedger.CommitOperations(transfer) // The first payment has left no funds.
	testLedger.CommitOperations(last)
	var eventTypes []client.EventType
	for event, err := range testLedger.Nodes[0].Client.StreamEvents(t.Context(), client.EventQuery{}) {
		require.NoError(t, err)
		if event.ID == last.ID.String() {
			break
		}
		eventTypes = append(eventTypes, event.Event)
	}
	require.Contains(t, eventTypes, client.EventDebit)
	return slices.Contains(eventTypes, client.EventRejection)
}

// isExcessReturnPaidAfterEviction lowers a global limit, so it must not run in parallel with another test.
func isExcessReturnPaidAfterEviction(t *testing.T) bool {
	previousCount := ledger.MaxReturnedTotalCount
	ledger.MaxReturnedTotalCount = 1
	t.Cleanup(func() { ledger.MaxReturnedTotalCount = previousCount })
	testLedger := apitest.NewLedger(t, 2)
	creditor, transfers := testLedger.Nodes[1], []protocol.Operation{protocoltest.NewTransfer(1, 0, 1, 500, 0), protocoltest.NewTransfer(2, 0, 1, 500, 0)}
	testLedger.CommitOperations(transfers...)
	returnWholeAmount := func(transfer protocol.Operation) protocol.Outcome {
		request := client.ReturnRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: transfer.ID.String(), Amount: "5.00", Reason: "FOCR"}
		proof := requireValue(creditor.Client.GetOriginalProof(t.Context(), request.OriginalDebtor, request.OriginalID))
		proof.ReturnedMinorUnits = 0
		batch := requireValue(protocol.DecodeBatch(requireValue(newSigner(t, creditor).SignReturn(request, proof)).Encoded))
		return testLedger.CommitOperations(batch.Operations...)[0].Outcome
	}
	require.Equal(t, protocol.OutcomeApplied, returnWholeAmount(transfers[0]))
	require.Equal(t, protocol.OutcomeReturnExceedsOriginal, returnWholeAmount(transfers[0]))
	require.Equal(t, protocol.OutcomeApplied, returnWholeAmount(transfers[1])) // It evicts the first total.
	return returnWholeAmount(transfers[0]) == protocol.OutcomeApplied
}

func isUnverifiableIDPaidTwice(t *testing.T) bool {
	testLedger, paid := apitest.NewLedgerFrom(t, 3, protocoltest.NewVersion3Fixture(4, 4, 4)), protocoltest.NewTransfer(1, 1, 0, 500, 0)
	debtor := testLedger.Nodes[1]
	paid.ID = protocol.SetIDTime(paid.ID, testLedger.GetTime().Add(24*time.Hour).UnixMilli())
	testLedger.StopNode(debtor)
	require.Equal(t, protocol.OutcomeApplied, testLedger.CommitOperations(paid)[0].Outcome)
	testLedger.CommitActivation(protocol.Version4)
	testLedger.PassDuplicateWindow()
	debtor.TrustsDatedIDs = true
	testLedger.StartFromSnapshot(debtor)
	if _, err := debtor.Client.SubmitTransfer(t.Context(), convertToRequest(paid), client.Options{}); err != nil {
		t.Log(err)
		return false
	}
	testLedger.CommitDelayedBatches(testLedger.DelayBatches(1))
	return requireValue(debtor.Client.GetAccount(t.Context(), debtor.Member, "usd")).Balance == "999990.00"
}
