package client

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbeSucceedsWithATransportThatUsesHTTP2ByDefault(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	trustedRoots := server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	for name, transport := range map[string]*http.Transport{"zero": {}, "HTTP/1.1": {TLSClientConfig: &tls.Config{}}} {
		transport.CloseIdleConnections() // It makes a zero transport enable HTTP/2 and create its TLSClientConfig.
		transport.TLSClientConfig.RootCAs = trustedRoots
		node, err := New(Config{Node: Endpoint{URL: server.URL}, HTTPClient: &http.Client{Transport: transport}})
		require.NoError(t, err)
		require.True(t, node.probeOwnNode(t.Context()), name)
	}
}
