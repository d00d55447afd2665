package api_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

var wait = client.Options{Wait: true}

func newTransfer(amount string) client.TransferRequest {
	return client.TransferRequest{ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: amount, Currency: "USD"}
}

// must returns value, and fails the test by panicking if err is not nil.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func assertEqual[T comparable](t testing.TB, name string, expected, actual T) {
	t.Helper()
	if expected != actual {
		t.Errorf("%s: expected %v, actual %v", name, expected, actual)
	}
}

func assertCode(t testing.TB, expected string, err error) {
	t.Helper()
	if !client.HasCode(err, expected) {
		t.Errorf("expected a problem with code %s, actual %v", expected, err)
	}
}

type httpResponse struct {
	status int
	header http.Header
	body   []byte
}

func decodeResponse[T any](response httpResponse) (value T) {
	err := json.Unmarshal(response.body, &value)
	return must(value, err)
}

// sendRequest sends a raw request with the node's token. headers are pairs of name and value.
func sendRequest(node *apitest.Node, method, path, body string, headers ...string) httpResponse {
	request := must(http.NewRequest(method, node.URL+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+node.Token)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		panic(err)
	}
	defer response.Body.Close()
	return httpResponse{response.StatusCode, response.Header, must(io.ReadAll(response.Body))}
}

func encodeJSON(value any) string { return string(must(json.Marshal(value))) }

func TestTransferPassesThroughEveryStatus(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 3)
	debtor := ledger.Nodes[0]
	transfer := newTransfer("12.5")
	transfer.Memo = "Invoice 17 <å>"
	accepted := sendRequest(debtor, "POST", "/v1/transfers", encodeJSON(transfer))
	assertEqual(t, "HTTP status", 202, accepted.status)
	assertEqual(t, "status", client.StatusPending, decodeResponse[client.Operation](accepted).Status)

	ledger.ExecuteBlock(1)
	ledger.WaitUntilStatus(debtor, transfer.ID, client.StatusTentative)
	account := must(debtor.Client.GetAccount(t.Context(), "member-000", "usd"))
	assertEqual(t, "balances", "1000000.00 999987.50", account.Balance+" "+account.TentativeBalance)
	_, err := debtor.Client.GetReceipt(t.Context(), "member-000", transfer.ID, client.Options{})
	assertCode(t, client.CodeNotFinal, err)

	ledger.Commit()
	repeat := sendRequest(debtor, "POST", "/v1/transfers?wait=final", encodeJSON(transfer))
	assertEqual(t, "HTTP status of the repeat", 200, repeat.status)
	for index, expectedMemo := range []string{transfer.Memo, transfer.Memo, ""} {
		actual := must(ledger.Nodes[index].Client.GetTransfer(t.Context(), "member-000", transfer.ID, wait))
		assertEqual(t, "transfer", "final 0 12.50 member-000", fmt.Sprint(actual.Status, " ", *actual.Position, " ", actual.Amount, " ", actual.Debtor))
		assertEqual(t, "memo", expectedMemo, actual.Memo)
		assertEqual(t, "memo in the ledger", expectedMemo, must(ledger.Nodes[index].Client.ReadLedger(t.Context(), client.LedgerQuery{})).Entries[0].Memo)
	}
	transfer.Amount = "12.51"
	assertEqual(t, "HTTP status of other content", 409, sendRequest(debtor, "POST", "/v1/transfers", encodeJSON(transfer)).status)
}

func TestLedgerRejectsMissingAccountsAndFunds(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	unknownAccount := newTransfer("1")
	unknownAccount.CreditAccount = "absent"
	for expectedReason, transfer := range map[string]client.TransferRequest{"AC03": unknownAccount, "AM04": newTransfer("1000000.01")} {
		actual := must(ledger.Nodes[0].Client.SubmitTransfer(t.Context(), transfer, wait))
		assertEqual(t, "outcome", "rejected "+expectedReason, string(actual.Status)+" "+actual.Reason)
	}
}

