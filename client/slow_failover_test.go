package client_test

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

// slowNodeTestTimeout exceeds two turns of a node, and is below the 30 s for which one response could hold a call.
const slowNodeTestTimeout = 25 * time.Second

// trickleBody sends a header and then a space every 100 ms.
func trickleBody(writer http.ResponseWriter, request *http.Request) {
	for request.Context().Err() == nil {
		fmt.Fprint(writer, " ")
		writer.(http.Flusher).Flush()
		time.Sleep(100 * time.Millisecond)
	}
}

// newClientOfDownNode has one failover node for each element of routes.
func (f *failoverFixture) newClientOfDownNode(routes ...map[string]http.HandlerFunc) *client.Client {
	config := client.Config{Node: startServer(f.t, f.Nodes[0], abortRequest), Genesis: must(f.Nodes[0].Client.GetGenesis(f.ctx))}
	for _, overridden := range routes {
		config.FailoverNodes = append(config.FailoverNodes, startNodeWithRoutes(f.t, f.Nodes[2], overridden))
	}
	return must(client.New(config))
}

func (f *failoverFixture) signTransfers(count int) client.SignedBatch {
	signer := must(client.NewSigner(must(f.Nodes[0].Client.GetNetwork(f.ctx)), "member-000", getPaymentKey(0)))
	return must(signer.SignTransfers(newTransfers(count)...))[0]
}

func TestSlowResponseOfAFailoverNodeDoesNotHoldABatch(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"/v1/batches", "/v1/transfers/{debtor}/{id}/receipt", "/v1/governance/epochs"} {
		t.Run(pattern, func(t *testing.T) {
			f := newFailoverFixture(t)
			node, batch := f.newClientOfDownNode(map[string]http.HandlerFunc{pattern: trickleBody}, nil), f.signTransfers(1)
			ctx, cancel := context.WithTimeout(f.ctx, slowNodeTestTimeout)
			defer cancel()
			results, err := node.SubmitBatch(ctx, batch, client.Options{Wait: pattern != "/v1/batches"})
			require.NoError(t, err)
			require.NoError(t, ctx.Err())
			require.Nil(t, results[0].Error)
		})
	}
}

func TestReceiptsOfABatchAddUpOverSeveralTurns(t *testing.T) {
	f := newFailoverFixture(t)
	var receiptCount atomic.Int64
	// The node fails after every third receipt, more often than the client has attempts.
	node := f.newClientOfDownNode(map[string]http.HandlerFunc{"/v1/transfers/{debtor}/{id}/receipt": func(writer http.ResponseWriter, request *http.Request) {
		if receiptCount.Add(1)%4 == 0 {
			time.Sleep(200 * time.Millisecond) // The concurrent receipts arrive first.
			respondWithProblem(http.StatusTooManyRequests, client.CodeOverloaded, true)(writer, request)
			return
		}
		f.Nodes[2].Handler.ServeHTTP(writer, request)
	}})
	results, err := node.SubmitBatch(f.ctx, f.signTransfers(40), wait)
	require.NoError(t, err)
	for _, result := range results {
		require.Equal(t, client.StatusFinal, result.Status)
	}
}

func TestSlowVerificationDoesNotExtendTheTurnOfAStream(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"/v1/ledger", "/v1/transfers/{debtor}/{id}/receipt"} {
		t.Run(pattern, func(t *testing.T) {
			f := newFailoverFixture(t)
			other := newTransfer("")
			other.Creditor = "member-003"
			skipped := must(f.Nodes[0].Client.SubmitTransfer(f.ctx, other, wait))
			expected := must(f.Nodes[0].Client.SubmitTransfer(f.ctx, newTransfer(""), wait))
			ctx, cancel := context.WithTimeout(f.ctx, slowNodeTestTimeout)
			defer cancel()
			node := f.newClientOfDownNode(map[string]http.HandlerFunc{pattern: trickleBody}, nil)
			require.Equal(t, expected.ID, readFirstEvent(ctx, node, client.EventQuery{Member: "member-001", Cursor: formatPosition(skipped.Position)}).ID)
		})
	}
}

func TestScanOfAFailoverNodeContinuesOverItsConnections(t *testing.T) {
	f := newFailoverFixture(t)
	others := newTransfers(3)
	for index := range others {
		others[index].Creditor = "member-003"
	}
	start := must(f.Nodes[0].Client.SubmitTransfers(f.ctx, others, wait))[0].Position
	expected := must(f.Nodes[0].Client.SubmitTransfer(f.ctx, newTransfer(""), wait))
	// Each connection scans one entry and then ends.
	node := f.newClientOfDownNode(map[string]http.HandlerFunc{"/v1/events": func(writer http.ResponseWriter, request *http.Request) {
		if position := must(strconv.ParseUint(request.URL.Query().Get("cursor"), 10, 64)); position < *expected.Position {
			fmt.Fprintf(writer, "id: %d\n\n", position+1)
			return
		}
		f.Nodes[2].Handler.ServeHTTP(writer, request)
	}})
	require.Equal(t, expected.ID, readFirstEvent(f.ctx, node, client.EventQuery{Member: "member-001", Cursor: formatPosition(start)}).ID)
}
