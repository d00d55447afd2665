package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

const debtorStatementPath = "/v1/accounts/member-001/usd/statement"

func TestStatementThatStartsBeyondTheCheckpointIsRefused(t *testing.T) {
	s := newIDScenario(t)
	s.commitOperation(newScenarioTransfer(1, 100))
	last := s.commitOperation(newScenarioTransfer(2, 100))
	from := s.GetTime().Add(time.Hour).UTC().Format(time.RFC3339)
	for _, format := range []string{"", "&format=csv"} {
		s.requireResponse("409 cursor retryable", s.debtor, fmt.Sprintf("%s?cursor=%d%s", debtorStatementPath, last.Position+1, format), nil)
		s.requireResponse("409 from retryable", s.debtor, debtorStatementPath+"?from="+from+format, nil)
	}
	s.requireResponse("200", s.debtor, fmt.Sprintf("%s?cursor=%d", debtorStatementPath, last.Position), nil)
	// No later entry can precede an instant within the checkpoint's slot.
	s.requireResponse("200", s.debtor, debtorStatementPath+"?from="+s.GetTime().Add(time.Millisecond).UTC().Format(time.RFC3339Nano), nil)
	s.AdvanceTime(2 * time.Hour)
	s.ExecuteBlock(0)
	s.Commit()
	s.commitOperation(newScenarioTransfer(3, 100))
	require.Equal(t, "999998.00", decodeResponse[client.Statement](sendRequest(s.debtor, http.MethodGet, debtorStatementPath+"?from="+from, "")).OpeningBalance)
}

func TestPagesOfPositionsKeepTheirDayAcrossMidnight(t *testing.T) {
	testtier.AvoidMidnight()
	s := newIDScenario(t)
	s.commitOperation(newScenarioTransfer(1, 100))
	first := must(s.debtor.Client.ListPositions(t.Context(), time.Time{}, client.PageQuery{Limit: 1}))
	s.AdvanceTime(24 * time.Hour)
	s.ExecuteBlock(0)
	s.Commit()
	s.commitOperation(newScenarioTransfer(2, 200))
	second := must(s.debtor.Client.ListPositions(t.Context(), time.Time{}, client.PageQuery{Limit: 1, Cursor: first.NextCursor}))
	require.Equal(t, first.From, second.From)
	require.Equal(t, "eur usd -3.00", first.Positions[0].Account+" "+second.Positions[0].Account+" "+second.Positions[0].NetChange)
	require.Empty(t, second.NextCursor)
	s.requireResponse("400 cursor", s.debtor, "/v1/positions?cursor=eur,tomorrow", nil)
	s.requireResponse("409 cursor retryable", s.debtor, "/v1/positions?cursor=eur,2200-01-01", nil)
}

func TestCSVStatementOfAnOldCheckpointIsNotCurrent(t *testing.T) {
	t.Parallel()
	node := apitest.NewLedgerAt(t, 2, time.Now().Add(-20*time.Second)).Nodes[1]
	require.False(t, decodeResponse[client.Statement](sendRequest(node, http.MethodGet, debtorStatementPath, "")).Checkpoint.IsCurrent)
	require.Equal(t, "false", sendRequest(node, http.MethodGet, debtorStatementPath+"?format=csv", "").header.Get("Checkpoint-Is-Current"))
}
