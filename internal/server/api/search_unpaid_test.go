package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// submitStandingOrder stores a transfer with the EndToEndId E2E-1 at node, which expires lifetime after the last block.
func submitStandingOrder(t *testing.T, ledger *apitest.Ledger, node *apitest.Node, lifetime time.Duration) client.TransferRequest {
	transfer := newRemittance()
	transfer.Memo, transfer.Payment, transfer.ExpiresAt = "", newPaymentDetails(), ledger.GetTime().Add(lifetime)
	transfer.Payment.EndToEndID = "E2E-1"
	must(node.Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	return transfer
}

func requireSearchStatuses(t *testing.T, expected string, node *apitest.Node) {
	t.Helper()
	for _, limit := range []int{1, 10} {
		require.Equal(t, expected, strings.Join(listStatuses(node, fmt.Sprint("/v1/transfers/search?reference=e2e-1&limit=", limit)), " "), "limit %d", limit)
	}
}

func TestSearchByEndToEndIDFindsPendingAndExpiredTransfers(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 2)
	debtor := ledger.Nodes[0]
	finalizeUntil := func(expected client.Status, transfer client.TransferRequest) {
		ledger.FinalizeUntil("the transfer is "+string(expected), func() bool {
			actual, _ := debtor.Client.GetTransfer(t.Context(), remitter, transfer.ID, client.Options{})
			return actual.Status == expected
		})
	}
	paid := submitStandingOrder(t, ledger, debtor, 30*time.Minute)
	ledger.ExecuteBlock(1)
	ledger.WaitUntilStatus(debtor, paid.ID, client.StatusTentative)
	requireSearchStatuses(t, "tentative", debtor)
	finalizeUntil(client.StatusFinal, paid)
	must(debtor.Client.SubmitTransfer(t.Context(), newRemittance(), client.Options{}))
	requireSearchStatuses(t, "final", debtor)
	unpaid := submitStandingOrder(t, ledger, debtor, time.Second)
	requireSearchStatuses(t, "pending final", debtor)
	ledger.AdvanceTime(time.Minute)
	finalizeUntil(client.StatusExpired, unpaid)
	requireSearchStatuses(t, "expired final", debtor)

	unpaid.ID = must(debtor.Client.GetTransfer(t.Context(), remitter, unpaid.ID, client.Options{})).RetryID
	unpaid.ExpiresAt = ledger.GetTime().Add(30 * time.Minute)
	must(debtor.Client.SubmitTransfer(t.Context(), unpaid, client.Options{}))
	requireSearchStatuses(t, "pending expired final", debtor)
	finalizeUntil(client.StatusFinal, unpaid)
	requireSearchStatuses(t, "final expired final", debtor)
}

func TestRecallOfAnUnpaidTransferDoesNotTakeAnEarlierOne(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	debtor := ledger.Nodes[0]
	paid := submitStandingOrder(t, ledger, debtor, 30*time.Minute)
	ledger.ExecuteBlock(1)
	ledger.Commit()
	ledger.WaitUntilStatus(debtor, paid.ID, client.StatusFinal)
	paidAt := ledger.GetTime()
	unpaid := submitStandingOrder(t, ledger, debtor, time.Second)
	requireAmbiguity := func() {
		t.Helper()
		for _, date := range []string{"", "<OrgnlIntrBkSttlmDt>" + paidAt.UTC().Format(time.DateOnly) + "</OrgnlIntrBkSttlmDt>"} {
			_, body := postMessage(debtor, "", strings.Replace(apitest.FormatRecallMessage(1), "<CxlRsnInf>", date+"<CxlRsnInf>", 1))
			require.Contains(t, body, "can identify more than one transfer", date)
		}
	}
	requireAmbiguity()
	ledger.AdvanceTime(time.Minute)
	ledger.FinalizeUntil("the transfer has expired", func() bool {
		actual, _ := debtor.Client.GetTransfer(t.Context(), remitter, unpaid.ID, client.Options{})
		return actual.Status == client.StatusExpired
	})
	requireAmbiguity()
}

func TestReturnWithoutAnEndToEndIDIsAskedForAnID(t *testing.T) {
	t.Parallel()
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatEditedTransfer(1, "E2E-1</EndToEndId>", "NOTPROVIDED</EndToEndId><TxId>T1</TxId>"), "ACSC: ACSC/")
	const identifiers = "<OrgnlEndToEndId>NOTPROVIDED</OrgnlEndToEndId><OrgnlTxId>T1</OrgnlTxId>"
	r.expectReport(r.creditor, formatReturnOf(identifiers), "there is no OrgnlUETR, OrgnlClrSysRef or OrgnlEndToEndId")
	r.expectReport(r.creditor, formatReturnOf(identifiers+"<OrgnlUETR>"+apitest.FormatUETR(1)+"</OrgnlUETR>"), "ACSC: ACSC/")
}
