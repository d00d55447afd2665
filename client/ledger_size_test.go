package client_test

import (
	"fmt"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestBalanceDoesNotGoBackwardAfterAFailover(t *testing.T) {
	t.Parallel()
	ahead, behind := apitest.NewLedger(t, 1), apitest.NewLedger(t, 1)
	transfer := protocoltest.NewTransfer(1, 0, 1, 100, 0)
	ahead.CommitOperations(transfer)
	var active atomic.Pointer[apitest.Node]
	endpoint := startServer(t, ahead.Nodes[0], func(writer http.ResponseWriter, request *http.Request) {
		active.Load().Handler.ServeHTTP(writer, request)
	})
	var node *client.Client
	for name, observeTransfer := range map[string]func(){
		"balance":       func() { must(node.GetAccount(t.Context(), "member-000", "usd")) },
		"look-up":       func() { must(node.GetTransfer(t.Context(), "member-000", transfer.ID.String(), client.Options{})) },
		"event":         func() { readFirstEvent(t.Context(), node, client.EventQuery{}) },
		"receipt":       func() { must(node.GetReceipt(t.Context(), "member-000", transfer.ID.String(), client.Options{})) },
		"network":       func() { must(node.GetNetwork(t.Context())) },
		"binary ledger": func() { must(node.ReadBinaryLedger(t.Context(), 0, 1)) },
	} {
		active.Store(ahead.Nodes[0])
		node = must(client.New(client.Config{Node: endpoint, MaxAttemptCount: 1}))
		observeTransfer()
		active.Store(behind.Nodes[0])
		account, err := node.GetAccount(t.Context(), "member-000", "usd")
		require.True(t, client.HasCode(err, client.CodeSyncing), "after the %s: balance %q and error %v", name, account.Balance, err)
	}
	behind.CommitOperations(transfer)
	require.Equal(t, "999999.00", must(node.GetAccount(t.Context(), "member-000", "usd")).Balance)
}

func TestEveryReadOfTheLedgerStatesTheSeenSize(t *testing.T) {
	t.Parallel()
	ledger, ctx := apitest.NewLedger(t, 1), t.Context()
	ledger.CommitOperations(protocoltest.NewTransfer(1, 0, 1, 100, 0))
	queries := make(chan url.Values, 2)
	node := must(client.New(client.Config{Node: startServer(t, ledger.Nodes[0], func(writer http.ResponseWriter, request *http.Request) {
		queries <- request.URL.Query()
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})}))
	must(node.GetStatus(ctx))
	<-queries
	for name, read := range map[string]func(){
		"ledger":     func() { must(node.ReadLedger(ctx, client.LedgerQuery{})) },
		"network":    func() { must(node.GetNetwork(ctx)) },
		"governance": func() { must(node.GetGovernance(ctx)) },
		"offers":     func() { must(node.ReadAcceptedOffers(ctx, "")) },
		"latest":     func() { readFirstEvent(ctx, node, client.EventQuery{Cursor: client.CursorLatest}) },
	} {
		read()
		require.Equal(t, "1", (<-queries).Get("min_ledger_size"), name)
		require.Empty(t, queries, "the node refused the parameter of %s", name)
	}
}

func TestFailoverNodeCannotRaiseTheSeenSize(t *testing.T) {
	f := newFailoverFixture(t)
	node := newFailoverClient(t, f.Ledger, map[string]http.HandlerFunc{"/v1/transfers/{debtor}/{id}": func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Lindqvist-Ledger-Size", "1000000")
		fmt.Fprint(writer, `{"status":"final"}`)
	}})
	require.Equal(t, client.StatusFinal, must(node.GetTransfer(f.ctx, "member-000", f.paid.ID, wait)).Status)
}

