package api_test

import (
	"bufio"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// connectWithToken returns node as a new token sees it.
func connectWithToken(t testing.TB, node *apitest.Node, request client.TokenRequest) *apitest.Node {
	endpoint := client.Endpoint{URL: node.URL, Token: must(node.Client.CreateToken(t.Context(), request)).Secret}
	return &apitest.Node{Endpoint: endpoint, Client: must(client.New(client.Config{Node: endpoint, MaxAttemptCount: 1}))}
}

func connectWithLimit(t testing.TB, node *apitest.Node, limit client.TokenLimit) *client.Client {
	limit.Currency = "USD"
	scopes := []client.Scope{client.ScopeSubmit, client.ScopeApprove}
	return connectWithToken(t, node, client.TokenRequest{Name: "clerk", Scopes: scopes, Limits: []client.TokenLimit{limit}}).Client
}

func getError[T any](_ T, err error) error { return err }

func getFirstError(results []client.Result, err error) error {
	if err == nil && results[0].Error != nil {
		return results[0].Error
	}
	return err
}

// listPaymentMethods returns, for each way to move money, a repeatable request of member-000 for 10.00 USD.
func listPaymentMethods(t *testing.T, ledger *apitest.Ledger, payer *client.Client) map[string]func() error {
	ctx, other, seed := t.Context(), ledger.Nodes[1].Client, protocoltest.GetSeed(0, "payment")
	transfers := newTransfers(7, "memo")
	for index := range transfers {
		transfers[index].Amount, transfers[index].ExpiresAt = "10", time.Now().Add(time.Minute)
	}
	transfers[5].Creditor, transfers[6].Creditor = "member-000", "member-000"
	signer := must(client.NewSigner(must(ledger.Nodes[0].Client.GetNetwork(ctx)), "member-000", ed25519.NewKeyFromSeed(seed[:])))
	leg := client.CounterLeg{DebitAccount: "usd", CreditAccount: "usd", Amount: "10", Currency: "USD"}
	exchange := client.ExchangeRequest{TransferRequest: transfers[4], CounterLeg: leg}
	exchange.CounterLeg.DebitAccount, exchange.CounterLeg.CreditAccount, exchange.CounterLeg.Currency = "eur", "eur", "EUR"
	exchange.CounterLeg = must(other.SignCounterLeg(ctx, client.ExchangeOffer{Debtor: "member-000", ExchangeRequest: exchange}))
	offer := client.ExchangeOffer{Debtor: "member-001", ExchangeRequest: client.ExchangeRequest{TransferRequest: transfers[5], CounterLeg: leg}}
	payback := client.ReturnRequest{ID: uuid.NewString(), OriginalDebtor: "member-001", OriginalID: must(other.SubmitTransfer(ctx, transfers[6], wait)).ID, Amount: "10", Reason: "AC04"}
	issue := client.IssueRequest{ID: uuid.NewString(), Creditor: "member-000", CreditAccount: "usd", Amount: "10", Currency: "USD"}
	redemption := client.RedeemRequest{ID: uuid.NewString(), DebitAccount: "usd", Amount: "10", Currency: "USD"}
	return map[string]func() error{
		"client": func() error { return getError(payer.SubmitTransfer(ctx, transfers[0], wait)) },
		"bulk":   func() error { return getFirstError(payer.SubmitTransfers(ctx, transfers[1:2], wait)) },
		"batch": func() error {
			return getFirstError(payer.SubmitBatch(ctx, must(signer.SignTransfers(transfers[2]))[0], wait))
		},
		"no wait":     func() error { return getError(payer.SubmitTransfer(ctx, transfers[3], client.Options{})) },
		"exchange":    func() error { return getError(payer.SubmitExchange(ctx, exchange, wait)) },
		"counter leg": func() error { return getError(payer.SignCounterLeg(ctx, offer)) },
		"return":      func() error { return getError(payer.ReturnTransfer(ctx, payback, wait)) },
		"issue":       func() error { return getError(payer.IssueMoney(ctx, issue, wait)) },
		"redemption":  func() error { return getError(payer.RedeemMoney(ctx, redemption, wait)) },
	}
}

func TestLimitsApplyToEveryPaymentMethod(t *testing.T) {
	t.Parallel()
	testtier.AvoidMidnight()
	ledger := apitest.NewLedger(t, 2)
	ledger.StartFinalizing()
	root, ctx := ledger.Nodes[0].Client, t.Context()
	for _, limit := range []client.TokenLimit{{PerPayment: "9.99"}, {Daily: "9.99"}} {
		for name, pay := range listPaymentMethods(t, ledger, connectWithLimit(t, ledger.Nodes[0], limit)) {
			assertEqual(t, name+" exceeds the limit", true, client.HasCode(pay(), client.CodeLimitExceeded))
		}
		must(root.RevokeToken(ctx, "clerk"))
	}
	payer := connectWithLimit(t, ledger.Nodes[0], client.TokenLimit{Daily: "90", ApprovalThreshold: "9.99"})
	spentAmount := 0
	for name, pay := range listPaymentMethods(t, ledger, payer) {
		assertCode(t, client.CodeApprovalRequired, pay())
		for _, approval := range must(root.ListApprovals(ctx)) {
			if approval.Status == client.ApprovalWaiting {
				assertCode(t, client.CodeMissingScope, getError(payer.DecideApproval(ctx, approval.ID, client.ApprovalApproved)))
				must(root.DecideApproval(ctx, approval.ID, client.ApprovalApproved))
			}
		}
		assertEqual(t, name+" and its repeat", nil, errors.Join(pay(), pay()))
		spentAmount += 10
		assertEqual(t, "spent after "+name, fmt.Sprintf("%d.00", spentAmount), must(root.ListTokens(ctx))[2].SpentToday["USD"])
	}
	assertCode(t, client.CodeLimitExceeded, getError(payer.SubmitTransfer(ctx, newTransfer("0.01"), wait)))
	euros := client.TransferRequest{ID: uuid.NewString(), DebitAccount: "eur", Creditor: "member-001", CreditAccount: "eur", Amount: "1", Currency: "EUR"}
	assertCode(t, client.CodeLimitExceeded, getError(payer.SubmitTransfer(ctx, euros, wait)))
}

func TestApprovalCoversOnlyItsContentAndDailyLimitIsExactUnderConcurrency(t *testing.T) {
	t.Parallel()
	testtier.AvoidMidnight()
	node, ctx := apitest.NewLedger(t, 1).Nodes[0], t.Context()
	payer, transfer := connectWithLimit(t, node, client.TokenLimit{Daily: "20", ApprovalThreshold: "1"}), newTransfer("2")
	assertCode(t, client.CodeApprovalRequired, getError(payer.SubmitTransfer(ctx, transfer, client.Options{})))
	approvalID := must(node.Client.ListApprovals(ctx))[0].ID
	must(node.Client.DecideApproval(ctx, approvalID, client.ApprovalApproved))
	altered := transfer
	altered.Memo = "another beneficiary"
	assertCode(t, client.CodeApprovalRequired, getError(payer.SubmitTransfer(ctx, altered, client.Options{})))
	must(node.Client.DecideApproval(ctx, approvalID, client.ApprovalDeclined))
	assertCode(t, client.CodeApprovalDeclined, getError(payer.SubmitTransfer(ctx, transfer, client.Options{})))

	var group sync.WaitGroup
	var acceptedCount atomic.Int64
	for range 40 {
		transfer := newTransfer("1")
		for range 3 {
			group.Go(func() {
				if _, err := payer.SubmitTransfer(ctx, transfer, client.Options{}); err == nil {
					acceptedCount.Add(1)
				}
			})
		}
	}
	group.Wait()
	assertEqual(t, "accepted requests", 20*3, acceptedCount.Load())
}

// readResponse returns the body of a GET, or an event stream up to its first event.
func readResponse(t *testing.T, node *apitest.Node, path string) (text string) {
	request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+path, nil))
	request.Header.Set("Authorization", "Bearer "+node.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); !strings.Contains(text, "data:") && lines.Scan(); {
		text += lines.Text()
	}
	return text
}