func TestInvalidTransfersNameTheirFieldAloneAndInBulk(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	node := ledger.Nodes[0]
	valid := encodeJSON(newTransfer("1.00"))
	replace := func(old, replacement string) string { return strings.Replace(valid, old, replacement, 1) }
	add := func(field string) string { return replace("}", ","+field+"}") }
	cases := []struct{ body, expected string }{
		{replace(`"1.00"`, `1.00`), "400 amount AM12"},
		{replace(`1.00`, `0.00`), "422 amount AM01"},
		{replace(`1.00`, `-1`), "422 amount AM12"},
		{replace(`1.00`, `1e3`), "422 amount AM12"},
		{replace(`1.00`, `1.005`), "422 amount CH20"},
		{replace(`1.00`, `184467440737095516.16`), "422 amount AM12"},
		{replace(`"1.00"`, `null`), "422 amount CH21"},
		{replace(`USD`, `usd`), "422 currency AM03"},
		{replace(`USD`, `USDX`), "422 currency AM03"},
		{replace(`member-001`, `nobody`), "422 creditor CNOR"},
		{replace(`"usd"`, `"a/b"`), "422 debit_account AC02"},
		{replace(`"id":"`, `"id":"x`), "422 id CH16"},
		{replace(`"amount"`, `"Amount"`), "400 Amount "},
		{add(`"amount":"2.00"`), "400 amount "},
		{add(`"debtor":"member-002"`), "400 debtor "},
		{add("\"memo\":\"\xff\""), "400 memo "},
		{add(`"memo":"\ud800"`), "400 memo "},
		{add(`"memo":{}`), "400 memo "},
		{add(`"memo":"` + strings.Repeat("å", 1025) + `"`), "422 memo CH16"},
		{add(`"expires_at":"tomorrow"`), "400 expires_at DT01"},
		{add(`"expires_at":"1970-01-01T00:00:00Z"`), "422 expires_at DT01"},
		{add(`"expires_at":"9000-01-01T00:00:00Z"`), "422 expires_at DT01"},
		{`[]`, "400  "},
		{`null`, "422 id CH21"},
	}
	describe := func(problem *client.Problem) string {
		if problem == nil || problem.IsRetryable || !strings.Contains(problem.Detail, problem.Field) {
			return fmt.Sprintf("%+v", problem)
		}
		return fmt.Sprint(problem.Status, " ", problem.Field, " ", problem.Reason)
	}
	var items []string
	for _, testCase := range cases {
		response := sendRequest(node, "POST", "/v1/transfers", testCase.body)
		assertEqual(t, "content type", "application/problem+json", response.header.Get("Content-Type"))
		assertEqual(t, testCase.body, testCase.expected, describe(decodeResponse[*client.Problem](response)))
		items = append(items, testCase.body, encodeJSON(newTransfer("1")))
	}
	results := decodeResponse[client.Results](sendRequest(node, "POST", "/v1/transfers/bulk", `{"transfers":[`+strings.Join(items, ",")+`]}`)).Results
	for index, testCase := range cases {
		assertEqual(t, "bulk item "+testCase.body, testCase.expected, describe(results[2*index].Error))
		assertEqual(t, "the next item is accepted", true, strings.Contains(items[2*index+1], results[2*index+1].ID))
	}
	assertEqual(t, "HTTP status with the ID that every error had", 202, sendRequest(node, "POST", "/v1/transfers", valid).status)
}

