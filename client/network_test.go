package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestBulkRequestIsSplitForAProxy(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewLedger(t, 1)
	ledger.StartFinalizing()
	proxy := must(client.New(client.Config{Node: startServer(t, ledger.Nodes[0], func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength > 2000 {
			http.Error(writer, "<html>413 Request Entity Too Large</html>", http.StatusRequestEntityTooLarge)
			return
		}
		ledger.Nodes[0].Handler.ServeHTTP(writer, request)
	})}))
	var transfers []client.TransferRequest
	for range 51 {
		transfers = append(transfers, newTransfer(""))
	}
	for index, result := range must(proxy.SubmitTransfers(t.Context(), transfers, wait)) {
		assertEqual(t, "result", transfers[index].ID+" final", result.ID+" "+string(result.Status))
	}
	_, err := proxy.SubmitTransfers(t.Context(), []client.TransferRequest{newTransfer(string(make([]byte, 2000)))}, wait)
	assertEqual(t, "one oversized transfer is refused", true, client.HasCode(err, client.CodeRequestTooLarge))
}

// silentConnection discards its writes once isSilent is set, as a firewall that lost its state does.
type silentConnection struct {
	net.Conn
	isSilent atomic.Bool
}

func (c *silentConnection) Write(data []byte) (int, error) {
	if c.isSilent.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSilentHTTP2ConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(respondWithText("{}"))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	httpClient := client.NewHTTPClient(server.Client().Transport.(*http.Transport).TLSClientConfig)
	transport := httpClient.Transport.(*http.Transport)
	transport.HTTP2.SendPingTimeout /= 10
	transport.HTTP2.PingTimeout /= 10
	var latest atomic.Pointer[silentConnection]
	transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		socket, err := net.Dial(network, address)
		latest.Store(&silentConnection{Conn: socket})
		return latest.Load(), err
	}
	node := must(client.New(client.Config{Node: client.Endpoint{URL: server.URL}, HTTPClient: httpClient, MaxAttemptCount: 2}))
	must(node.GetStatus(t.Context()))
	first := latest.Load()
	first.isSilent.Store(true)
	must(node.GetStatus(t.Context()))
	assertEqual(t, "the connection was replaced", true, latest.Load() != first)
}
