package api_test

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestAnotherMembersNodeRecordsAnExpiryWhileTheDebtorIsDown(t *testing.T) {
	s := newIDScenario(t)
	s.StopNode(s.debtor)
	transfer := newScenarioTransfer(1, 500)
	transfer.ExpiresAtMs = s.GetTime().UnixMilli()
	s.AdvanceTime(time.Minute)
	s.CommitOperations()
	require.Nil(t, s.submitBatch(s.archive, transfer).Error)
	expired := s.finalizeUntilLookup("200 expired", transfer, s.archive)
	require.Equal(t, []any{uint64(0), "AB03", protocol.DeriveRetryID(transfer.ID).String()}, []any{*expired.Position, expired.Reason, expired.RetryID})
	s.requireResponse("200 expired", s.archive, getOperationPath(transfer)+"/receipt", nil)

	s.commitOperation(newScenarioTransfer(2, 500))
	for status, expectedCount := range map[client.Status]int{client.StatusExpired: 1, client.StatusRejected: 0, "": 2} {
		require.Len(t, must(s.creditor.Client.ListTransfers(t.Context(), client.TransferQuery{Status: status})).Transfers, expectedCount, status)
	}
	require.Equal(t, []string{"credit 2"}, s.listEvents(s.creditor))
	remittances{t: t, other: s.archive.Client}.assertAuditPasses()
}

func TestExpiredEntryInAGapHasOneEvent(t *testing.T) {
	s := newIDScenario(t)
	transfer := newScenarioTransfer(1, 500)
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	s.StopNode(s.debtor)
	s.AdvanceTime(10 * time.Minute)
	s.CommitOperations()
	s.commitExpiry(transfer)
	s.StartFromSnapshot(s.debtor)
	s.requireLookup("410 consumed", transfer, s.debtor)
	s.FillGaps(s.debtor)
	s.requireLookup("200 expired", transfer, s.debtor)
	require.Equal(t, []string{"expiry 1"}, s.listEvents(s.debtor))
}

func TestNodeWithoutOldHistoryPaysOnlyIDsDatedAfterIt(t *testing.T) {
	s := newIDScenario(t)
	newDatedTransfer := func(number uint64) protocol.Operation {
		transfer := newScenarioTransfer(number, 500)
		transfer.ID, transfer.Creditor = protocol.SetIDTime(transfer.ID, s.GetTime().UnixMilli()), archiveMember
		return transfer
	}
	paid := []protocol.Operation{newScenarioTransfer(1, 500), newDatedTransfer(2)}
	s.StopNode(s.debtor)
	s.StopNode(s.creditor)
	require.Len(t, s.CommitOperations(paid...), len(paid))
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.debtor)
	s.StartFromSnapshot(s.creditor)
	for _, transfer := range paid {
		transfer.Creditor = 3
		s.requireResponse("503 retryable", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
		refusal := s.submitBatch(s.creditor, transfer).Error
		require.Equal(t, []string{client.CodeHistoryPruned, "id"}, []string{refusal.Code, refusal.Field})
	}
	own, relayed := newDatedTransfer(3), newDatedTransfer(4)
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(own))
	require.Nil(t, s.submitBatch(s.creditor, relayed).Error)
	s.finalizeUntilLookup("200 final", own, s.debtor)
	s.finalizeUntilLookup("200 final", relayed, s.creditor)
}

func TestIDThatVersion3PaidAheadOfItsTimeIsNotPaidAgain(t *testing.T) {
	s := newVersion3Scenario(t)
	paid := newScenarioTransfer(1, 500)
	timing := protocol.GetDefaultTiming()
	paid.ID, paid.Creditor = protocol.SetIDTime(paid.ID, s.GetTime().UnixMilli()+timing.DuplicateWindowMs), archiveMember
	s.StopNode(s.debtor)
	s.StopNode(s.creditor)
	require.Len(t, s.CommitOperations(paid), 1)
	s.activateVersion4()
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.debtor)
	s.StartFromSnapshot(s.creditor)
	s.requireResponse("503 retryable", s.debtor, "/v1/transfers", convertToTransferRequest(paid))
	refusal := s.submitBatch(s.creditor, paid).Error
	require.NotNil(t, refusal)
	require.Contains(t, refusal.Detail, "from before protocol version 4")

	unpaid := newScenarioTransfer(2, 500)
	unpaid.ID = protocol.SetIDTime(unpaid.ID, s.GetTime().UnixMilli())
	s.requireResponse("503 retryable", s.debtor, "/v1/transfers", convertToTransferRequest(unpaid))
	network, relayed := must(s.debtor.Client.GetNetwork(t.Context())), unpaid
	newID := func() protocol.OperationID {
		return protocol.SetIDTime(uuid.MustParse(network.NewID()), s.GetTime().UnixMilli())
	}
	unpaid.ID, relayed.ID = newID(), newID()
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(unpaid))
	require.Nil(t, s.submitBatch(s.creditor, relayed).Error)
	s.finalizeUntilLookup("200 final", unpaid, s.debtor)
	s.finalizeUntilLookup("200 final", relayed, s.creditor)
}

func TestLinkedOperationsAreListedAsExpiredAndPending(t *testing.T) {
	t.Run("version 3", func(t *testing.T) { checkLinkedListings(t, newVersion3Scenario(t)) })
	t.Run("version 4", func(t *testing.T) { checkLinkedListings(t, newIDScenario(t)) })
}

func checkLinkedListings(t *testing.T, s *idScenario) {
	listTypes := func(node *apitest.Node, status client.Status, kind protocol.OperationKind) (types []string) {
		page, err := node.Client.ListTransfers(t.Context(), client.TransferQuery{Status: status, Type: kind.String()})
		require.NoError(t, err)
		for _, row := range page.Transfers {
			require.Equal(t, status, row.Status)
			types = append(types, row.Type)
		}
		return types
	}
	transfer := newScenarioTransfer(1, 500)
	paid := s.commitOperation(transfer)
	original := must(paid.Operation.GetOriginal(paid.Position))
	s.commitExpiry(newScenarioTransfer(2, 500))
	expiredReturn := protocoltest.NewLinked(3, protocol.KindReturn, original, nil)
	expiredReturn.Amount = 100
	s.commitExpiry(expiredReturn)
	s.commitExpiry(protocoltest.NewLinked(4, protocol.KindRecall, original, nil))
	require.Equal(t, []string{"return"}, listTypes(s.creditor, client.StatusExpired, protocol.KindReturn))
	require.Equal(t, []string{"recall"}, listTypes(s.debtor, client.StatusExpired, protocol.KindRecall))
	require.Equal(t, []string{"transfer"}, listTypes(s.debtor, client.StatusExpired, protocol.KindTransfer))

	request, _ := newLinkedRequest(5, transfer, "amount", "1.00", "reason", "FOCR")
	s.requireResponse("202 pending", s.creditor, "/v1/returns", request)
	require.Equal(t, []string{"return"}, listTypes(s.creditor, client.StatusPending, protocol.KindReturn))
	require.Empty(t, listTypes(s.creditor, client.StatusPending, protocol.KindTransfer))
}
