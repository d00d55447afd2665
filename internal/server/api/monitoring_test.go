package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func hasSample(node *apitest.Node, sample string) bool {
	return strings.Contains(string(sendRequest(node, http.MethodGet, "/metrics", "").body), "\nlindqvist_"+sample+"\n")
}

func TestFailingPaymentsAppearInMetrics(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	rejections, refusedTokens := `transfer_outcomes_total{reason="AM04",status="rejected"} `, `api_responses_total{status="401"} `
	assertEqual(t, "series start at zero", true, hasSample(node, rejections+"0") && hasSample(node, refusedTokens+"0"))
	must(node.Client.OpenAccount(t.Context(), client.OpenAccountRequest{ID: newTransfer("1").ID, Account: "empty", Currency: "USD"}, wait))
	transfers := newTransfers(21, "")
	for index := range 20 {
		transfers[index].DebitAccount = "empty"
	}
	for range 2 { // A repeat does not count.
		must(node.Client.SubmitTransfers(t.Context(), transfers, wait))
	}
	sendRequest(node, http.MethodGet, "/v1/status", "", "Authorization", "Bearer outdated")
	node.SetStatus(client.NodeStatus{State: client.NodeReady, Warnings: []string{"the payment key is revoked"}})
	for _, sample := range []string{
		rejections + "20", refusedTokens + "1", `transfer_outcomes_total{reason="",status="final"} 1`, "transfer_finality_seconds_count 21",
		"low_balance_accounts 1", "status_warnings 1", "oldest_pending_transfer_seconds 0",
	} {
		assertEqual(t, sample, true, hasSample(node, sample))
	}
	assertEqual(t, "low balances", "[empty]", fmt.Sprint(must(node.Client.GetStatus(t.Context())).LowBalanceAccounts))
}

func TestLookupHasATimeline(t *testing.T) {
	ledger, transfer := apitest.NewLedger(t, 1), newTransfer("1")
	node := ledger.Nodes[0]
	must(node.Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	ledger.ExecuteBlock(1)
	time.Sleep(2 * time.Millisecond) // Ages have a resolution of 1 ms.
	timeline := must(node.Client.GetTransfer(t.Context(), node.Member, transfer.ID, client.Options{})).Timeline
	assertEqual(t, "sent and not final", true, !timeline.SentAt.IsZero() && timeline.FinalAt.IsZero())
	assertEqual(t, "nothing is pending", false, hasSample(node, "oldest_pending_transfer_seconds 0"))
	ledger.Commit()
	for deadline := time.Now().Add(10 * time.Second); timeline.FinalAt.IsZero() || timeline.IncludedAt.IsZero(); {
		if time.Now().After(deadline) {
			t.Fatalf("incomplete timeline %+v", timeline)
		}
		timeline = must(node.Client.GetTransfer(t.Context(), node.Member, transfer.ID, wait)).Timeline
	}
	times := []time.Time{timeline.AcceptedAt, timeline.SentAt, timeline.IncludedAt, timeline.FinalAt}
	assertEqual(t, fmt.Sprint("order of ", times), true, slices.IsSortedFunc(times, time.Time.Compare))
}
