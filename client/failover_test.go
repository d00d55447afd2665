package client_test

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func abortRequest(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func respondWithProblem(status int, code string, isRetryable bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		fmt.Fprintf(writer, `{"type":"urn:lindqvist:problem:%[2]s","status":%[1]d,"code":%[2]q,"retryable":%[3]t}`, status, code, isRetryable)
	}
}

// startNodeWithRoutes returns an endpoint of node at which routes override some patterns.
func startNodeWithRoutes(t *testing.T, node *apitest.Node, routes map[string]http.HandlerFunc) client.Endpoint {
	mux := http.NewServeMux()
	mux.Handle("/", node.Handler)
	for pattern, handler := range routes {
		mux.Handle(pattern, handler)
	}
	return startServer(t, node, mux.ServeHTTP)
}

// failoverFixture has one final transfer with a memo, from member-000 to member-001.
type failoverFixture struct {
	*apitest.Ledger
	t    *testing.T
	ctx  context.Context
	paid client.Operation
}

func newFailoverFixture(t *testing.T) *failoverFixture {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*failoverTestTimeout)
	t.Cleanup(cancel)
	f := &failoverFixture{Ledger: apitest.NewMessageLedger(t, 3), t: t, ctx: ctx}
	f.StartFinalizing()
	f.paid = must(f.Nodes[0].Client.SubmitTransfer(ctx, newTransfer("memo"), wait))
	for _, node := range f.Nodes {
		must(node.Client.GetTransfer(ctx, "member-000", f.paid.ID, wait))
	}
	return f
}

func (f *failoverFixture) startMock(handler http.HandlerFunc) client.Endpoint {
	return startServer(f.t, f.Nodes[2], handler)
}

func (f *failoverFixture) newClient(own client.Endpoint, failoverNodes ...client.Endpoint) *client.Client {
	return must(client.New(client.Config{Node: own, FailoverNodes: failoverNodes, Genesis: must(f.Nodes[0].Client.GetGenesis(f.ctx))}))
}

func (f *failoverFixture) signBatch() client.SignedBatch {
	signer := must(client.NewSigner(must(f.Nodes[0].Client.GetNetwork(f.ctx)), "member-000", getPaymentKey(0)))
	return must(signer.SignTransfers(newTransfer("")))[0]
}

func (f *failoverFixture) requireFinalBatch(node *client.Client) {
	results, err := node.SubmitBatch(f.ctx, f.signBatch(), wait)
	require.NoError(f.t, err)
	require.Equal(f.t, client.StatusFinal, results[0].Status)
}

func TestEveryCallPassesAFailoverNodeThatCannotServeIt(t *testing.T) {
	f := newFailoverFixture(t)
	untrusted := httptest.NewUnstartedServer(f.Nodes[2].Handler)
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	t.Cleanup(untrusted.Close)
	down := f.startMock(abortRequest)
	for name, failed := range map[string][2]client.Endpoint{
		"certificate":     {down, {URL: untrusted.URL}},
		"own certificate": {{URL: untrusted.URL}, down},
		"not_found":       {down, f.startMock(respondWithProblem(http.StatusNotFound, client.CodeNotFound, true))},
		"history_pruned":  {down, f.startMock(respondWithProblem(http.StatusGone, client.CodeHistoryPruned, true))},
		"not_final":       {down, f.startMock(respondWithProblem(http.StatusConflict, client.CodeNotFinal, true))},
	} {
		newClient := func() *client.Client { return f.newClient(failed[0], failed[1], f.Nodes[2].Endpoint) }
		f.requireFinalBatch(newClient())
		operation, err := newClient().GetTransfer(f.ctx, "member-000", f.paid.ID, client.Options{})
		require.NoError(t, err, name)
		require.Equal(t, client.StatusFinal, operation.Status, name)
		require.Equal(t, f.paid.ID, readFirstEvent(f.ctx, newClient(), client.EventQuery{Member: "member-000"}).ID, name)
	}
	_, err := f.newClient(down, f.Nodes[1].Endpoint, f.Nodes[2].Endpoint).GetTransfer(f.ctx, "member-000", newTransfer("").ID, client.Options{})
	require.True(t, client.IsAbsent(err), "an ID that no node has: %v", err)
}

func TestBatchVisitsAWithholdingNodeOnce(t *testing.T) {
	f := newFailoverFixture(t)
	var batchCount atomic.Int64
	withholding := startNodeWithRoutes(t, f.Nodes[2], map[string]http.HandlerFunc{"/v1/batches": func(writer http.ResponseWriter, _ *http.Request) {
		batchCount.Add(1)
		fmt.Fprint(writer, `{"results":[{"status":"pending"}]}`)
	}})
	f.requireFinalBatch(f.newClient(f.startMock(abortRequest), withholding, f.Nodes[2].Endpoint))
	require.EqualValues(t, 1, batchCount.Load())
}

func TestBatchPassesASilentNodeWhileTheOwnNodeRefuses(t *testing.T) {
	f := newFailoverFixture(t)
	own := startNodeWithRoutes(t, f.Nodes[0], map[string]http.HandlerFunc{"/v1/batches": respondWithProblem(http.StatusTooManyRequests, client.CodeOverloaded, true)})
	var batchCount atomic.Int64
	failing := startNodeWithRoutes(t, f.Nodes[2], map[string]http.HandlerFunc{"/v1/batches": func(writer http.ResponseWriter, request *http.Request) {
		batchCount.Add(1)
		time.Sleep(2500 * time.Millisecond) // Longer than the interval of the own node's probes.
		abortRequest(writer, request)
	}})
	node := f.newClient(own, failing, f.Nodes[2].Endpoint)
	f.requireFinalBatch(node)
	require.EqualValues(t, 1, batchCount.Load())
}

