package api

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/client"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
)

func TestSmallSubmissionsOutrankLargeOnesAndHistory(t *testing.T) {
	b := newBudget(nil, httpserver.MaxConnectionCount)
	held := memoryReservation{budget: b}
	readBody := func(sizeBytes int) error {
		body := b.meterBody(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat(" ", sizeBytes))))
		defer body.setSize(0)
		_, err := io.Copy(io.Discard, body)
		return err
	}
	for heldBytes, expected := range map[int64][3]bool{
		0: {}, historyMemoryLimitBytes: {true}, largeBodyMemoryLimitBytes: {true, true}, smallBodyMemoryLimitBytes: {true, true, true},
	} {
		held.setSize(heldBytes)
		page := memoryReservation{budget: b}
		var actual [3]bool
		for index, err := range []error{page.growToSize(1, historyMemoryLimitBytes), readBody(2 * maxItemBodyBytes), readBody(200)} {
			actual[index] = client.HasCode(err, client.CodeOverloaded)
		}
		page.setSize(0)
		if actual != expected || b.memoryBytes.Load() != heldBytes {
			t.Errorf("%d bytes held: refusals %v and %d bytes afterwards, expected %v", heldBytes, actual, b.memoryBytes.Load(), expected)
		}
	}
}

// startLimitedServer serves a path /v1/wait that sends its header and then never ends.
func startLimitedServer(t *testing.T, connectionLimit int) (address string) {
	s := newServer(Config{}, newBudget(nil, connectionLimit))
	s.problemCounter = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "problems"}, []string{"code"})
	s.Tokens = openTokenStore(t)
	s.Network = protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
	s.registerMonitoring()
	handler := s.newRouteHandler(route{handle: func(writer http.ResponseWriter, request *http.Request) error {
		if request.URL.Path == "/v1/wait" {
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}
		return nil
	}})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var group sync.WaitGroup
	group.Go(func() {
		_ = s.httpServer.Serve(t.Context(), listener, handler, nil)
	})
	t.Cleanup(group.Wait)
	return listener.Addr().String()
}

func TestConnectionLimitEvictsAnonymousConnectionsAndRefusesExcessRequests(t *testing.T) {
	const connectionLimit = 16
	address := startLimitedServer(t, connectionLimit)
	// getStatus returns 0 for a closed connection.
	getStatus := func(socket net.Conn, path string) int {
		fmt.Fprintf(socket, "GET %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer token\r\n\r\n", path)
		response, err := http.ReadResponse(bufio.NewReader(socket), nil) //nolint:bodyclose // The socket is closed instead.
		if err != nil {
			return 0
		}
		return response.StatusCode
	}
	openConnection := func(path string, expectedStatus int) net.Conn {
		t.Helper()
		socket, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(t.Context(), func() { socket.Close() })
		if actual := getStatus(socket, path); actual != expectedStatus {
			t.Fatalf("%s: status %d, expected %d", path, actual, expectedStatus)
		}
		return socket
	}
	authenticated, anonymous := openConnection("/v1/status", http.StatusOK), openConnection("/healthz", http.StatusOK)
	for range 3 * connectionLimit {
		openConnection("/healthz", http.StatusOK)
	}
	if actual := [2]int{getStatus(authenticated, "/v1/status"), getStatus(anonymous, "/healthz")}; actual != [2]int{http.StatusOK, 0} {
		t.Errorf("statuses %v, expected that only the anonymous connection was evicted", actual)
	}
	for range connectionLimit * 7 / 8 {
		openConnection("/v1/wait", http.StatusOK)
	}
	for range connectionLimit {
		openConnection("/v1/wait", http.StatusTooManyRequests)
		openConnection("/healthz", http.StatusOK)
	}
}

func TestWaitingRequestsLeaveRoomForAnother(t *testing.T) {
	for _, connectionLimit := range []int{16, httpserver.MaxConnectionCount, 100_000} {
		b := newBudget(nil, connectionLimit)
		for isWaiting := true; isWaiting; {
			isWaiting = b.canWait()
			added := new(httpserver.Connection)
			b.httpServer.AddConnection(added)
			if err := cmp.Or(added.BeginRequest(nil), b.admitRequest(classInteractive, nil)); err != nil {
				t.Fatalf("connection limit %d: %v", connectionLimit, err)
			}
		}
	}
}
