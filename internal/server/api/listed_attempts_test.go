package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// listStatuses returns the statuses that all pages of path give, followed by the HTTP status of a refused page.
func listStatuses(node *apitest.Node, path string) (statuses []string) {
	for cursor := ""; ; {
		response := sendRequest(node, http.MethodGet, path+"&cursor="+cursor, "")
		if response.status != http.StatusOK {
			return append(statuses, fmt.Sprint(response.status))
		}
		page := decodeResponse[client.TransferPage](response)
		for _, transfer := range page.Transfers {
			statuses = append(statuses, string(transfer.Status))
		}
		if cursor = page.NextCursor; cursor == "" {
			return statuses
		}
	}
}

// requireViews compares the listing without a status, that of rejections, and the search for transfer.
func (s *idScenario) requireViews(expected string, transfer protocol.Operation, nodes ...*apitest.Node) {
	s.t.Helper()
	for _, node := range nodes {
		for _, limit := range []string{"limit=1", "limit=10"} {
			require.Equal(s.t, expected, fmt.Sprint(listStatuses(node, "/v1/transfers?"+limit), listStatuses(node, "/v1/transfers?status=rejected&"+limit),
				listStatuses(node, "/v1/transfers/search?reference="+transfer.ID.String()+"&"+limit)), "%s with %s", node.Member, limit)
		}
	}
}

func TestListingsAndSearchShowOnlyTheLatestAttempt(t *testing.T) {
	s, transfer := newVersion3Scenario(t), newScenarioTransfer(1, uncoveredAmount)
	rejection := s.commitOperation(transfer)
	s.requireViews("[rejected] [rejected] [rejected]", transfer, s.debtor, s.creditor)
	rejection = s.commitOperation(newFollowingAttempt(transfer, rejection))
	s.requireViews("[rejected] [rejected] [rejected]", transfer, s.debtor, s.creditor)
	marker := s.commitExpiry(newFollowingAttempt(transfer, rejection))
	s.requireViews("[] [] [expired]", transfer, s.debtor)
	s.requireViews("[rejected] [rejected] [rejected]", transfer, s.creditor)
	transfer.Amount = 1
	s.commitOperation(newFollowingAttempt(transfer, marker))
	s.requireViews("[final] [] [final]", transfer, s.debtor, s.creditor)
	s.PruneHistory(s.creditor)
	s.requireViews("[final] [] [final]", transfer, s.creditor)
}

func TestRejectionWhoseIDWasPaidAfterTheDuplicateWindowIsNotListed(t *testing.T) {
	s, transfer := newIDScenario(t), newScenarioTransfer(1, 1)
	misdirected := transfer
	misdirected.CreditAccount = []byte("unknown")
	s.commitOperation(misdirected)
	s.PassDuplicateWindow()
	s.commitOperation(transfer)
	s.requireViews("[final] [] [final]", transfer, s.debtor, s.creditor)
}

func TestListingNamesAndPassesARejectionWhoseLookUpIsUndetermined(t *testing.T) {
	s, transfer, expired := newVersion3Scenario(t), newScenarioTransfer(1, uncoveredAmount), newScenarioTransfer(2, 1)
	s.commitOperation(newScenarioTransfer(4, 1))
	s.commitOperation(transfer)
	s.commitExpiry(expired)
	s.commitOperation(newScenarioTransfer(3, 1))
	s.debtor.SetState(client.NodeStalled)
	s.requireLookup("503 retryable", transfer, s.debtor)
	s.requireViews("[final final] [] [503]", transfer, s.debtor)
	s.requireViews("[final final] [] [503]", expired, s.debtor)
	for _, path := range []string{"/v1/transfers", "/v1/transfers?status=rejected"} {
		page := decodeResponse[client.TransferPage](sendRequest(s.debtor, http.MethodGet, path, ""))
		require.Equal(t, []client.TransferKey{{Debtor: s.debtor.Member, ID: transfer.ID.String()}}, page.Undetermined)
		require.False(t, page.Checkpoint.IsCurrent)
	}
}

