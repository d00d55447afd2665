package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestIDThatVersion3PaidAtAnyTimeAheadIsNotPaidAgain(t *testing.T) {
	s := newVersion3Scenario(t)
	var paid []protocol.Operation
	for _, hourCount := range []int{14, 24, 26} {
		transfer := newScenarioTransfer(uint64(hourCount), 500)
		transfer.ID, transfer.Creditor = protocol.SetIDTime(transfer.ID, s.GetTime().Add(time.Duration(hourCount)*time.Hour).UnixMilli()), archiveMember
		paid = append(paid, transfer)
	}
	s.StopNode(s.debtor)
	require.Len(t, s.CommitOperations(paid...), len(paid))
	s.activateVersion4()
	require.Empty(t, must(s.archive.Client.GetNetwork(t.Context())).IDSuffix, "execution still pays an ID ahead of its time")
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.debtor)
	for _, transfer := range paid {
		s.requireResponse("503 retryable", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	}
	suffix := must(s.debtor.Client.GetNetwork(t.Context())).IDSuffix
	require.Len(t, suffix, protocol.IDSuffixLength)
	s.CommitActivation(protocol.Version5)
	require.Equal(t, suffix, must(s.archive.Client.GetNetwork(t.Context())).IDSuffix)
}

func TestIDThatWasPaidAheadOfItsTimeAfterTheActivationIsNotPaidAgain(t *testing.T) {
	s := newVersion3Scenario(t)
	paid := newScenarioTransfer(1, 500)
	paid.ID, paid.Creditor = protocol.SetIDTime(paid.ID, s.GetTime().Add(20*time.Hour).UnixMilli()), archiveMember
	s.activateVersion4()
	s.CommitOperations(newScenarioTransfer(2, 1))
	paid.ExpiresAtMs = s.GetTime().Add(5 * time.Minute).UnixMilli()
	s.StopNode(s.debtor)
	require.Len(t, s.CommitOperations(paid), 1)
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.debtor)
	paid.ExpiresAtMs = 0 // The repeat takes the default expiry.
	s.requireResponse("503 retryable", s.debtor, "/v1/transfers", convertToTransferRequest(paid))
}

func TestBatchIsNotSentWithARefusedIDThatWouldPayAfterTheActivation(t *testing.T) {
	s := newVersion3Scenario(t)
	s.activateVersion4()
	s.AdvanceTime(time.Minute)
	s.CommitOperations()
	premature, other := newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)
	premature.ID = protocol.SetIDTime(premature.ID, s.GetTime().Add(20*time.Hour).UnixMilli())
	premature.ExpiresAtMs = s.GetTime().Add(5 * time.Minute).UnixMilli()
	require.NotNil(t, s.submitBatch(s.debtor, other, premature).Error)
}
