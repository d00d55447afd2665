package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
)

// Each test produces a correct response for which the promise check has an exemption.

func TestNodeThatLagsSendsARejectionAndItsRetryAsTentative(t *testing.T) {
	s := newVersion3Scenario(t)
	s.ExecuteOperations(newScenarioTransfer(1, uncoveredAmount))
	s.ExecuteOperations(newFollowingAttempt(newScenarioTransfer(1, 500), ledger.Entry{Position: 0}))
	readEvent := openEvents(t, s.debtor, client.EventQuery{IncludeTentative: true})
	rejection, retry := readEvent(), readEvent()
	require.Equal(t, []client.EventType{client.EventTentative, client.EventTentative}, []client.EventType{rejection.Event, retry.Event})
	require.Equal(t, rejection.ID, retry.ID)
	require.Equal(t, "AM04", rejection.Reason)
	require.Equal(t, rejection.Position, retry.RetryOf)
	s.Commit()
	require.Equal(t, []client.EventType{client.EventRejection, client.EventDebit}, []client.EventType{readEvent().Event, readEvent().Event})
}

func TestCanceledAttemptIsReportedWithTheExpiryInTheMarker(t *testing.T) {
	s := newIDScenario(t)
	s.CommitOperations()
	canceled, markedExpiryMs := s.newLongTransfer(1, 500), s.GetTime().UnixMilli()
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(canceled))
	s.commitExpiry(canceled)
	require.Equal(t, markedExpiryMs, s.finalizeUntilLookup("200 expired", canceled, s.debtor).ExpiresAt.UnixMilli())
}

func TestMarkerWithoutAnAttemptExpiresItsID(t *testing.T) {
	s := newVersion3Scenario(t)
	attempt := newScenarioTransfer(1, 500)
	s.commitOperation(*attempt.BuildExpiryMarker(0, false))
	s.requireLookup("200 expired", attempt, s.archive, s.creditor, s.debtor)
	s.requireResponse("200 expired", s.debtor, "/v1/transfers", convertToTransferRequest(attempt))
}
