package client_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestStreamWithATentativeEventLeavesAStaleNodeForAReadyOne(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	var connectionCount atomic.Int64
	balanced := newScriptedClient(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" {
			writer.Header().Set(client.CheckpointSlotHeader, "7")
			return
		} else if connectionCount.Add(1) > 1 {
			fmt.Fprint(writer, "id: 1\ndata: {\"event\":\"credit\",\"id\":\"first\"}\n\n")
			return
		}
		fmt.Fprint(writer, "id: 0\ndata: {\"event\":\"tentative\",\"id\":\"first\"}\n\n")
		for ticks := time.Tick(100 * time.Millisecond); request.Context().Err() == nil; <-ticks {
			sendHeartbeats(writer, 1, false)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var actual []client.EventType
	for event, err := range balanced.StreamEvents(ctx, client.EventQuery{IncludeTentative: true}) {
		require.NoError(t, err)
		if actual = append(actual, event.Event); len(actual) == 3 {
			break
		}
	}
	require.Equal(t, []client.EventType{client.EventTentative, client.EventReversal, client.EventCredit}, actual)
}

// newClientWithPrunedNode returns a client whose first node is ready, advances, and responds to every read with 410.
func newClientWithPrunedNode(t *testing.T, secondary http.HandlerFunc, probeCount *atomic.Int64, maxAttemptCount int) *client.Client {
	pruned := func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" {
			writer.Header().Set(client.CheckpointSlotHeader, fmt.Sprint(probeCount.Add(1)))
			return
		}
		writer.Header().Set("Content-Type", "application/problem+json")
		writer.WriteHeader(http.StatusGone)
		fmt.Fprintf(writer, `{"type":"%s%s","status":410,"code":%[2]q}`, client.ProblemTypePrefix, client.CodeHistoryPruned)
	}
	return must(client.New(client.Config{
		Node: startServer(t, &apitest.Node{}, pruned), SecondaryNodes: []client.Endpoint{startServer(t, &apitest.Node{}, secondary)}, MaxAttemptCount: maxAttemptCount,
	}))
}

func TestLongReadOfHistoryStaysAtAnUnreadyNodeThatHasIt(t *testing.T) {
	t.Parallel()
	var probeCount atomic.Int64
	node := newClientWithPrunedNode(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		for ticks := time.Tick(10 * time.Millisecond); probeCount.Load() < 8 && request.Context().Err() == nil; { // That is twice the permitted lag.
			<-ticks
		}
		fmt.Fprint(writer, `{"status":"final"}`)
	}, &probeCount, 1)
	require.Equal(t, client.StatusFinal, must(node.GetTransfer(t.Context(), "member-000", apitest.FormatUETR(1), client.Options{})).Status)
}

func TestPrunedHistoryIsRequestedAgainFromANodeThatHasFailed(t *testing.T) {
	t.Parallel()
	var readCount atomic.Int64
	node := newClientWithPrunedNode(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" || readCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(writer, `{"status":"final"}`)
	}, new(atomic.Int64), 3)
	require.Equal(t, client.StatusFinal, must(node.GetTransfer(t.Context(), "member-000", apitest.FormatUETR(1), client.Options{})).Status)
}