func TestRefusalOfAFailoverNodeDoesNotReturnToASilentOwnNode(t *testing.T) {
	f := newFailoverFixture(t)
	var ownCount, failoverCount atomic.Int64
	own := f.startMock(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/readyz" {
			ownCount.Add(1)
		}
		holdRequest(writer, request)
	})
	refusingOnce := f.startMock(func(writer http.ResponseWriter, request *http.Request) {
		if failoverCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		f.Nodes[2].Handler.ServeHTTP(writer, request)
	})
	_, err := f.newClient(own, refusingOnce).GetTransfer(f.ctx, "member-000", f.paid.ID, client.Options{})
	require.NoError(t, err)
	require.EqualValues(t, 1, ownCount.Load())
}

func TestWaitingLookupLeavesACutOffNode(t *testing.T) {
	f := newFailoverFixture(t)
	for _, response := range []http.HandlerFunc{respondWithProblem(http.StatusNotFound, client.CodeNotFound, true), respondWithText(`{"status":"pending"}`)} {
		cutOff := startNodeWithRoutes(t, f.Nodes[2], map[string]http.HandlerFunc{
			"/v1/transfers/": response, "/readyz": respondWithProblem(http.StatusServiceUnavailable, client.CodeStalled, true),
		})
		for _, node := range []*client.Client{f.newClient(f.startMock(abortRequest), cutOff, f.Nodes[2].Endpoint), f.newClient(cutOff, f.Nodes[2].Endpoint)} {
			_, err := node.GetReceipt(f.ctx, "member-000", f.paid.ID, wait)
			require.NoError(t, err)
		}
	}
}

func TestOneCallDoesNotMoveOthersFromAHealthyOwnNode(t *testing.T) {
	f := newFailoverFixture(t)
	refusedID := newTransfer("").ID
	own := startNodeWithRoutes(t, f.Nodes[0], map[string]http.HandlerFunc{
		"/v1/transfers/member-000/" + refusedID: respondWithProblem(http.StatusTooManyRequests, client.CodeOverloaded, true),
	})
	node := f.newClient(own, f.Nodes[2].Endpoint)
	for id, options := range map[string]client.Options{newTransfer("").ID: wait, refusedID: {}} {
		ctx, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
		_, err := node.GetTransfer(ctx, "member-000", id, options)
		cancel()
		require.Error(t, err)
		require.Equal(t, "memo", must(node.GetTransfer(f.ctx, "member-000", f.paid.ID, client.Options{})).Memo)
	}
}

func TestFailoverTakesABICAndAClearingReference(t *testing.T) {
	f := newFailoverFixture(t)
	node := f.newClient(f.startMock(abortRequest), f.Nodes[2].Endpoint)
	operation, err := node.GetTransfer(f.ctx, apitest.DebtorBIC+"XXX", strings.ReplaceAll(f.paid.ID, "-", ""), client.Options{})
	require.NoError(t, err)
	require.Equal(t, client.StatusFinal, operation.Status)
	require.Equal(t, client.EventCredit, readFirstEvent(f.ctx, node, client.EventQuery{Member: apitest.CreditorBIC}).Event)

	receipt := must(f.Nodes[2].Client.GetReceipt(f.ctx, "member-000", f.paid.ID, wait))
	_, err = newFailoverClient(t, f.Ledger, map[string]http.HandlerFunc{"/v1/transfers/": respondWithText("%s", receipt)}).GetReceipt(f.ctx, apitest.CreditorBIC, f.paid.ID, client.Options{})
	assertUnverified(t, "the receipt is for", err)
}

func TestLookupMovesFromASilentPrimaryInAStall(t *testing.T) {
	f := newFailoverFixture(t)
	f.Nodes[0].SetState(client.NodeStalled)
	node := must(client.New(client.Config{Node: f.startMock(holdRequest), SecondaryNodes: []client.Endpoint{f.Nodes[0].Endpoint}, MaxAttemptCount: 1}))
	_, err := node.GetTransfer(f.ctx, "member-000", f.paid.ID, client.Options{})
	require.NoError(t, err)
}

func TestLookupMovesFromACutOffPrimaryToASecondaryThatCannotPay(t *testing.T) {
	f := newFailoverFixture(t)
	primary := startNodeWithRoutes(t, f.Nodes[0], map[string]http.HandlerFunc{"/v1/": holdRequest, "/readyz": respondWithProblem(http.StatusServiceUnavailable, client.CodeStalled, true)})
	secondary := startNodeWithRoutes(t, f.Nodes[0], map[string]http.HandlerFunc{"/readyz": func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(writer, `{"type":"urn:lindqvist:problem:unavailable","status":503,"code":"unavailable","checkpoint":{"is_current":true}}`)
	}})
	node := must(client.New(client.Config{Node: primary, SecondaryNodes: []client.Endpoint{secondary}, MaxAttemptCount: 1}))
	_, err := node.GetTransfer(f.ctx, "member-000", f.paid.ID, wait)
	require.NoError(t, err)
}

func TestReadMovesToAnOwnNodeThatHasTheHistory(t *testing.T) {
	f := newFailoverFixture(t)
	primary := startNodeWithRoutes(t, f.Nodes[0], map[string]http.HandlerFunc{"/v1/": respondWithProblem(http.StatusGone, client.CodeHistoryPruned, true)})
	node := must(client.New(client.Config{Node: primary, SecondaryNodes: []client.Endpoint{f.Nodes[0].Endpoint}}))
	_, err := node.ReadStatement(f.ctx, client.StatementQuery{Member: "member-000", Account: "usd"})
	require.NoError(t, err)
	require.Equal(t, "memo", readFirstEvent(f.ctx, node, client.EventQuery{}).Memo)
}
