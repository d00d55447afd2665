package client_test

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func formatPosition(position *uint64) string { return strconv.FormatUint(*position, 10) }

// sendHeartbeats sends count heartbeats with one checkpoint.
func sendHeartbeats(writer http.ResponseWriter, count int, isCurrent bool) {
	for range count {
		fmt.Fprintf(writer, ": heartbeat\nid: 0\ncheckpoint: {\"time\":\"2020-01-01T00:00:00Z\",\"is_current\":%t}\n\n", isCurrent)
	}
	writer.(http.Flusher).Flush()
}

// newScriptedClient returns a client whose node is handler.
func newScriptedClient(t *testing.T, handler http.HandlerFunc) *client.Client {
	return must(client.New(client.Config{Node: startServer(t, &apitest.Node{}, handler), MaxAttemptCount: 3}))
}

func TestStreamFromLatestYieldsItsStartCursor(t *testing.T) {
	f := newFailoverFixture(t)
	ctx, cancel := context.WithTimeout(f.ctx, failoverTestTimeout)
	defer cancel()
	start := readFirstEvent(ctx, f.Nodes[0].Client, client.EventQuery{Cursor: client.CursorLatest})
	require.Equal(t, client.EventType("start"), start.Event)
	later := must(f.Nodes[0].Client.SubmitTransfer(ctx, newTransfer(""), wait))
	require.Equal(t, later.ID, readFirstEvent(ctx, f.Nodes[0].Client, client.EventQuery{Cursor: start.Cursor}).ID)
}

func TestBrokenStreamReconnectsToTheOwnNodeFirst(t *testing.T) {
	f := newFailoverFixture(t)
	var connectionCount atomic.Int64
	own := startNodeWithRoutes(t, f.Nodes[1], map[string]http.HandlerFunc{"/v1/events": func(writer http.ResponseWriter, request *http.Request) {
		if connectionCount.Add(1) == 1 {
			sendHeartbeats(writer, 1, true)
			abortRequest(writer, request)
		}
		f.Nodes[1].Handler.ServeHTTP(writer, request)
	}})
	require.Equal(t, "memo", readFirstEvent(f.ctx, f.newClient(own, f.Nodes[2].Endpoint), client.EventQuery{Member: "member-001"}).Memo)
}

func TestSlowConsumerStaysAtTheOwnNode(t *testing.T) {
	testtier.RequireFull(t)
	f := newFailoverFixture(t)
	own := startNodeWithRoutes(t, f.Nodes[1], map[string]http.HandlerFunc{"/v1/events": func(writer http.ResponseWriter, request *http.Request) {
		for _, id := range []string{"first", "second"} {
			sendHeartbeats(writer, 1, true)
			fmt.Fprintf(writer, "id: 0\ndata: {\"id\":%q}\n\n", id)
		}
		sendHeartbeats(writer, 1, true)
		holdRequest(writer, request)
	}})
	eventCount := 0
	for event, err := range f.newClient(own, f.Nodes[2].Endpoint).StreamEvents(f.ctx, client.EventQuery{Member: "member-001"}) {
		require.NoError(t, err)
		if eventCount++; eventCount == 2 {
			require.Equal(t, "second", event.ID)
			break
		}
		time.Sleep(4200 * time.Millisecond) // Longer than the checkpoint may stay the same.
	}
}

func TestStreamOutlastsAStall(t *testing.T) {
	f := newFailoverFixture(t)
	const staleConnectionCount = 5
	newStalledNode := func(node *apitest.Node) client.Endpoint {
		var connectionCount atomic.Int64
		return startNodeWithRoutes(t, node, map[string]http.HandlerFunc{"/v1/events": func(writer http.ResponseWriter, request *http.Request) {
			if connectionCount.Add(1) > staleConnectionCount {
				node.Handler.ServeHTTP(writer, request)
				return
			}
			sendHeartbeats(writer, 2, false)
			holdRequest(writer, request)
		}})
	}
	config := client.Config{Node: f.startMock(abortRequest), FailoverNodes: []client.Endpoint{newStalledNode(f.Nodes[2])}, Genesis: must(f.Nodes[0].Client.GetGenesis(f.ctx)), MaxAttemptCount: 3}
	require.Equal(t, f.paid.ID, readFirstEvent(f.ctx, must(client.New(config)), client.EventQuery{Member: "member-001"}).ID)

	// A failover node in the same stall supplies no events, which would lack their memos.
	config.Node = newStalledNode(f.Nodes[1])
	config.FailoverNodes[0] = startNodeWithRoutes(t, f.Nodes[2], map[string]http.HandlerFunc{"/v1/events": func(writer http.ResponseWriter, request *http.Request) {
		sendHeartbeats(writer, 1, false)
		f.Nodes[2].Handler.ServeHTTP(writer, request)
	}})
	require.Equal(t, "memo", readFirstEvent(f.ctx, must(client.New(config)), client.EventQuery{Member: "member-001"}).Memo)
}