func TestNoRouteDisclosesAMemoWithoutItsScope(t *testing.T) {
	const memo = "confidential"
	ledger, ctx := apitest.NewLedger(t, 2), t.Context()
	ledger.StartFinalizing()
	root := ledger.Nodes[0]
	must(root.Client.SetAccountPolicy(ctx, client.AccountPolicyRequest{ID: uuid.NewString(), Account: "usd", Incoming: client.IncomingRequireAcceptance}, wait))
	node := connectWithToken(t, root, client.TokenRequest{
		Name: "clerk", Scopes: []client.Scope{client.ScopeRead, client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", ApprovalThreshold: "5"}},
	})
	transfers := newTransfers(2, memo)
	transfers[0].Amount, transfers[0].Creditor, transfers[1].Amount = "1", "member-000", "6"
	assertEqual(t, "memo of a submission", "", must(node.Client.SubmitTransfer(ctx, transfers[0], client.Options{Wait: true, SkipDecisions: true})).Memo)
	must(ledger.Nodes[1].Client.SubmitTransfer(ctx, transfers[0], client.Options{Wait: true, SkipDecisions: true}))
	for _, path := range []string{"/v1/transfers/bulk", "/v1/transfers/concurrent"} {
		body := string(sendRequest(node, "POST", path, encodeJSON(client.BulkRequest{Transfers: transfers})).body)
		assertEqual(t, path+" "+body, true, !strings.Contains(body, memo) && strings.Contains(body, client.CodeApprovalRequired))
	}
	placeholders := strings.NewReplacer("{debtor}", "member-000", "{member}", "member-000", "{account}", "usd", "{id}", transfers[0].ID)
	paths := []string{"/v1/accounts/member-000/usd/statement?format=csv"}
	for path := range decodeResponse[struct{ Paths map[string]any }](sendRequest(root, "GET", "/openapi.json", "")).Paths {
		paths = append(paths, placeholders.Replace(path))
	}
	for event, err := range root.Client.StreamEvents(ctx, client.EventQuery{}) {
		paths = append(paths, "/v1/events?cursor="+must(event, err).Cursor)
		break
	}
	var disclosingPaths []string
	hasMemo := func(text string) bool {
		return strings.Contains(text, memo) || strings.Contains(text, base64.StdEncoding.EncodeToString([]byte(memo)))
	}
	for _, path := range paths {
		assertEqual(t, "memo in "+path, false, hasMemo(readResponse(t, node, path)))
		if hasMemo(readResponse(t, root, path)) {
			disclosingPaths = append(disclosingPaths, path)
		}
	}
	assertEqual(t, "the root token gets the memo from 9 paths: "+strings.Join(disclosingPaths, " "), true, len(disclosingPaths) >= 9)

	time.AfterFunc(100*time.Millisecond, func() { _, _ = root.Client.RevokeToken(ctx, "clerk") })
	readResponse(t, node, "/v1/events?member=member-003") // It has no event, so only the revocation ends it.
	assertEqual(t, "status after the revocation", 401, sendRequest(node, "GET", "/v1/status", "").status)
}

// BenchmarkDailyLimit submits one transfer at a time, and 1,000 at a time, without waiting for finality.
func BenchmarkDailyLimit(b *testing.B) {
	ledger := apitest.NewLedger(b, 1)
	ledger.StartFinalizing()
	payers := map[string]*client.Client{"root": ledger.Nodes[0].Client, "limited": connectWithLimit(b, ledger.Nodes[0], client.TokenLimit{Daily: "1000000000000"})}
	for _, transferCount := range []int{1, 1000} {
		for name, payer := range payers {
			b.Run(fmt.Sprint(name, transferCount), func(b *testing.B) {
				startCPUTime := getCPUTime()
				for b.Loop() {
					assertEqual(b, "error", nil, getFirstError(payer.SubmitTransfers(b.Context(), newTransfers(transferCount, ""), client.Options{})))
				}
				b.ReportMetric(float64((getCPUTime()-startCPUTime).Microseconds())/float64(b.N*transferCount), "cpu-µs/transfer")
			})
		}
	}
}
