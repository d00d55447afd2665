package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestReadsAndRepeatsDoNotDependOnTheOutboxHavingAppliedACommit(t *testing.T) {
	s := newIDScenario(t)
	paid, rejected, cancelled, expired := newScenarioTransfer(1, 5), newScenarioTransfer(2, uncoveredAmount), newScenarioTransfer(3, 5), newScenarioTransfer(4, 5)
	retry := newScenarioTransfer(0, 5)
	retry.ID, expired.ExpiresAtMs = protocol.DeriveRetryID(expired.ID), s.GetTime().Add(time.Second).UnixMilli()
	transfers := []protocol.Operation{paid, rejected, cancelled, expired, retry}
	for _, transfer := range transfers {
		s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	}
	applyCommits := s.HoldOutboxCommits(s.debtor)
	s.AdvanceTime(2 * time.Second)
	require.Len(t, s.CommitOperations(paid, rejected, *protocol.NewCancellation(cancelled.GetKey(), 0), expired, retry), len(transfers))
	collectResponses := func() map[string]string {
		responses := map[string]string{}
		for _, transfer := range transfers {
			found := s.sendRequest(s.debtor, getOperationPath(transfer), nil).Operation
			found.Timeline = nil // It gets its last time from the outbox.
			responses["look-up "+transfer.ID.String()] = string(must(json.Marshal(found)))
			responses["repeat "+transfer.ID.String()] = string(s.sendRequest(s.debtor, "/v1/transfers", convertToTransferRequest(transfer)).body)
			for _, limit := range []int{1, 10} {
				path := fmt.Sprintf("/v1/transfers/search?reference=%s&limit=%d", transfer.ID, limit)
				responses[path] = fmt.Sprint(listStatuses(s.debtor, path))
			}
		}
		for _, path := range []string{"/v1/transfers?limit=10", "/v1/transfers?status=pending", "/v1/transfers?status=expired", "/v1/transfers?status=rejected"} {
			responses[path] = fmt.Sprint(listStatuses(s.debtor, path))
		}
		return responses
	}
	actual := collectResponses()
	applyCommits()
	require.Equal(t, collectResponses(), actual)
	search := fmt.Sprintf("/v1/transfers/search?reference=%s&debtor=member-%03d&limit=", expired.ID, debtorMember)
	for _, node := range []*apitest.Node{s.debtor, s.creditor} {
		require.Equal(t, []string{"final", "expired"}, listStatuses(node, search+"1"), node.Member)
		require.Equal(t, []string{"final", "expired"}, listStatuses(node, search+"10"), node.Member)
	}
}

func TestRequestsAfterAJumpOfLedgerTimeWaitForTheOutbox(t *testing.T) {
	s := newIDScenario(t)
	must(s.debtor.Client.CreateToken(t.Context(), submittingClerk))
	applyCommits := s.HoldOutboxCommits(s.debtor)
	s.AdvanceTime(2 * time.Hour)
	s.CommitOperations()
	transfer := convertToTransferRequest(newScenarioTransfer(1, 5))
	refusal := s.requireResponse("503 retryable", s.debtor, "/v1/transfers", transfer)
	require.Contains(t, refusal.problem.Detail, "has not applied the latest checkpoint")

	revocationErr, status := make(chan error, 1), make(chan int, 1)
	go func() { revocationErr <- getError(s.debtor.Client.RevokeToken(t.Context(), submittingClerk.Name)) }()
	go func() {
		status <- sendRequest(s.debtor, http.MethodPost, "/v1/notes", `{"id": "`+protocol.NewDatedID().String()+`"}`).status
	}()
	applyCommits()
	s.StartFinalizing()
	require.Equal(t, http.StatusAccepted, <-status)
	require.NoError(t, <-revocationErr)
	_, err := s.debtor.Client.SubmitTransfer(t.Context(), transfer, client.Options{})
	require.NoError(t, err)
}
