package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

var respondWithGatewayTimeout = respondWithStatus(http.StatusGatewayTimeout, `{"code":"gateway_timeout"}`)

func TestGatewayErrorMovesACallToTheNextNode(t *testing.T) {
	f := newFailoverFixture(t)
	gateway := startServer(t, f.Nodes[0], respondWithGatewayTimeout)
	node := must(client.New(client.Config{Node: gateway, SecondaryNodes: []client.Endpoint{f.Nodes[0].Endpoint}}))
	require.Equal(t, client.StatusFinal, must(node.SubmitTransfer(f.ctx, newTransfer(""), wait)).Status)

	node = must(client.New(client.Config{Node: gateway, FailoverNodes: []client.Endpoint{f.Nodes[2].Endpoint}, Genesis: must(f.Nodes[0].Client.GetGenesis(f.ctx))}))
	require.Equal(t, client.StatusFinal, must(node.SubmitBatch(f.ctx, f.signTransfers(1), wait))[0].Status)
}

// cancelingTransport cancels a context shortly after a response, which that context does not interrupt.
type cancelingTransport struct {
	http.RoundTripper
	cancel context.CancelFunc
}

func (c cancelingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request.WithContext(context.WithoutCancel(request.Context())))
	time.AfterFunc(10*time.Millisecond, c.cancel)
	return response, err
}

func TestFirstGatewayErrorIsInDoubtIfTheContextEndsBeforeTheRetry(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	endpoint := startServer(t, &apitest.Node{}, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Retry-After", "3600")
		respondWithGatewayTimeout(writer, request)
	})
	node := must(client.New(client.Config{Node: endpoint, HTTPClient: &http.Client{Transport: cancelingTransport{http.DefaultTransport, cancel}}}))
	_, err := node.SubmitTransfer(ctx, newTransfer(""), wait)
	require.True(t, requireProblem(t, err).IsInDoubt)
}

func TestRefusedDecisionIsInDoubtAfterARepeatWithoutAResponse(t *testing.T) {
	t.Parallel()
	node := newScriptedClient(t, respondInTurn(
		respondWithText(`{"results":[{"status":"final"},{"error":{"status":429,"code":"overloaded","retryable":true}}]}`), abortRequest))
	results, err := node.RefuseTransfers(t.Context(), make([]client.RefusalRequest, 2), wait)
	require.Error(t, err)
	require.True(t, results[1].Error.IsInDoubt)
}