func TestInvalidRequestsSubmitNothing(t *testing.T) {
	node := apitest.NewLedger(t, 1).Nodes[0]
	transfer := newTransfer("1")
	item := encodeJSON(transfer)
	for _, testCase := range []struct {
		method, path, body string
		expectedStatus     int
	}{
		{"POST", "/v1/transfers", "", 400},
		{"POST", "/v1/transfers", item + item, 400},
		{"POST", "/v1/transfers", item + strings.Repeat(" ", 70_000), 413},
		{"POST", "/v1/transfers?wait=yes", item, 400},
		{"POST", "/v1/transfers?wait=final&timeout=5", item, 400},
		{"POST", "/v1/transfers/bulk", "", 400},
		{"POST", "/v1/transfers/bulk", `{}`, 400},
		{"POST", "/v1/transfers/bulk", `[` + item + `]`, 400},
		{"POST", "/v1/transfers/bulk", `{"transfers":[` + item, 400},
		{"POST", "/v1/transfers/bulk", `{"transfers":[` + item + `],"transfers":[]}`, 400},
		{"POST", "/v1/transfers/bulk", `{"transfers":[` + item + `]} 1`, 400},
		{"POST", "/v1/transfers/bulk", `{"transfers":[` + item + strings.Repeat(",{}", client.MaxBulkTransferCount) + `]}`, 413},
		{"POST", "/v1/transfers/bulk", `{"transfers":[` + item + `,"` + strings.Repeat("a", 3<<20) + `"]}`, 413},
		{"POST", "/v1/transfers/bulk", `{"transfers":[]}`, 200},
		{"POST", "/v1/batches", `{"batch":"AAAA"}`, 400},
		{"POST", "/v1/batches", `{"batch":"*"}`, 400},
		{"GET", "/v1/transfers/bulk", "", 405},
		{"GET", "/v1/absent", "", 404},
		{"GET", "/v1/ledger?limit=0", "", 400},
		{"GET", "/v1/ledger?from=-1", "", 400},
		{"GET", "/v1/ledger?form=99", "", 400},
		{"GET", "/v1/ledger/consistency?old_size=0&size=0", "", 400},
		{"GET", "/v1/transfers/member-000/" + transfer.ID + "?omit_memo=true", "", 400},
		{"GET", "/v1/ledger?from=99", "", 200},
		{"GET", "/v1/events?cursor=x", "", 400},
		{"GET", "/v1/accounts/member-000/absent", "", 404},
		{"GET", "/v1/accounts/member-001/usd/statement", "", 422},
		{"GET", "/v1/transfers/nobody/" + transfer.ID, "", 404},
		{"GET", "/v1/transfers/member-000/" + transfer.ID, "", 404},
	} {
		response := sendRequest(node, testCase.method, testCase.path, testCase.body)
		assertEqual(t, fmt.Sprintf("%s %.60s: %s", testCase.path, testCase.body, response.body), testCase.expectedStatus, response.status)
		assertEqual(t, "the response is JSON", true, json.Valid(response.body))
	}
}

func TestTokenGuardsEveryVersionedPath(t *testing.T) {
	node := apitest.NewLedger(t, 1).Nodes[0]
	document := decodeResponse[struct {
		Paths map[string]map[string]json.RawMessage
	}](sendRequest(node, "GET", "/openapi.json", "", "Authorization", ""))
	require.GreaterOrEqual(t, len(document.Paths), 48)
	for path, operations := range document.Paths {
		expected := 200
		if strings.HasPrefix(path, "/v1") {
			expected = 401
		}
		for method := range operations {
			for _, header := range []string{"", "Bearer ", "Bearer " + node.Token + "x", "Basic " + node.Token} {
				assertEqual(t, path+" with "+header, expected, sendRequest(node, strings.ToUpper(method), path, "", "Authorization", header).status)
			}
		}
	}
}

func TestUnreadyNodeRefusesNewTransfersAndResponsesRepeats(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	node, known, unknown := ledger.Nodes[0], newTransfer("1"), newTransfer("2")
	must(node.Client.SubmitTransfer(t.Context(), known, client.Options{}))
	ledger.ExecuteBlock(1)
	ledger.Commit()
	for state, expectedReadStatuses := range map[client.NodeState][2]int{client.NodeSyncing: {503, 503}, client.NodeStalled: {200, 404}} {
		node.SetState(state)
		refused := sendRequest(node, "POST", "/v1/transfers", encodeJSON(unknown))
		problem := decodeResponse[client.Problem](refused)
		assertEqual(t, "refusal", fmt.Sprint(503, state, true, "1"), fmt.Sprint(refused.status, problem.Code, problem.IsRetryable, refused.header.Get("Retry-After")))
		assertEqual(t, "refused bulk", 503, sendRequest(node, "POST", "/v1/transfers/bulk", `{"transfers":[`+encodeJSON(unknown)+`]}`).status)
		results := must(node.Client.SubmitTransfers(t.Context(), []client.TransferRequest{unknown, known}, wait))
		assertCode(t, string(state), results[0].Error)
		assertEqual(t, "repeat", client.StatusFinal, results[1].Status)
		assertEqual(t, "readiness", 503, sendRequest(node, "GET", "/readyz", "").status)
		for index, path := range []string{"/v1/accounts/member-000/usd", "/v1/transfers/member-000/" + unknown.ID + "?wait=final&timeout=10ms"} {
			response := sendRequest(node, "GET", path, "")
			assertEqual(t, path, expectedReadStatuses[index], response.status)
			assertEqual(t, "the checkpoint is named as not current", response.status != 503, strings.Contains(string(response.body), `"is_current":false`))
		}
	}
	node.SetState(client.NodeReady)
	assertEqual(t, "HTTP status once ready", 202, sendRequest(node, "POST", "/v1/transfers?wait=final&timeout=10ms", encodeJSON(unknown)).status)
}

