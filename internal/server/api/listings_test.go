package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// listAmounts returns the amount and status of each selected transfer, from pages of one row.
func listAmounts(t *testing.T, node *client.Client, query client.TransferQuery) string {
	var rows []string
	for query.Limit = 1; ; {
		page := must(node.ListTransfers(t.Context(), query))
		for _, transfer := range page.Transfers {
			rows = append(rows, strings.TrimSuffix(transfer.Amount, ".00")+" "+string(transfer.Status))
		}
		query.Cursor = page.NextCursor
		if query.Cursor == "" {
			return strings.Join(rows, ", ")
		}
	}
}

func TestListingsFollowDecisions(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedger(t, 2), t.Context()
	ledger.StartFinalizing()
	own, other := ledger.Nodes[0].Client, ledger.Nodes[1].Client
	sendTransfer := func(debtor *client.Client, creditor, amount string) client.Operation {
		transfer, untilReserved := newTransfer(amount), client.Options{Wait: true, SkipDecisions: true}
		transfer.Creditor = creditor
		if debtor == own && creditor == "member-000" {
			transfer.CreditAccount = "cash"
		}
		sent := must(debtor.SubmitTransfer(ctx, transfer, untilReserved))
		return must(other.GetTransfer(ctx, sent.Debtor, sent.ID, untilReserved))
	}
	sendTransfer(own, "member-002", "1")
	sendTransfer(own, "member-001", "2000000")
	for _, node := range []*client.Client{own, other} {
		must(node.SetAccountPolicy(ctx, client.AccountPolicyRequest{ID: uuid.NewString(), Account: "usd", Incoming: client.IncomingRequireAcceptance}, wait))
	}
	must(own.OpenAccount(ctx, client.OpenAccountRequest{ID: uuid.NewString(), Account: "cash", Currency: "USD"}, wait))
	must(own.SetAccountPolicy(ctx, client.AccountPolicyRequest{ID: uuid.NewString(), Account: "cash", Incoming: client.IncomingRequireAcceptance}, wait))
	accepted := sendTransfer(own, "member-001", "3")
	must(other.AcceptTransfer(ctx, client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: accepted.ID}, wait))
	must(own.RefuseTransfer(ctx, client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: "member-001", OriginalID: sendTransfer(other, "member-000", "4").ID, Reason: "AC04"}, wait))
	must(own.AcceptTransfer(ctx, client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: sendTransfer(own, "member-000", "5").ID}, wait))
	sendTransfer(own, "member-001", "6")
	sendTransfer(other, "member-000", "7")
	for query, expected := range map[client.TransferQuery]string{
		{}:                                       "7 reserved, 6 reserved, 5 final, 4 rejected, 3 final, 2000000 rejected, 1 final",
		{Status: "final"}:                        "5 final, 3 final, 1 final",
		{Status: "final", Direction: "outgoing"}: "5 final, 3 final, 1 final",
		{Status: "final", Direction: "incoming"}: "",
		{Status: "final", Counterparty: "member-001"}:    "3 final",
		{Status: "rejected"}:                             "4 rejected, 2000000 rejected",
		{Status: "rejected", Direction: "incoming"}:      "4 rejected",
		{Status: "reserved"}:                             "7 reserved, 6 reserved",
		{Status: "reserved", Direction: "outgoing"}:      "6 reserved",
		{Status: "reserved", Counterparty: "member-002"}: "",
	} {
		assertEqual(t, fmt.Sprint(query), expected, listAmounts(t, own, query))
	}
	for _, query := range []string{"status=paid", "direction=in", "cursor=x", "status=pending&cursor=1", "limit=0"} {
		assertEqual(t, query, 400, sendRequest(ledger.Nodes[0], "GET", "/v1/transfers?"+query, "").status)
	}

	found := decodeResponse[client.TransferPage](sendRequest(ledger.Nodes[1], "GET", "/v1/transfers?id="+accepted.ID, "")).Transfers
	assertEqual(t, "incoming transfer by ID alone", "member-000 final", found[0].Debtor+" "+string(found[0].Status))
	assertEqual(t, "status for an unknown ID", 200, sendRequest(ledger.Nodes[1], "GET", "/v1/transfers?id="+uuid.NewString(), "").status)

	assertEqual(t, "cursor", "eur", must(own.ListAccounts(ctx, client.PageQuery{Limit: 1})).NextCursor)
	must(own.OpenAccount(ctx, client.OpenAccountRequest{ID: uuid.NewString(), Account: "payroll", Currency: "USD"}, wait))
	assertEqual(t, "positions", "[{{payroll USD 0.00 0.00 0.00} 0.00 0.00} {{usd USD 999985.00 999985.00 6.00} 999999.00 -14.00}]",
		fmt.Sprint(must(own.ListPositions(ctx, accepted.Time, client.PageQuery{Cursor: "payroll"})).Positions))
}