func TestPrunedNodeStillListsItsRejections(t *testing.T) {
	s, transfer := newIDScenario(t), newScenarioTransfer(1, uncoveredAmount)
	s.commitOperation(transfer)
	s.PassDuplicateWindow()
	s.PruneHistory(s.debtor)
	s.PruneHistory(s.creditor)
	s.requireViews("[rejected] [rejected] [rejected]", transfer, s.debtor, s.creditor)
}

func TestCreditorListsTheSameAttemptsWithAnyRetention(t *testing.T) {
	s, expired, redirected := newVersion3Scenario(t), newScenarioTransfer(1, uncoveredAmount), newScenarioTransfer(2, uncoveredAmount)
	s.commitExpiry(newFollowingAttempt(expired, s.commitOperation(expired)))
	retry := newFollowingAttempt(redirected, s.commitOperation(newFollowingAttempt(redirected, s.commitOperation(redirected))))
	retry.Creditor, retry.Amount = 0, 1
	s.commitOperation(retry)
	requireRows := func() {
		t.Helper()
		for _, transfer := range []protocol.Operation{expired, redirected} {
			s.requireViews("[rejected rejected] [rejected rejected] [rejected]", transfer, s.creditor)
		}
		rows := must(s.creditor.Client.ListTransfers(t.Context(), client.TransferQuery{})).Transfers
		require.Equal(t, []any{uint64(3), "", uint64(0), ""}, []any{*rows[0].Position, rows[0].RetryID, *rows[1].Position, rows[1].RetryID})
	}
	s.requireViews("[final] [] [final]", redirected, s.debtor)
	requireRows()
	for _, row := range must(s.creditor.Client.ListTransfers(t.Context(), client.TransferQuery{})).Transfers {
		require.True(t, row.IsSuperseded, "the look-up of %s shows another attempt", row.ID)
	}
	s.PruneHistory(s.creditor)
	require.Contains(t, s.sendRequest(s.creditor, getOperationPath(redirected), nil).summary, "410")
	requireRows()
	s.StopNode(s.creditor)
	s.DeleteState(s.creditor)
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.creditor)
	s.FillGaps(s.creditor)
	requireRows()
}

func TestListingRefusesACursorBeyondTheLedger(t *testing.T) {
	s := newIDScenario(t)
	s.commitOperation(newScenarioTransfer(1, 1))
	for _, path := range []string{
		"/v1/transfers?cursor=1", "/v1/transfers?type=return&cursor=1", "/v1/transfers?status=reserved&cursor=1", "/v1/transfers?status=expired&cursor=marker-1",
		"/v1/transfers/search?reference=E2E&cursor=1", "/v1/reservations?cursor=1",
	} {
		s.requireResponse("409 cursor retryable", s.debtor, path, nil)
	}
}

func TestCreditorDoesNotOmitAnUndeterminedID(t *testing.T) {
	s, rejected, expired := newVersion3Scenario(t), newScenarioTransfer(1, uncoveredAmount), newScenarioTransfer(2, 1)
	s.commitOperation(rejected)
	s.commitExpiry(expired)
	s.creditor.SetState(client.NodeStalled)
	s.archive.SetState(client.NodeStalled)
	for _, transfer := range []protocol.Operation{rejected, expired} {
		for _, path := range []string{"/v1/transfers?id=", "/v1/transfers/search?debtor=member-001&reference="} {
			s.requireResponse("503 retryable", s.creditor, path+transfer.ID.String(), nil)
			s.requireResponse("200", s.archive, path+transfer.ID.String(), nil)
		}
	}
}

