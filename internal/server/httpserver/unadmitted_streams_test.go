package httpserver

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamCountsAsUnhandledUntilItsHandlerWrites(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	httpServer := NewServer(nil, MaxConnectionCount)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		for range 2 {
			fmt.Fprint(writer, httpServer.unhandledStreamCount.Load())
		}
	})
	var server sync.WaitGroup
	server.Go(func() { _ = httpServer.Serve(t.Context(), listener, handler, nil) })
	t.Cleanup(server.Wait)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	counts, err := fetchBody(transport, "http://"+listener.Addr().String())
	require.NoError(t, err)
	require.Equal(t, "10", counts, "the counts before and after the first write")
}
