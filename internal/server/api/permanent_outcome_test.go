package api_test

import (
	"fmt"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

func newVersion3Scenario(t *testing.T) *idScenario {
	t.Parallel()
	return convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewVersion3Fixture(4, 4, 4)))
}

func (s *idScenario) activateVersion4() {
	change := &governance.Change{ProtocolVersion: protocol.Version4}
	for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for member := range protocol.MemberIndex(4) {
			s.CommitOperations(governance.Action{Type: actionType, Change: change}.BuildOperation(member, uuid.NewSHA1(uuid.Nil, []byte(actionType)), 0))
		}
	}
	require.EqualValues(s.t, protocol.Version4, must(s.archive.Client.GetNetwork(s.t.Context())).ProtocolVersion)
}

func TestRetryChangesNoReportOfTheUnpaidID(t *testing.T) {
	s, transfer := newIDScenario(t), newScenarioTransfer(1, uncoveredAmount)
	rejection := s.commitOperation(transfer)
	expected := s.requireLookup("200 rejected", transfer, s.archive).Operation
	retry := newScenarioTransfer(0, 500)
	retry.ID = protocol.DeriveRetryID(transfer.ID)
	require.Equal(t, retry.ID.String(), expected.RetryID)
	requireRejection := func() {
		for _, node := range s.Nodes {
			require.Equal(t, expected, s.requireLookup("200 rejected", transfer, node).Operation)
		}
		for _, repeat := range []protocol.Operation{transfer, s.newLongTransfer(1, uncoveredAmount)} {
			require.Equal(t, expected, s.requireResponse("200 rejected", s.debtor, "/v1/transfers", convertToTransferRequest(repeat)).Operation)
		}
		for _, party := range []*apitest.Node{s.debtor, s.creditor} {
			require.Equal(t, []client.Operation{expected}, must(party.Client.ListTransfers(t.Context(), client.TransferQuery{Status: client.StatusRejected})).Transfers)
			require.Equal(t, expected, openEvents(t, party, client.EventQuery{})().Operation)
		}
		sameID := newFollowingAttempt(s.newLongTransfer(1, 500), rejection)
		s.requireResponse("422 retry_of", s.debtor, "/v1/transfers", convertToTransferRequest(sameID))
		require.Equal(t, "retry_of", s.submitBatch(s.archive, sameID).Error.Field)
		require.Empty(t, s.CommitOperations(sameID))
	}
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(retry))
	requireRejection()
	require.Empty(t, s.finalizeUntilLookup("200 final", retry, s.debtor).RetryID)
	s.creditor.SetState(client.NodeStalled)
	requireRejection()
	s.PassDuplicateWindow()
	s.PruneHistory(s.creditor)
	requireRejection()
}

func TestChainsOfVersion3BecomePermanentAtTheActivation(t *testing.T) {
	s := newVersion3Scenario(t)
	rejected, expired, paid := newScenarioTransfer(1, uncoveredAmount), newScenarioTransfer(2, uncoveredAmount), newScenarioTransfer(3, 500)
	inTransit := []protocol.Operation{
		newFollowingAttempt(s.newLongTransfer(1, 500), s.commitOperation(rejected)),
		newFollowingAttempt(s.newLongTransfer(2, 500), s.commitExpiry(newFollowingAttempt(expired, s.commitOperation(expired)))),
	}
	paid = newFollowingAttempt(paid, s.commitOperation(newScenarioTransfer(3, uncoveredAmount)))
	s.commitOperation(paid)
	require.Empty(t, s.requireLookup("200 rejected", rejected, s.Nodes...).RetryID)
	require.Empty(t, s.requireLookup("200 expired", expired, s.Nodes...).RetryID)
	for _, retry := range inTransit {
		require.Contains(t, s.requireResponse("503 retryable", s.debtor, "/v1/transfers", convertToTransferRequest(retry)).problem.Detail, "version 4")
	}
	s.requireResponse("503 retryable", s.debtor, "/v1/cancellations", client.CancellationRequest{ID: uuid.NewString()})

	s.activateVersion4()
	require.Empty(t, s.CommitOperations(append(inTransit, newScenarioTransfer(1, 500), newScenarioTransfer(2, 500), *protocol.NewCancellation(expired.GetKey(), 0))...))
	for _, node := range s.Nodes {
		require.Equal(t, protocol.DeriveRetryID(rejected.ID).String(), s.requireLookup("200 rejected", rejected, node).RetryID)
		require.Equal(t, protocol.DeriveRetryID(expired.ID).String(), s.requireLookup("200 expired", expired, node).RetryID)
		require.Empty(t, s.requireLookup("200 final", paid, node).RetryID)
	}
	for _, retry := range inTransit {
		s.requireResponse("422 retry_of", s.debtor, "/v1/transfers", convertToTransferRequest(retry))
	}
	s.requireResponse("200 final", s.debtor, "/v1/transfers", convertToTransferRequest(paid))
	s.requireViews("[final rejected] [rejected] [final]", paid, s.debtor)
	s.requireViews("[final rejected rejected] [rejected rejected] [final]", paid, s.creditor)
	for _, entry := range must(s.archive.Client.ReadLedger(t.Context(), client.LedgerQuery{})).Entries {
		require.Empty(t, entry.RetryID, "an entry of version 3 may not be its ID's outcome")
	}
}

