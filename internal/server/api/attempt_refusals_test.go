package api_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// enactChange commits the votes of every member for change.
func (s *idScenario) enactChange(change *governance.Change, actionTypes ...governance.ActionType) {
	for index, actionType := range actionTypes {
		for member := range protocol.MemberIndex(len(must(s.archive.Client.GetNetwork(s.t.Context())).Members)) {
			s.CommitOperations(governance.Action{Type: actionType, Change: change}.BuildOperation(member, protocol.OperationID{1, byte(index)}, 0))
		}
	}
}

func TestRefusalWithTheReasonOfALackOfFundsAdmitsNoRetry(t *testing.T) {
	s := newIDScenario(t)
	s.requireAcceptance()
	transfer := newScenarioTransfer(1, 500)
	s.commitOperation(transfer)
	body, _ := newLinkedRequest(1, transfer, "reason", "AM04")
	s.requireResponse("202 pending", s.creditor, "/v1/refusals", body)
	refused := s.finalizeUntilLookup("200 rejected", transfer, s.debtor)
	request := convertToTransferRequest(transfer)
	s.requireResponse("200 rejected", s.debtor, "/v1/transfers", request)
	for _, request.RetryOf = range []*uint64{refused.Position, refused.DecisionPosition} {
		s.requireResponse("422 retry_of", s.debtor, "/v1/transfers", request)
	}
}

func TestRemovedMemberDoesNotReportAReservationAsOpen(t *testing.T) {
	s := convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewFixture(5, 5, 5)))
	s.requireAcceptance()
	transfer := newScenarioTransfer(1, 500)
	s.commitOperation(newScenarioTransfer(2, uncoveredAmount))
	reserved := s.commitOperation(transfer)
	s.commitOperation(newScenarioTransfer(3, uncoveredAmount))
	s.requireLookup("200 reserved", transfer, s.debtor)
	s.enactChange(&governance.Change{Remove: []string{s.debtor.Member}}, governance.ActionPropose, governance.ActionReady)
	s.requireLookup("410 consumed", transfer, s.debtor)
	s.requireLookup("200 reserved", transfer, s.creditor)
	for _, query := range []string{"status=reserved", "id=" + transfer.ID.String(), fmt.Sprint("cursor=", reserved.Position)} {
		s.requireResponse("410 consumed", s.debtor, "/v1/transfers?"+query, nil)
	}
	// The listing continues on both sides of that transfer.
	for query, expectedID := range map[string]protocol.OperationID{"": newScenarioTransfer(3, 0).ID, fmt.Sprint("cursor=", reserved.Position-1): newScenarioTransfer(2, 0).ID} {
		body := string(s.requireResponse("200", s.debtor, "/v1/transfers?"+query, nil).body)
		require.Contains(t, body, expectedID.String())
		require.NotContains(t, body, transfer.ID.String())
	}
}

func TestAnnouncedRetryHidesOnlyItsOwnExpiry(t *testing.T) {
	s := newVersion3Scenario(t)
	expired := newScenarioTransfer(1, 500)
	s.commitExpiry(expired)
	retry := newFollowingAttempt(s.newLongTransfer(2, 500), s.commitExpiry(newScenarioTransfer(2, 500)))
	s.AnnounceAttempt(s.debtor, retry)
	s.requireLookup("503 retryable", retry, s.debtor)
	page := must(s.debtor.Client.ListTransfers(t.Context(), client.TransferQuery{Status: client.StatusExpired}))
	require.Len(t, page.Transfers, 1)
	require.Equal(t, expired.ID.String(), page.Transfers[0].ID)
}
