package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnprovenEventDoesNotLengthenLaterTurns(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancelCause(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		cancel(errFailoverTurnEnded) // The turn ends during the request for the receipt.
		<-request.Context().Done()
	}))
	defer server.Close()
	endpoint := Endpoint{URL: server.URL}
	node, err := New(Config{Node: endpoint, FailoverNodes: []Endpoint{endpoint}})
	require.NoError(t, err)
	verifier := &eventVerifier{client: node, endpoint: endpoint}
	stream := eventStream{client: node, endpointIndex: 1, verifiers: map[int]*eventVerifier{1: verifier}, turn: node.startFailoverTurn(ctx, 1, time.Time{}, time.Hour, cancel)}
	_, _, err = verifier.verifyMessage(ctx, EventMessage{Event: &Event{Event: EventCredit, Operation: Operation{Debtor: "member-001", ID: NewID()}}}, "0")
	require.ErrorIs(t, err, ErrUnverified)
	require.ErrorIs(t, stream.finishTurn(ctx, err), errFailoverTurnEnded)
	require.Zero(t, stream.interruptedTurnCount)
}