func TestExpiredListingPagesThroughMarkers(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	node := ledger.Nodes[0]
	var expectedIDs, actualIDs []string
	for range 3 {
		transfer := newTransfer("1")
		transfer.ExpiresAt = time.Now().Add(30 * time.Second)
		expectedIDs = append(expectedIDs, must(node.Client.SubmitTransfer(t.Context(), transfer, client.Options{})).ID)
	}
	ledger.AdvanceTime(time.Minute)
	ledger.StartFinalizing()
	for _, id := range expectedIDs {
		ledger.WaitUntilStatus(node, id, client.StatusExpired)
	}
	const path = "/v1/transfers?status=expired&limit=2"
	first := decodeResponse[client.TransferPage](sendRequest(node, "GET", path, ""))
	second := decodeResponse[client.TransferPage](sendRequest(node, "GET", path+"&cursor="+first.NextCursor, ""))
	for _, transfer := range slices.Concat(first.Transfers, second.Transfers) {
		actualIDs = append(actualIDs, transfer.ID)
	}
	require.ElementsMatch(t, expectedIDs, actualIDs)
	assertEqual(t, "last cursor", "", second.NextCursor)
	assertEqual(t, "cursor of another status", 400, sendRequest(node, "GET", "/v1/transfers?cursor="+first.NextCursor, "").status)
}

func TestListingHasPendingAndExpiredTransfers(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	node, late := ledger.Nodes[0], newTransfer("2")
	must(node.Client.SubmitTransfer(t.Context(), newTransfer("1"), client.Options{}))
	assertEqual(t, "pending", "1 pending", listAmounts(t, node.Client, client.TransferQuery{Status: client.StatusPending}))
	ledger.ExecuteBlock(1)
	assertEqual(t, "tentative", "1 tentative", listAmounts(t, node.Client, client.TransferQuery{Status: client.StatusPending}))
	ledger.Commit()
	late.ExpiresAt = time.Now().Add(30 * time.Second)
	must(node.Client.SubmitTransfer(t.Context(), late, client.Options{}))
	ledger.AdvanceTime(time.Minute)
	ledger.StartFinalizing()
	ledger.WaitUntilStatus(node, late.ID, client.StatusExpired)
	assertEqual(t, "expired", "2 expired", listAmounts(t, node.Client, client.TransferQuery{Status: client.StatusExpired}))
	late.ExpiresAt = time.Now().Add(3 * time.Minute)
	must(node.Client.SubmitTransfer(t.Context(), late, wait))
	assertEqual(t, "expired and then repeated", "2 expired", listAmounts(t, node.Client, client.TransferQuery{Status: client.StatusExpired}))
}

func TestBothPartiesListAnExchange(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 2)
	ledger.StartFinalizing()
	debtor, creditor := ledger.Nodes[0].Client, ledger.Nodes[1].Client
	offer := client.ExchangeOffer{Debtor: "member-000"}
	offer.TransferRequest, offer.CounterLeg = newTransfer("100"), client.CounterLeg{DebitAccount: "eur", CreditAccount: "eur", Amount: "92.00", Currency: "EUR"}
	offer.ExpiresAt = time.Now().Add(5 * time.Minute).UTC().Truncate(time.Second)
	offer.CounterLeg = must(creditor.SignCounterLeg(t.Context(), offer))
	must(debtor.SubmitExchange(t.Context(), offer.ExchangeRequest, wait))
	must(debtor.SubmitTransfer(t.Context(), newTransfer("1"), wait))
	require.Equal(t, "1 final", listAmounts(t, debtor, client.TransferQuery{}))
	require.Equal(t, "100 final", listAmounts(t, debtor, client.TransferQuery{Type: "exchange", Direction: "outgoing"}))
	require.Equal(t, "100 final", listAmounts(t, creditor, client.TransferQuery{Type: "exchange", Direction: "incoming", Counterparty: "member-000"}))
	require.Empty(t, listAmounts(t, creditor, client.TransferQuery{Type: "exchange", Status: "rejected"}))
}
