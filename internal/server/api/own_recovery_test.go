package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backfill"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// loseDiskAfterPayment returns the node of member 1, which has paid message before the duplicate window and restarted without its state.
func loseDiskAfterPayment(t *testing.T, ledger *apitest.Ledger) (debtor *apitest.Node, message string) {
	agentSwapper := strings.NewReplacer(apitest.DebtorBIC, apitest.CreditorBIC, apitest.CreditorBIC, apitest.DebtorBIC)
	debtor, message = ledger.Nodes[1], agentSwapper.Replace(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)))
	status, body := postMessage(debtor, "", message)
	require.Equal(t, http.StatusAccepted, status, body)
	ledger.FinalizeUntil("the payment is final", func() bool {
		_, body := postMessage(debtor, "", message)
		return strings.Contains(body, "ACSC")
	})
	ledger.StopNode(debtor)
	ledger.PassDuplicateWindow()
	ledger.DeleteState(debtor)
	ledger.StartFromSnapshot(debtor)
	return debtor, message
}

func TestRecoveredNodeFindsAnOldUETRAndDoesNotPayItAgain(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	debtor, message := loseDiskAfterPayment(t, ledger)
	status, body := postMessage(debtor, "", message)
	require.Equal(t, http.StatusServiceUnavailable, status, body)
	require.NoError(t, debtor.RunBackfill(t.Context()))

	status, body = postMessage(debtor, "", message)
	require.Equal(t, http.StatusOK, status, body)
	require.Contains(t, body, "ACSC")
	page, err := debtor.Client.SearchTransfers(t.Context(), client.SearchQuery{Reference: apitest.FormatUETR(1)})
	require.NoError(t, err)
	require.Len(t, page.Transfers, 1)
	require.NotEmpty(t, page.Transfers[0].Memo)
}

func TestStalledBackfillIsNamedInTheStatusAndInRefusals(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	debtor, message := loseDiskAfterPayment(t, ledger)
	_, body := postMessage(debtor, "", message)
	require.NotContains(t, body, "stalled")
	debtor.BackfillStatus.Store(&backfill.Status{MissingOwnCount: 1, IsStalled: true})
	status, body := postMessage(debtor, "", message)
	require.Equal(t, http.StatusServiceUnavailable, status, body)
	require.Contains(t, body, "the backfill is stalled")
	row := newFileRow("january")
	_, err := debtor.Client.FindEqualPayments(t.Context(), []client.TransferRequest{row})
	require.Regexp(t, "equal payment.*the backfill is stalled", err)
	require.Contains(t, string(sendRequest(debtor, "GET", "/v1/status", "").body), `"missing_member_entries":1,"is_backfill_stalled":true`)
}
