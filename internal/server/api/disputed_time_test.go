package api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestLookUpsMarkADisputedTime(t *testing.T) {
	s := convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewVersion1Fixture(4, 4, 4)))
	backfilled, executed := newScenarioTransfer(1, 500), newScenarioTransfer(2, 500)
	s.StopNode(s.creditor)
	s.commitOperation(backfilled)
	s.StartFromSnapshot(s.creditor)
	s.FillGapsWithDisputedSlots(s.creditor)
	s.commitOperation(executed)
	for _, path := range []string{"/v1/transfers/" + s.debtor.Member + "/", "/v1/transfers?id=", "/v1/transfers/search?reference="} {
		require.Contains(t, string(sendRequest(s.creditor, http.MethodGet, path+backfilled.ID.String(), "").body), `"is_time_disputed":true`, path)
		require.NotContains(t, string(sendRequest(s.creditor, http.MethodGet, path+executed.ID.String(), "").body), "is_time_disputed", path)
	}
	require.Equal(t, http.StatusGone, sendRequest(s.creditor, http.MethodGet, getOperationPath(backfilled)+"?format=pacs.008", "").status)
	require.Equal(t, http.StatusOK, sendRequest(s.creditor, http.MethodGet, getOperationPath(executed)+"?format=pacs.008", "").status)
}
