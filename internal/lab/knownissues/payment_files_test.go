package knownissues

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func ignoreProgress(int) {}

// In isBulkRequestRefusedForOneEqualRow, a client without client.ExplicitChecksHeader asks for no duplicate check.
func isBulkRequestRefusedForOneEqualRow(t *testing.T) bool {
	testLedger, row, equal, unrelated := apitest.NewLedger(t, 1), newTransfer(), newTransfer(), newTransfer()
	node := testLedger.Nodes[0]
	row.DuplicateCheck, unrelated.Amount = &client.DuplicateCheck{Origin: "january"}, "7"
	requireValue(node.Client.SubmitTransfer(t.Context(), row, client.Options{}))
	require.Equal(t, client.StatusFinal, finalizeTransfer(t, testLedger, row.ID).Status)
	body := requireValue(json.Marshal(client.BulkRequest{Transfers: []client.TransferRequest{equal, unrelated}}))
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/transfers/bulk?omit_memos=true", bytes.NewReader(body)), httptest.NewRecorder()
	request.Header = http.Header{"Authorization": {"Bearer " + node.Token}, "Content-Type": {"application/json"}}
	node.Handler.ServeHTTP(response, request)
	if !client.IsAbsent(getError(node.Client.GetTransfer(t.Context(), node.Member, unrelated.ID, client.Options{}))) {
		return false
	}
	require.Contains(t, response.Body.String(), client.CodeEqualPayment)
	return true
}

func isRetryRefusedAfterCancellations(t *testing.T) bool {
	testLedger, message := apitest.NewMessageLedger(t, 1), []byte(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)))
	node := testLedger.Nodes[0].Client
	const runCount = 2
	key := protocol.OperationKey{ID: uuid.MustParse(apitest.FormatUETR(1))}
	for range 1 + protocol.MaxRetryCount - runCount { // These are the entries of the earlier runs, which would each take two slots.
		testLedger.CommitOperations(*protocol.NewCancellation(key, 0))
		key.ID = protocol.DeriveRetryID(key.ID)
	}
	testLedger.StartFinalizingWithHeartbeat()
	for range runCount {
		requireValue(paymentfile.CancelPayments(t.Context(), node, message, paymentfile.Options{}))
	}
	plan := requireValue(paymentfile.NewPlan(t.Context(), node, message, paymentfile.Options{RetriesRejected: true}))
	require.NoError(t, plan.Send(t.Context(), true, ignoreProgress))
	if plan.Results[0].Status == client.StatusFinal {
		return false
	}
	require.Contains(t, plan.Results[0].ReasonDetail, "a transaction has at most")
	return true
}