func TestReturnIgnoresAnotherDebtorsRejectionOfItsUETR(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	r := remittances{Ledger: ledger, t: t, debtor: ledger.Nodes[0].Client, creditor: ledger.Nodes[1].Client}
	other := protocoltest.NewTransfer(0, 2, 1, uncoveredAmount, 0)
	other.ID = uuid.MustParse(apitest.FormatUETR(1))
	require.Len(t, r.CommitOperations(other), 1)
	r.StartFinalizing()
	r.expectReport(r.debtor, formatTransferMessage(1), "ACSC: ACSC/")
	r.expectReport(r.creditor, formatReturnOf("<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "ACSC: ACSC/")
}

func TestBackfilledRejectionsBeforeTheIDIndexAreListed(t *testing.T) {
	s, transfer := newVersion3Scenario(t), newScenarioTransfer(1, uncoveredAmount)
	s.StopNode(s.creditor)
	s.commitOperation(transfer)
	paid := newFollowingAttempt(newScenarioTransfer(2, 1), s.commitOperation(newScenarioTransfer(2, uncoveredAmount)))
	s.commitOperation(paid)
	s.PassDuplicateWindow()
	s.StartFromSnapshot(s.creditor)
	s.FillGaps(s.creditor)
	s.requireLookup("410 retryable", transfer, s.creditor)
	s.requireViews("[final rejected] [rejected] [rejected]", transfer, s.creditor)
	s.requireViews("[final rejected] [rejected] [final]", paid, s.creditor)
}

func newRemovalScenario(t *testing.T) *idScenario {
	return convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewVersion3Fixture(5, 4, 4)))
}

// removeCreditor removes creditorMember from the ledger, and stalls its node.
func (s *idScenario) removeCreditor() {
	change := &governance.Change{Remove: []string{"member-002"}, Roles: []governance.Roles{{Member: "member-004", IsProducer: true, IsSigner: true}}}
	for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for _, member := range []protocol.MemberIndex{4, 0, 1, 3} {
			s.CommitOperations(governance.Action{Type: actionType, Change: change}.BuildOperation(member, uuid.NewSHA1(uuid.Nil, []byte(actionType)), 0))
		}
	}
	require.Equal(s.t, "removed", must(s.archive.Client.GetNetwork(s.t.Context())).Members[creditorMember].State)
	s.creditor.SetState(client.NodeStalled)
}

func TestRemovedMemberListsItsIncomingRejections(t *testing.T) {
	t.Parallel()
	s, transfer := newRemovalScenario(t), newScenarioTransfer(1, uncoveredAmount)
	s.commitOperation(transfer)
	s.removeCreditor()
	s.requireViews("[rejected] [rejected] [rejected]", transfer, s.creditor)
}

func TestRemovedMemberListsARejectionWhoseRetryExpired(t *testing.T) {
	t.Parallel()
	s, transfer := newRemovalScenario(t), newScenarioTransfer(1, uncoveredAmount)
	s.commitExpiry(newFollowingAttempt(transfer, s.commitOperation(transfer)))
	s.removeCreditor()
	s.requireViews("[rejected] [rejected] [rejected]", transfer, s.creditor)
}

func TestRemovedMemberListsARejectionThatFollowsAnExpiry(t *testing.T) {
	t.Parallel()
	s, transfer := newRemovalScenario(t), newScenarioTransfer(1, uncoveredAmount)
	s.commitOperation(newFollowingAttempt(transfer, s.commitExpiry(transfer)))
	s.removeCreditor()
	s.requireViews("[rejected] [rejected] [rejected]", transfer, s.creditor)
}

func TestRemovalOfTheCreditorDoesNotChangeItsListingByID(t *testing.T) {
	t.Parallel()
	s := newRemovalScenario(t)
	transfers := make([]protocol.Operation, 5)
	for index := range transfers {
		transfers[index] = newScenarioTransfer(uint64(index+1), uncoveredAmount)
	}
	s.commitOperation(transfers[0])
	s.commitExpiry(transfers[1])
	s.commitExpiry(newFollowingAttempt(transfers[2], s.commitOperation(transfers[2])))
	s.commitOperation(newFollowingAttempt(transfers[3], s.commitExpiry(transfers[3])))
	transfers[4].Creditor = 3
	s.commitOperation(transfers[4])
	requireListings := func() {
		for index, expected := range []string{"[rejected]", "[expired]", "[expired]", "[rejected]", "[]"} {
			id := transfers[index].ID.String()
			require.Equal(t, expected, fmt.Sprint(listStatuses(s.creditor, "/v1/transfers?id="+id)), "listing of transfer %d", index)
			if index == 2 { // The search has the attempt in the creditor's history.
				expected = "[rejected]"
			}
			require.Equal(t, expected, fmt.Sprint(listStatuses(s.creditor, "/v1/transfers/search?debtor=member-001&reference="+id)), "search for transfer %d", index)
		}
	}
	requireListings()
	s.removeCreditor()
	requireListings()
}
