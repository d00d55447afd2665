package api_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// The test is serial because it lowers a global limit.
func TestNodeAndSignerReturnExactlyTheRestOfAnEvictedTotal(t *testing.T) {
	previousCount := ledger.MaxReturnedTotalCount
	ledger.MaxReturnedTotalCount = 1
	t.Cleanup(func() { ledger.MaxReturnedTotalCount = previousCount })
	network, ctx := apitest.NewLedger(t, 2), t.Context()
	entries := network.CommitOperations(protocoltest.NewTransfer(1, 0, 1, 500, 0), protocoltest.NewTransfer(2, 0, 1, 500, 0))
	network.StartFinalizing()
	creditor, seed := network.Nodes[1].Client, protocoltest.GetSeed(1, "payment")
	newReturn := func(index int, amount string) client.ReturnRequest {
		return client.ReturnRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: entries[index].Operation.ID.String(), Amount: amount, Reason: "FOCR"}
	}
	submitToNode := func(request client.ReturnRequest) string {
		operation, err := creditor.ReturnTransfer(ctx, request, untilTerminal)
		require.NoError(t, err)
		return string(operation.Status) + " " + operation.Reason
	}
	submitSigned := func(request client.ReturnRequest) string {
		description, err := creditor.GetNetwork(ctx)
		require.NoError(t, err)
		signer, err := client.NewSigner(description, "member-001", ed25519.NewKeyFromSeed(seed[:]))
		require.NoError(t, err)
		proof, err := creditor.GetOriginalProof(ctx, request.OriginalDebtor, request.OriginalID)
		require.NoError(t, err)
		batch, err := signer.SignReturn(request, proof)
		require.NoError(t, err)
		results, err := creditor.SubmitBatch(ctx, batch, untilTerminal)
		require.NoError(t, err)
		return string(results[0].Status) + " " + results[0].Reason
	}
	require.Equal(t, "final FOCR", submitToNode(newReturn(0, "1")))
	require.Equal(t, "final FOCR", submitToNode(newReturn(1, "1")))
	require.Equal(t, "rejected AM09", submitToNode(newReturn(0, "4.01")))
	require.Equal(t, "final FOCR", submitToNode(newReturn(0, "2")))
	require.Equal(t, "rejected AM09", submitSigned(newReturn(0, "2.01")))
	require.Equal(t, "final FOCR", submitSigned(newReturn(0, "2")))
	require.Equal(t, "rejected AM09", submitToNode(newReturn(0, "0.01")))
	for _, node := range network.Nodes {
		original, err := node.Client.GetTransfer(ctx, "member-000", entries[0].Operation.ID.String(), client.Options{})
		require.NoError(t, err)
		require.Equal(t, "5.00", original.ReturnedAmount)
	}
}

// The test is serial because it lowers a global limit.
func TestFalseTotalPaysAtNoNode(t *testing.T) {
	previousCount := ledger.MaxReturnedTotalCount
	ledger.MaxReturnedTotalCount = 1
	t.Cleanup(func() { ledger.MaxReturnedTotalCount = previousCount })
	for _, fixture := range []*protocoltest.Fixture{protocoltest.NewVersion4Fixture(4, 4, 4), protocoltest.NewVersion5Fixture(4, 4, 4)} {
		s := convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, fixture))
		transfers := []protocol.Operation{newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)}
		s.CommitOperations(transfers...)
		signReturn := func(transfer protocol.Operation, amount string, omittedMinorUnits uint64) *protocol.Batch {
			request := client.ReturnRequest{ID: uuid.NewString(), OriginalDebtor: s.debtor.Member, OriginalID: transfer.ID.String(), Amount: amount, Reason: "FOCR"}
			proof := must(s.creditor.Client.GetOriginalProof(t.Context(), request.OriginalDebtor, request.OriginalID))
			proof.ReturnedMinorUnits -= omittedMinorUnits
			return must(protocol.DecodeBatch(must(newMemberSigner(t, s.Ledger, creditorMember).SignReturn(request, proof)).Encoded))
		}
		s.CommitDelayedBatches([]*protocol.Batch{signReturn(transfers[0], "3", 0), signReturn(transfers[1], "3", 0)}) // The second evicts the first total.
		excess, rest, outdated := signReturn(transfers[0], "5", 300), signReturn(transfers[0], "2", 0), signReturn(transfers[0], "1", 0)
		refusal := s.postBatch(s.creditor, excess).Error
		require.NotNil(t, refusal)
		require.Equal(t, "AM09", refusal.Reason)
		if fixture.Genesis.Configuration.IsVersion5() {
			require.NotNil(t, s.postBatch(s.archive, excess).Error)
			s.CommitDelayedBatches([]*protocol.Batch{excess}) // A faulty producer includes it.
			require.Equal(t, "999996.00", s.getDebtorBalance())
		}
		require.Nil(t, s.postBatch(s.creditor, rest).Error)
		s.finalizeUntilLookup("200 final", rest.Operations[0], s.creditor)
		require.Nil(t, s.postBatch(s.creditor, outdated).Error, "the total was true at its slot")
		s.finalizeUntilLookup("200 rejected", outdated.Operations[0], s.creditor)
		require.Equal(t, "999998.00", s.getDebtorBalance())
	}
}
