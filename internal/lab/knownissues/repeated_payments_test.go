package knownissues

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// isExcessReturnPaidAfterEviction lowers a global limit, so it must not run in parallel with another test. CommitOperations
// attests the false total, as a faulty node of the creditor would.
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
