package api_test

import (
	"bytes"
	"crypto/ed25519"
	"net/http"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

var everyScope = []client.Scope{client.ScopeRead, client.ScopeReadMemos, client.ScopeSubmit, client.ScopeApprove, client.ScopeOperate}

// listAPIPaths returns the paths under /v1 that take method, from the node's own description.
func listAPIPaths(node *apitest.Node, method string) (paths []string) {
	document := decodeResponse[struct {
		Paths map[string]map[string]any `json:"paths"`
	}](sendRequest(node, http.MethodGet, "/openapi.json", ""))
	for path, operations := range document.Paths {
		if strings.HasPrefix(path, "/v1") && operations[strings.ToLower(method)] != nil {
			paths = append(paths, path)
		}
	}
	return paths
}

// buildChangingBodies returns a valid body of member-000 for each POST path that changes something.
func buildChangingBodies(t *testing.T, ledger *apitest.Ledger) map[string]any {
	ctx, root, other, seed := t.Context(), ledger.Nodes[0].Client, ledger.Nodes[1].Client, protocoltest.GetSeed(0, "payment")
	receiveTransfer := func() string {
		transfer := newTransfer("1")
		transfer.Creditor = "member-000"
		return must(other.SubmitTransfer(ctx, transfer, client.Options{Wait: true, SkipDecisions: true})).ID
	}
	sentID, receivedID := must(root.SubmitTransfer(ctx, newTransfer("1"), wait)).ID, receiveTransfer()
	message := strings.ReplaceAll(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(2)), "<UETR>"+apitest.FormatUETR(2)+"</UETR>", "")
	require.Equal(t, http.StatusOK, sendRequest(ledger.Nodes[0], http.MethodPost, "/v1/iso20022?reference=payroll&wait=final", message).status)
	policy := client.AccountPolicyRequest{ID: uuid.NewString(), Account: "usd", Incoming: client.IncomingRequireAcceptance}
	require.Equal(t, http.StatusOK, sendRequest(ledger.Nodes[0], http.MethodPost, "/v1/account-policies?wait=final", encodeJSON(policy)).status)
	policy.ID = uuid.NewString()
	newAcceptance := func() client.AcceptanceRequest {
		return client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: "member-001", OriginalID: receiveTransfer()}
	}
	newRefusal := func() client.RefusalRequest {
		return client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: "member-001", OriginalID: receiveTransfer(), Reason: "AC04"}
	}
	exchange := client.ExchangeRequest{TransferRequest: newExpiringTransfer("1"), CounterLeg: client.CounterLeg{DebitAccount: "eur", CreditAccount: "eur", Amount: "1", Currency: "EUR"}}
	exchange.CounterLeg = must(other.SignCounterLeg(ctx, client.ExchangeOffer{Debtor: "member-000", ExchangeRequest: exchange}))
	signer := must(client.NewSigner(must(root.GetNetwork(ctx)), "member-000", ed25519.NewKeyFromSeed(seed[:])))
	bodies := map[string]any{
		"/v1/transfers": newTransfer("2"), "/v1/acceptances": newAcceptance(), "/v1/refusals": newRefusal(), "/v1/account-policies": policy,
		"/v1/batches": must(signer.SignTransfers(newExpiringTransfer("3")))[0], "/v1/exchanges": exchange, "/v1/exchanges/counter-legs": newOffer(""),
		"/v1/cancellations": client.CancellationRequest{ID: uuid.NewString()}, "/v1/notes": client.NoteRequest{ID: uuid.NewString()},
		"/v1/accounts":    client.OpenAccountRequest{ID: uuid.NewString(), Account: "savings", Currency: "USD"},
		"/v1/issuances":   client.IssueRequest{ID: uuid.NewString(), Creditor: "member-000", CreditAccount: "usd", Amount: "1", Currency: "USD"},
		"/v1/redemptions": client.RedeemRequest{ID: uuid.NewString(), DebitAccount: "usd", Amount: "1", Currency: "USD"},
		"/v1/returns":     client.ReturnRequest{ID: uuid.NewString(), OriginalDebtor: "member-001", OriginalID: receivedID, Amount: "1", Reason: "AC04"},
		"/v1/recalls":     client.RecallRequest{ID: uuid.NewString(), OriginalID: sentID, Reason: "DUPL"},
		"/v1/iso20022":    apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)), "/v1/file-cancellations": client.FileCancellationRequest{Reference: "payroll"},
		"/v1/tokens": client.TokenRequest{Name: "successor", Scopes: everyScope},
	}
	for _, form := range []string{"/bulk", "/concurrent"} {
		bodies["/v1/transfers"+form] = map[string]any{"transfers": []any{newTransfer("4")}}
		bodies["/v1/acceptances"+form] = map[string]any{"acceptances": []any{newAcceptance()}}
		bodies["/v1/refusals"+form] = map[string]any{"refusals": []any{newRefusal()}}
	}
	return bodies
}

