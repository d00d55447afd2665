package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestMessageInAHistoryGapIsRefusedOnlyUntilTheBackfill(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	agentSwapper := strings.NewReplacer(apitest.DebtorBIC, apitest.CreditorBIC, apitest.CreditorBIC, apitest.DebtorBIC)
	debtor, message := ledger.Nodes[1], agentSwapper.Replace(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)))
	ledger.StopNode(debtor)
	ledger.PassDuplicateWindow()
	ledger.DeleteState(debtor)
	ledger.StartFromSnapshot(debtor)
	status, body := postMessage(debtor, "", message)
	require.Equal(t, http.StatusServiceUnavailable, status, body)
	require.Contains(t, body, "history.member_gaps")
	ledger.FillGaps(debtor)
	status, body = postMessage(debtor, "", message)
	require.Equal(t, http.StatusAccepted, status, body)
}