func TestReadOmitsMinLedgerSizeAtANodeOfRelease030(t *testing.T) {
	ledger := apitest.NewLedger(t, 1)
	ledger.CommitOperations(protocoltest.NewTransfer(1, 0, 1, 100, 0))
	endpoint := startServer(t, ledger.Nodes[0], func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("min_ledger_size") {
			http.Error(writer, `{"type":"urn:lindqvist:problem:invalid_field", "status": 400, "code": "invalid_field", "field": "min_ledger_size"}`, http.StatusBadRequest)
			return
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	node := must(client.New(client.Config{Node: endpoint, MaxAttemptCount: 1}))
	for range 2 {
		require.Equal(t, "999999.00", must(node.GetAccount(t.Context(), "member-000", "usd")).Balance)
	}
}

func TestFailoverNodeProvesARetryID(t *testing.T) {
	f := newFailoverFixture(t)
	unfunded, unused := newTransfer(""), newTransfer("")
	unfunded.Amount = "2000000"
	for _, expected := range []client.Operation{
		must(f.Nodes[0].Client.SubmitTransfer(f.ctx, unfunded, wait)),
		must(f.Nodes[0].Client.CancelOperation(f.ctx, client.CancellationRequest{ID: unused.ID}, wait)),
	} {
		actual := must(newFailoverClient(t, f.Ledger, nil).GetTransfer(f.ctx, "member-000", expected.ID, wait))
		require.NotEmpty(t, actual.RetryID)
		expected.OmitsUnprovenFields = true
		require.Equal(t, expected, actual)
	}
}

func TestReadAfterABarrierIsRefusedByANodeThatLacksItsCheckpoint(t *testing.T) {
	t.Parallel()
	ahead, behind := apitest.NewLedger(t, 1), apitest.NewLedger(t, 1)
	ahead.StartFinalizing()
	endpoint := startServer(t, ahead.Nodes[0], func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/barriers" {
			ahead.Nodes[0].Handler.ServeHTTP(writer, request)
		} else {
			behind.Nodes[0].Handler.ServeHTTP(writer, request)
		}
	})
	node := must(client.New(client.Config{Node: endpoint, MaxAttemptCount: 1}))
	must(node.PassBarrier(t.Context()))
	_, err := node.GetAccount(t.Context(), "member-000", "usd")
	require.True(t, client.HasCode(err, client.CodeSyncing), err)
}

func TestSearchForEqualPaymentsDoesNotGoBackwardAfterAFailover(t *testing.T) {
	t.Parallel()
	ahead, behind := apitest.NewLedger(t, 1), apitest.NewLedger(t, 1)
	transfer := protocoltest.NewTransfer(1, 0, 1, 100, 0)
	ahead.CommitOperations(transfer)
	var active atomic.Pointer[apitest.Node]
	active.Store(ahead.Nodes[0])
	endpoint := startServer(t, ahead.Nodes[0], func(writer http.ResponseWriter, request *http.Request) {
		active.Load().Handler.ServeHTTP(writer, request)
	})
	node := must(client.New(client.Config{Node: endpoint, MaxAttemptCount: 1}))
	must(node.GetNetwork(t.Context()))
	active.Store(behind.Nodes[0])
	_, transferErr := node.FindEqualPayments(t.Context(), newTransfers(1))
	returnErr := node.CheckEqualReturns(t.Context(), client.ReturnRequest{ID: client.NewID(), OriginalDebtor: "member-001", OriginalID: client.NewID(), Reason: "AC04"})
	for _, err := range []error{transferErr, returnErr} {
		require.ErrorContains(t, err, "below min_ledger_size")
	}
}

// A node of release 0.4.0 refuses a parameter of a search before it has read the body, which a proxy turns into its own error.
func TestSearchHasNoQuery(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.CommitOperations(protocoltest.NewTransfer(1, 0, 1, 100, 0))
	endpoint := startServer(t, ledger.Nodes[0], func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && request.URL.RawQuery != "" {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})
	node := must(client.New(client.Config{Node: endpoint, MaxAttemptCount: 1}))
	must(node.GetNetwork(t.Context()))
	require.NoError(t, getCallError(node.FindEqualPayments(t.Context(), newTransfers(1))))
}