// The node has restarted in a stall, so its tokens directory may be an old one. It still accepts the root token's submissions.
func TestNoRouteLetsAnUnconfirmedTokenChangeAnything(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewMessageLedger(t, 2), t.Context()
	ledger.StartFinalizingWithHeartbeat()
	node := ledger.Nodes[0]
	clerk := connectWithToken(t, node, client.TokenRequest{Name: "clerk", Scopes: everyScope})
	payer := connectWithToken(t, node, client.TokenRequest{Name: "payer", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", ApprovalThreshold: "0"}}})
	assertCode(t, client.CodeApprovalRequired, sendPayment(t, payer.Client))
	bodies := buildChangingBodies(t, ledger)
	bodies["/v1/approvals/{approval_id}"] = client.ApprovalRequest{Status: client.ApprovalApproved}
	replacer := strings.NewReplacer("{approval_id}", must(node.Client.ListApprovals(ctx))[0].ID, "{name}", "payer")
	sendChanges := func(checkResponse func(path string, response httpResponse)) {
		for _, method := range []string{http.MethodPost, http.MethodDelete} {
			for _, path := range listAPIPaths(node, method) {
				if path == "/v1/barriers" || path == "/v1/transfers/equal" || path == "/v1/returns/equal" {
					continue // They change nothing of the member.
				}
				body, isText := bodies[path].(string)
				if method == http.MethodPost && !isText {
					require.Contains(t, bodies, path, "add a valid body for the route")
					body = encodeJSON(bodies[path])
				}
				checkResponse(path, sendRequest(clerk, method, replacer.Replace(path), body))
			}
		}
	}
	entryCount := len(must(node.Client.ReadLedger(ctx, client.LedgerQuery{})).Entries)
	node.HasRestarted.Store(true)
	node.SetStatus(client.NodeStatus{State: client.NodeStalled})
	sendChanges(func(path string, response httpResponse) {
		isRefused := response.status == http.StatusServiceUnavailable || bytes.Contains(response.body, []byte(`"code":"stalled"`))
		require.True(t, isRefused, "%s: status %d and %s", path, response.status, response.body)
	})
	node.SetState(client.NodeReady)
	node.HasRestarted.Store(false)
	must(node.Client.SubmitTransfer(ctx, newTransfer("5"), wait))
	require.Len(t, must(node.Client.ReadLedger(ctx, client.LedgerQuery{})).Entries, entryCount+1)
	tokens := must(node.Client.ListTokens(ctx))
	require.Equal(t, []any{2, false, client.ApprovalWaiting}, []any{len(tokens), tokens[1].IsRevoked, must(node.Client.ListApprovals(ctx))[0].Status})
	sendChanges(func(path string, response httpResponse) {
		require.True(t, response.status < 300 && !bytes.Contains(response.body, []byte(`"code":`)), "%s at a ready node: status %d and %s", path, response.status, response.body)
	})
}

// In a gap, the lease permits only requests without memos. So a response with a memo shows a route that skips the decision.
func TestNoRouteReturnsAMemoWithoutItsLease(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedgerWithSecondary(t), t.Context()
	primary, secondary := ledger.Nodes[0], ledger.Nodes[1]
	secret := connectWithToken(t, secondary, client.TokenRequest{Name: "clerk", Scopes: everyScope}).Token
	ledger.StopNode(secondary)
	ledger.PassDuplicateWindow()
	ledger.StartFromSnapshot(secondary)
	ledger.StartFinalizing()
	transfer := newRemittance()
	must(primary.Client.SubmitTransfer(ctx, transfer, wait))
	clerk := &apitest.Node{Endpoint: client.Endpoint{URL: secondary.URL, Token: secret}}
	replacer := strings.NewReplacer("{debtor}", "member-000", "{member}", "member-000", "{id}", transfer.ID, "{account}", "usd")
	requests := [][3]string{
		{http.MethodPost, "/v1/transfers?", encodeJSON(transfer)}, {http.MethodPost, "/v1/cancellations?", encodeJSON(client.CancellationRequest{ID: transfer.ID})},
		{http.MethodGet, "/v1/transfers/known?include_operations=true&ids=" + transfer.ID + "&"},
	}
	for _, request := range requests {
		require.Contains(t, string(sendRequest(secondary, request[0], request[1], request[2]).body), transfer.Memo, "%s with the root token", request[1])
		require.Equal(t, http.StatusOK, sendRequest(clerk, request[0], request[1]+"omit_memos=true", request[2]).status, request[1])
	}
	for _, path := range listAPIPaths(secondary, http.MethodGet) {
		if path != "/v1/events" { // It never ends.
			requests = append(requests, [3]string{http.MethodGet, replacer.Replace(path) + "?"})
		}
	}
	for _, request := range requests {
		for _, query := range []string{"", "omit_memos=true"} {
			require.NotContains(t, string(sendRequest(clerk, request[0], request[1]+query, request[2]).body), transfer.Memo, request[1]+query)
		}
	}
	require.Equal(t, http.StatusServiceUnavailable, sendRequest(clerk, http.MethodGet, "/v1/events", "").status)
	search := sendRequest(clerk, http.MethodGet, "/v1/transfers/search?reference=E2E&omit_memos=true", "")
	require.Contains(t, string(search.body), "is still valid", "a search confirms the content of a memo")
}