func TestLookupWaitsForAnUnseenTransfer(t *testing.T) {
	ledger := apitest.NewLedger(t, 2)
	ledger.StartFinalizing()
	transfer := newTransfer("1")
	submissionErr := make(chan error, 1)
	time.AfterFunc(50*time.Millisecond, func() {
		submissionErr <- getError(ledger.Nodes[0].Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	})
	response := sendRequest(ledger.Nodes[1], "GET", "/v1/transfers/member-000/"+transfer.ID+"?wait=final", "")
	assertEqual(t, "error of the submission", nil, <-submissionErr)
	assertEqual(t, "status", client.StatusFinal, decodeResponse[client.Operation](response).Status)
}

func TestOpenIssueRedeemAndExchange(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 2)
	ledger.StartFinalizing()
	issuer, counterparty, ctx := ledger.Nodes[0].Client, ledger.Nodes[1].Client, t.Context()
	exchange := client.ExchangeRequest{TransferRequest: newTransfer("11"), CounterLeg: client.CounterLeg{DebitAccount: "eur", CreditAccount: "eur", Amount: "10", Currency: "EUR"}}
	exchange.DebitAccount, exchange.ExpiresAt = "reserve", time.Now().Add(time.Minute)
	exchange.CounterLeg = must(counterparty.SignCounterLeg(ctx, client.ExchangeOffer{Debtor: "member-000", ExchangeRequest: exchange}))
	altered := exchange
	altered.Amount = "1"
	_, err := issuer.SubmitExchange(ctx, altered, wait)
	assertCode(t, client.CodeInvalidSignature, err)
	_, err = issuer.SignCounterLeg(ctx, client.ExchangeOffer{Debtor: "member-000", ExchangeRequest: exchange})
	assertCode(t, client.CodeInvalidField, err)
	for _, operation := range []client.Operation{
		must(issuer.OpenAccount(ctx, client.OpenAccountRequest{ID: uuid.NewString(), Account: "reserve", Currency: "USD"}, wait)),
		must(issuer.IssueMoney(ctx, client.IssueRequest{ID: uuid.NewString(), Creditor: "member-000", CreditAccount: "reserve", Amount: "100", Currency: "USD", Memo: "deposit"}, wait)),
		must(issuer.RedeemMoney(ctx, client.RedeemRequest{ID: uuid.NewString(), DebitAccount: "reserve", Amount: "30", Currency: "USD", Memo: "payout"}, wait)),
		must(issuer.SubmitExchange(ctx, exchange, wait)),
	} {
		assertEqual(t, operation.Type+" "+operation.ReasonDetail, client.StatusFinal, operation.Status)
	}
	assertEqual(t, "USD balance", "59.00", must(issuer.GetAccount(ctx, "member-000", "reserve")).Balance)
	entry := must(issuer.ReadStatement(ctx, client.StatementQuery{Member: "member-000", Account: "eur"})).Entries[0]
	assertEqual(t, "counter leg", "credit 10.00 member-001 1000010.00", strings.Join([]string{entry.Direction, entry.Amount, entry.Counterparty, entry.Balance}, " "))
}
