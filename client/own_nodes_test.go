package client_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// failoverTestTimeout is below the client's timeouts for a request and for a silent stream.
const failoverTestTimeout = 15 * time.Second

func holdRequest(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body) // Only then does the server notice a closed connection.
	<-request.Context().Done()
}

func readFirstEvent(ctx context.Context, node *client.Client, query client.EventQuery) client.Event {
	for event, err := range node.StreamEvents(ctx, query) {
		return must(event, err)
	}
	return client.Event{}
}

func TestPaymentsAndEventsMoveToASecondaryNode(t *testing.T) {
	t.Parallel()
	for name, failedHandler := range map[string]http.HandlerFunc{
		"killed":   func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"frozen":   holdRequest,
		"refusing": func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) },
		"cut off": func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set(client.CheckpointSlotHeader, "0")
			if request.URL.Path != "/readyz" {
				holdRequest(writer, request)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger := apitest.NewLedger(t, 1)
			ledger.StartFinalizing()
			ctx, cancel := context.WithTimeout(t.Context(), failoverTestTimeout)
			defer cancel()
			own := ledger.Nodes[0]
			must(own.Client.SubmitTransfer(ctx, newTransfer("memo"), wait)) // An idle test ledger has no checkpoints.
			config := client.Config{Node: startServer(t, own, failedHandler), SecondaryNodes: []client.Endpoint{startServer(t, own, own.Handler.ServeHTTP)}, MaxAttemptCount: 1}
			assertEqual(t, "status", client.StatusFinal, must(must(client.New(config)).SubmitTransfer(ctx, newTransfer("memo"), wait)).Status)
			assertEqual(t, "memo", "memo", readFirstEvent(ctx, must(client.New(config)), client.EventQuery{}).Memo)
		})
	}
}

func TestStallOfEveryOwnNodeInterruptsNoRequest(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	stalled := func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(client.CheckpointSlotHeader, "7")
		if request.URL.Path != "/readyz" {
			requestCount.Add(1)
			time.Sleep(2 * time.Second)
			fmt.Fprint(writer, `{"status":"final"}`)
		}
	}
	own := &apitest.Node{}
	node := must(client.New(client.Config{Node: startServer(t, own, stalled), SecondaryNodes: []client.Endpoint{startServer(t, own, stalled)}}))
	must(node.SubmitTransfer(t.Context(), newTransfer(""), wait))
	assertEqual(t, "request count", 1, requestCount.Load())
}

func TestStaleHeartbeatsFailOverAndMissingMemosAreMarked(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 3)
	ledger.StartFinalizing()
	ctx, cancel := context.WithTimeout(t.Context(), failoverTestTimeout)
	defer cancel()
	must(ledger.Nodes[0].Client.SubmitTransfer(ctx, newTransfer("memo"), wait))
	cutOff := http.NewServeMux()
	cutOff.Handle("/", ledger.Nodes[1].Handler)
	cutOff.HandleFunc("/v1/events", func(writer http.ResponseWriter, request *http.Request) {
		for range 2 {
			fmt.Fprint(writer, ": heartbeat\nid: 0\ncheckpoint: {\"time\":\"2020-01-01T00:00:00Z\",\"is_current\":false}\n\n")
		}
		writer.(http.Flusher).Flush()
		holdRequest(writer, request)
	})
	config := client.Config{Node: startServer(t, ledger.Nodes[1], cutOff.ServeHTTP), FailoverNodes: []client.Endpoint{startServer(t, ledger.Nodes[2], ledger.Nodes[2].Handler.ServeHTTP)}}
	for _, config.TrustsFailoverNodes = range []bool{false, true} {
		event := readFirstEvent(ctx, must(client.New(config)), client.EventQuery{Member: "member-001"})
		assertEqual(t, "event and is_memo_unreadable", fmt.Sprint(client.EventCredit, true), fmt.Sprint(event.Event, event.IsMemoUnreadable))
	}
	assertEqual(t, "is_memo_unreadable at the own node", false, readFirstEvent(ctx, ledger.Nodes[1].Client, client.EventQuery{}).IsMemoUnreadable)
}

func TestProbeDoesNotWaitBehindARequestOnOneHTTP2Connection(t *testing.T) {
	t.Parallel()
	probeAddresses := make(chan string, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(client.CheckpointSlotHeader, "7")
		if request.URL.Path == "/readyz" {
			select {
			case probeAddresses <- request.RemoteAddr:
			default:
			}
			return
		}
		assertEqual(t, "the probe shares the request's connection", false, <-probeAddresses == request.RemoteAddr)
		fmt.Fprint(writer, `{"status":"final"}`)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	endpoint := client.Endpoint{URL: server.URL}
	node := must(client.New(client.Config{Node: endpoint, SecondaryNodes: []client.Endpoint{endpoint}, HTTPClient: server.Client()}))
	must(node.SubmitTransfer(t.Context(), newTransfer(""), wait))
}

func TestCallLeavesASilentConnectionWhoseNodePassesItsProbes(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(client.CheckpointSlotHeader, "7")
		fmt.Fprint(writer, "{}")
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	transport := server.Client().Transport.(*http.Transport) // It sends no pings.
	var first atomic.Pointer[silentConnection]
	transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		socket, err := net.Dial(network, address)
		connection := &silentConnection{Conn: socket}
		first.CompareAndSwap(nil, connection)
		return connection, err
	}
	endpoint := client.Endpoint{URL: server.URL}
	node := must(client.New(client.Config{Node: endpoint, SecondaryNodes: []client.Endpoint{endpoint}, HTTPClient: server.Client()}))
	must(node.GetStatus(t.Context()))
	first.Load().isSilent.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	must(node.GetStatus(ctx))
}
