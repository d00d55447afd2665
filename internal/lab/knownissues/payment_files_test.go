package knownissues

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// planFile returns the plan of a CSV file whose one row is transfer.
func planFile(t *testing.T, node *client.Client, transfer client.TransferRequest) *paymentfile.Plan {
	file := fmt.Sprintf("id,debit_account,creditor,credit_account,amount,currency\n%s,usd,%s,usd,%s,USD\n", transfer.ID, transfer.Creditor, transfer.Amount)
	return requireValue(paymentfile.NewPlan(t.Context(), node, []byte(file), paymentfile.Options{Reference: "january", ExpiresAt: transfer.ExpiresAt}))
}

func ignoreProgress(int) {}

func isRefusedRowPaid(t *testing.T) bool {
	testLedger, row := apitest.NewLedgerWithSecondary(t), newTransfer()
	primary, secondary := testLedger.Nodes[0], testLedger.Nodes[1]
	testLedger.AdvanceTime(10 * time.Minute) // The checkpoint stays current on a slow machine.
	testLedger.CommitOperations()
	require.NoError(t, planFile(t, primary.Client, row).Send(t.Context(), false, ignoreProgress))
	delayed := testLedger.DelayBatches(1)
	rerun := planFile(t, connectWithSecret(secondary, createClerk(t, secondary, client.TokenLimit{Currency: "USD", Daily: "1"})), row)
	t.Logf("error of the rerun: %v", rerun.Send(t.Context(), false, ignoreProgress))
	testLedger.CommitDelayedBatches(delayed)
	require.Equal(t, client.StatusFinal, finalizeTransfer(t, testLedger, row.ID).Status)
	return rerun.Results[0].Status == paymentfile.StatusRefused
}

// In isPaidRowReportedAsNew, both runs state the same expiry.
func isPaidRowReportedAsNew(t *testing.T) bool {
	testLedger, row := apitest.NewLedgerWithSecondary(t), newTransfer()
	primary, secondary := testLedger.Nodes[0], testLedger.Nodes[1]
	row.ExpiresAt = testLedger.GetTime().Add(30 * time.Minute)
	primary.SetClockOffset(-10 * time.Minute) // The checkpoints stay current on a slow machine.
	secondary.SetClockOffset(-10 * time.Minute)
	testLedger.CommitOperations()
	deliverCommits := testLedger.WithholdCommits(secondary)
	require.NoError(t, planFile(t, primary.Client, row).Send(t.Context(), false, ignoreProgress))
	testLedger.CommitDelayedBatches(testLedger.DelayBatches(1))
	time.Sleep(time.Until(testLedger.GetTime()) + time.Millisecond) // The entry's time must precede the rerun.
	rerun := planFile(t, secondary.Client, row)
	require.NoError(t, rerun.Send(t.Context(), false, ignoreProgress))
	deliverCommits()
	require.NoError(t, rerun.Send(t.Context(), true, ignoreProgress))
	require.Equal(t, client.StatusFinal, rerun.Results[0].Status)
	return !rerun.Results[0].IsRepeat
}

func isEarlierRowOvertakenAfterFinalRow(t *testing.T) bool {
	testLedger, repeated, earlier, later := apitest.NewLedgerWithSecondary(t), newTransfer(), newTransfer(), newTransfer()
	primary, secondary := testLedger.Nodes[0], testLedger.Nodes[1]
	earlier.Amount, later.Amount = "600000", "600000" // The balance covers only one.
	requireValue(primary.Client.SubmitTransfer(t.Context(), repeated, client.Options{}))
	testLedger.CommitDelayedBatches(testLedger.DelayBatches(1))
	requireValue(primary.Client.SubmitOrderedTransfers(t.Context(), []client.TransferRequest{earlier, repeated}, client.Options{}))
	delayed := testLedger.DelayBatches(1)
	results, err := secondary.Client.SubmitOrderedTransfers(t.Context(), []client.TransferRequest{later}, client.Options{After: uuid.MustParse(repeated.ID)})
	if err != nil || results[0].Error != nil {
		return false
	}
	testLedger.CommitDelayedBatches(testLedger.DelayBatches(1))
	testLedger.CommitDelayedBatches(delayed)
	return finalizeTransfer(t, testLedger, earlier.ID).Reason == "AM04" && finalizeTransfer(t, testLedger, later.ID).Status == client.StatusFinal
}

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