func TestStreamLetsALoadBalancerLeaveANodeThatWasNeverCurrent(t *testing.T) {
	t.Parallel()
	var connectionCount atomic.Int64
	node := newScriptedClient(t, func(writer http.ResponseWriter, request *http.Request) {
		for isFirst := connectionCount.Add(1) == 1; isFirst && request.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			sendHeartbeats(writer, 1, false)
		}
		fmt.Fprint(writer, "id: 1\ndata: {\"id\":\"credit\"}\n\n")
	})
	ctx, cancel := context.WithTimeout(t.Context(), failoverTestTimeout)
	defer cancel()
	require.Equal(t, "credit", readFirstEvent(ctx, node, client.EventQuery{}).ID)
}

func TestStreamDeliversALargeEventAndEndsAtOneThatItCannotRead(t *testing.T) {
	t.Parallel()
	memo := strings.Repeat("m", 400<<10)
	ctx, cancel := context.WithTimeout(t.Context(), failoverTestTimeout)
	defer cancel()
	require.Len(t, readFirstEvent(ctx, newScriptedClient(t, respondWithText("id: 1\ndata: {\"memo\":%q}\n\n", memo)), client.EventQuery{}).Memo, len(memo))
	for _, message := range []string{"data: {\"position\":\"text\"}\n\n", "data: " + strings.Repeat(memo, 11) + "\n\n", "data: {\"id\":"} {
		node := newScriptedClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			sendHeartbeats(writer, 1, true)
			fmt.Fprint(writer, message)
		})
		for event, err := range node.StreamEvents(ctx, client.EventQuery{Cursor: "0"}) {
			require.Error(t, err)
			require.NoError(t, ctx.Err(), "the stream reconnected until its deadline")
			require.Equal(t, "0", event.Cursor)
		}
	}
}

func TestStallDoesNotRepeatTheReversalOfATentativeEvent(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	apiClient := newScriptedClient(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "id: 0\ndata: {\"event\":\"tentative\",\"id\":\"first\"}\n\n")
		for range 5 { // Longer than the interval at which a stream without tentative events reconnects.
			sendHeartbeats(writer, 1, false)
			time.Sleep(time.Second)
		}
		fmt.Fprint(writer, "id: 1\ndata: {\"event\":\"credit\",\"id\":\"first\"}\n\n")
	})
	var actual []client.EventType
	for event, err := range apiClient.StreamEvents(t.Context(), client.EventQuery{IncludeTentative: true}) {
		require.NoError(t, err)
		if actual = append(actual, event.Event); len(actual) == 2 {
			break
		}
	}
	require.Equal(t, []client.EventType{client.EventTentative, client.EventCredit}, actual)
}

// startWithholdingNode returns a node whose event stream has only current heartbeats.
func (f *failoverFixture) startWithholdingNode() client.Endpoint {
	return startNodeWithRoutes(f.t, f.Nodes[2], map[string]http.HandlerFunc{"/v1/events": func(writer http.ResponseWriter, request *http.Request) {
		for ticks := time.Tick(100 * time.Millisecond); request.Context().Err() == nil; <-ticks {
			fmt.Fprintf(writer, ": heartbeat\nid: 0\ncheckpoint: {\"time\":%q,\"is_current\":true}\n\n", time.Now().Format(time.RFC3339Nano))
			writer.(http.Flusher).Flush()
		}
	}})
}

func TestStreamLeavesAFailoverNodeThatSendsOnlyHeartbeats(t *testing.T) {
	testtier.RequireFull(t)
	f := newFailoverFixture(t)
	withholding := f.startWithholdingNode()
	own := f.startMock(abortRequest)
	require.Equal(t, f.paid.ID, readFirstEvent(f.ctx, f.newClient(own, withholding, f.Nodes[0].Endpoint), client.EventQuery{Member: "member-001"}).ID)
}

func TestStreamLeavesAFailoverNodeOnlyForOneThatResponds(t *testing.T) {
	testtier.RequireFull(t)
	f := newFailoverFixture(t)
	paths, withholding := make(chan string, 1000), f.startWithholdingNode()
	unavailable := f.startMock(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" || request.URL.Path == "/v1/events" {
			paths <- request.URL.Path
		}
		abortRequest(writer, request)
	})
	ctx, cancel := context.WithCancel(f.ctx)
	var stream sync.WaitGroup
	stream.Go(func() {
		for _, err := range f.newClient(f.startMock(abortRequest), withholding, unavailable).StreamEvents(ctx, client.EventQuery{Member: "member-001"}) {
			paths <- fmt.Sprint("the stream yielded the error ", err)
		}
	})
	defer stream.Wait()
	defer cancel()
	for range 3 {
		require.Equal(t, "/readyz", <-paths)
	}
}
