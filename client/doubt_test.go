package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func respondWithStatus(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(status)
		fmt.Fprint(writer, body)
	}
}

// respondInTurn serves one request with each handler, and every later request with the last.
func respondInTurn(handlers ...http.HandlerFunc) http.HandlerFunc {
	var requestCount atomic.Int64
	return func(writer http.ResponseWriter, request *http.Request) {
		handlers[min(int(requestCount.Add(1)), len(handlers))-1](writer, request)
	}
}

func requireProblem(t *testing.T, err error) *client.Problem {
	t.Helper()
	problem, isProblem := errors.AsType[*client.Problem](err)
	require.True(t, isProblem, "error %v", err)
	return problem
}

func TestGatewayErrorIsNoRefusal(t *testing.T) {
	t.Parallel()
	for _, body := range []string{
		`{"code":"gateway_timeout","message":"upstream timed out"}`,
		`{"code":"gateway_timeout","status":504}`,
		`{"type":"about:blank","code":"invalid_field","status":504,"retryable":false}`,
		`{"type":"urn:lindqvist:problem:invalid_field","code":"invalid_field","status":422}`,
	} {
		gatewayError := respondWithStatus(http.StatusGatewayTimeout, body)
		operation, err := newScriptedClient(t, respondInTurn(gatewayError, respondWithText(`{"status":"final"}`))).SubmitTransfer(t.Context(), newTransfer(""), wait)
		require.NoError(t, err, body)
		require.Equal(t, client.StatusFinal, operation.Status)

		_, err = newScriptedClient(t, respondInTurn(gatewayError, respondWithProblem(http.StatusForbidden, "limit_exceeded", false))).SubmitTransfer(t.Context(), newTransfer(""), wait)
		require.True(t, client.HasCode(err, "limit_exceeded") && requireProblem(t, err).IsInDoubt, "%s: %v", body, err)
	}
}

func TestOnlyANodesRefusalIsWithoutDoubt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		handler   http.HandlerFunc
		isInDoubt bool
	}{
		"proxy 502": {respondWithStatus(http.StatusBadGateway, "bad gateway"), true},
		"proxy 408": {respondWithStatus(http.StatusRequestTimeout, `{"code":"timeout"}`), true},
		"proxy 499": {respondWithStatus(499, `{"code":"canceled"}`), true},
		"proxy 413": {respondWithStatus(http.StatusRequestEntityTooLarge, "too large"), false},
		"node 503":  {respondWithProblem(http.StatusServiceUnavailable, client.CodeUnavailable, true), true},
		"node 429":  {respondWithProblem(http.StatusTooManyRequests, client.CodeOverloaded, true), false},
		"node 422":  {respondWithProblem(http.StatusUnprocessableEntity, client.CodeInvalidField, false), false},
	} {
		node := must(client.New(client.Config{Node: startServer(t, &apitest.Node{}, test.handler), MaxAttemptCount: 1}))
		_, err := node.SubmitTransfer(t.Context(), newTransfer(""), wait)
		require.Equal(t, test.isInDoubt, requireProblem(t, err).IsInDoubt, name)
	}
}

func TestRefusedItemIsInDoubtAfterARepeatWithoutAResponse(t *testing.T) {
	f := newFailoverFixture(t)
	signer := must(client.NewSigner(must(f.Nodes[0].Client.GetNetwork(f.ctx)), "member-000", getPaymentKey(0)))
	transfers := newTransfers(2)
	for name, submit := range map[string]func(context.Context, *client.Client) ([]client.Result, error){
		"transfers": func(ctx context.Context, node *client.Client) ([]client.Result, error) {
			return node.SubmitTransfers(ctx, transfers, wait)
		},
		"ordered transfers": func(ctx context.Context, node *client.Client) ([]client.Result, error) {
			return node.SubmitOrderedTransfers(ctx, transfers, wait)
		},
		"acceptances": func(ctx context.Context, node *client.Client) ([]client.Result, error) {
			return node.AcceptTransfers(ctx, make([]client.AcceptanceRequest, 2), wait)
		},
		"batch": func(ctx context.Context, node *client.Client) ([]client.Result, error) {
			return node.SubmitBatch(ctx, must(signer.SignTransfers(transfers...))[0], wait)
		},
	} {
		for _, isCanceled := range []bool{false, true} {
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			results, err := submit(ctx, newScriptedClient(t, respondInTurn(
				respondWithText(`{"results":[{"status":"final"},{"error":{"status":429,"code":"overloaded","retryable":true}}]}`),
				func(writer http.ResponseWriter, request *http.Request) {
					if isCanceled {
						cancel()
					}
					abortRequest(writer, request)
				})))
			require.Error(t, err)
			require.True(t, results[1].Error.IsInDoubt, "%s, canceled: %t", name, isCanceled)
		}
	}
}

func TestOrderedTransfersKeepTheirDoubtWhenTheRequestIsSplit(t *testing.T) {
	t.Parallel()
	node := newScriptedClient(t, respondInTurn(abortRequest, respondWithStatus(http.StatusRequestEntityTooLarge, "too large"),
		respondWithText(`{"results":[{"error":{"status":403,"code":"limit_exceeded"}}]}`)))
	for _, result := range must(node.SubmitOrderedTransfers(t.Context(), newTransfers(2), client.Options{})) {
		require.True(t, result.Error.IsInDoubt)
	}
}