func TestCancellationEndsAPendingOrUnusedID(t *testing.T) {
	s, ctx := newIDScenario(t), t.Context()
	pending, unused := newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)
	request := convertToTransferRequest(pending)
	request.Memo = "invoice 17"
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", request)
	s.ExecuteBlock(1)
	s.requireResponse("202 pending", s.debtor, "/v1/cancellations", client.CancellationRequest{ID: request.ID})
	s.CommitOtherBranch(1)
	s.requireResponse("202 pending", s.debtor, "/v1/cancellations", client.CancellationRequest{ID: unused.ID.String()})
	s.finalizeUntilLookup("200 rejected", unused, s.debtor)
	require.Empty(t, s.CommitOperations(pending, unused))

	readEvent := openEvents(t, s.debtor, client.EventQuery{})
	for _, testCase := range []struct {
		request  client.TransferRequest
		expected string
	}{{request, "transfer 5.00 invoice 17"}, {convertToTransferRequest(unused), "cancellation  "}} {
		id := testCase.request.ID
		outcome := must(s.debtor.Client.CancelOperation(ctx, client.CancellationRequest{ID: id}, wait))
		require.Equal(t, testCase.expected+" rejected DS02", fmt.Sprintf("%s %s %s %s %s", outcome.Type, outcome.Amount, outcome.Memo, outcome.Status, outcome.Reason))
		require.Equal(t, protocol.DeriveRetryID(uuid.MustParse(id)).String(), outcome.RetryID)
		require.Equal(t, outcome, must(s.debtor.Client.SubmitTransfer(ctx, testCase.request, wait)))
		require.Equal(t, outcome, readEvent().Operation)
		proven := must(receipt.Verify(must(s.debtor.Client.GetGenesis(ctx)), must(s.debtor.Client.GetReceipt(ctx, outcome.Debtor, id, client.Options{}))))
		require.Equal(t, testCase.expected+" rejected DS02", fmt.Sprintf("%s %s %s %s %s", proven.Type, proven.Amount, proven.Memo, proven.Status, proven.Reason))
		outcome.Memo = ""
		require.Equal(t, outcome, must(s.archive.Client.GetTransfer(ctx, outcome.Debtor, id, client.Options{})))
	}
	s.requireViews("[] [] [rejected]", pending, s.debtor)
	s.requireResponse("409 id", s.debtor, "/v1/transfers", convertToTransferRequest(newScenarioTransfer(1, 600)))
}

func TestCancellationReportsAnEarlierEntry(t *testing.T) {
	s := newIDScenario(t)
	paid, reserved, racing := newScenarioTransfer(1, 500), newScenarioTransfer(2, 500), newScenarioTransfer(3, 500)
	s.commitOperation(paid)
	s.requireResponse("200 final", s.debtor, "/v1/cancellations", client.CancellationRequest{ID: paid.ID.String()})
	s.requireResponse("202 pending", s.debtor, "/v1/cancellations", client.CancellationRequest{ID: racing.ID.String()})
	s.commitOperation(racing)
	s.ExecuteBlock(1)
	s.Commit()
	s.requireResponse("200 final", s.debtor, "/v1/cancellations", client.CancellationRequest{ID: racing.ID.String()})
	s.requireAcceptance()
	s.commitOperation(reserved)
	s.requireResponse("202 reserved", s.debtor, "/v1/cancellations", client.CancellationRequest{ID: reserved.ID.String()})
	for _, id := range []string{"", "17", uuid.Nil.String()} {
		s.requireResponse("422 id", s.debtor, "/v1/cancellations", client.CancellationRequest{ID: id})
	}
}

func TestReadRequiresItsMinLedgerSize(t *testing.T) {
	s, transfer := newIDScenario(t), newScenarioTransfer(1, 500)
	s.commitOperation(transfer)
	const path = "/v1/accounts/member-001/usd?min_ledger_size="
	s.requireResponse("200", s.debtor, path+"1", nil)
	s.requireResponse("503 retryable", s.debtor, path+"2", nil)
	s.requireResponse("400 min_ledger_size", s.debtor, path+"-1", nil)
}
