package client

import (
	"cmp"
	"net/http"
	"strings"
	"time"
)

// These replace pingInterval and pingTimeout for a client with secondary nodes, so that a call leaves a dead connection
// within 6 s. Its node passes the probes. A large transfer causes no ping, since the node sends frames throughout.
const (
	ownNodesPingInterval = 2 * time.Second
	ownNodesPingTimeout  = 4 * time.Second
)

// Behind a proxy that buffers a body and sends no frame, a ping waits for that body on a slow link. So after a body of
// minLargeBodyBytes has lost its connection, such bodies use the configured transport for largeBodyFallbackDuration.
const (
	minLargeBodyBytes         = 64 << 10
	largeBodyFallbackDuration = 10 * time.Minute
)

// selectHTTPClient returns the HTTP client for request.
func (c *Client) selectHTTPClient(request request) *http.Client {
	if request.path == "/readyz" {
		return c.probeClient
	}
	if failedAt := c.largeBodyFailedAt.Load(); len(request.body) >= minLargeBodyBytes && failedAt != nil && time.Since(*failedAt) < largeBodyFallbackDuration {
		return c.configuredClient
	}
	return c.httpClient
}

// recordTransportError takes the error with which the HTTP client of request has returned no response.
func (c *Client) recordTransportError(request request, err error) {
	// net/http does not export the error of a ping without an acknowledgment.
	if len(request.body) >= minLargeBodyBytes && strings.Contains(err.Error(), "client connection lost") {
		c.largeBodyFailedAt.Store(new(time.Now()))
	}
}

// cloneHTTPClient returns a copy of httpClient that shares no connection with it, and the copy's transport.
// It returns httpClient and nil if that has another RoundTripper than an *http.Transport.
func cloneHTTPClient(httpClient *http.Client) (*http.Client, *http.Transport) {
	original, isStandard := cmp.Or(httpClient.Transport, http.DefaultTransport).(*http.Transport)
	if !isStandard {
		return httpClient, nil
	}
	clone, transport := *httpClient, original.Clone()
	// The clone of a transport that uses HTTP/2 by default would negotiate it, and then send HTTP/1.1.
	transport.ForceAttemptHTTP2 = transport.ForceAttemptHTTP2 || original.TLSNextProto["h2"] != nil
	clone.Transport = transport
	return &clone, transport
}

// withFrequentPings returns a copy of httpClient that uses ownNodesPingInterval and ownNodesPingTimeout.
func withFrequentPings(httpClient *http.Client) *http.Client {
	clone, transport := cloneHTTPClient(httpClient)
	if transport != nil {
		transport.HTTP2 = cmp.Or(transport.HTTP2, &http.HTTP2Config{})
		transport.HTTP2.SendPingTimeout, transport.HTTP2.PingTimeout = ownNodesPingInterval, ownNodesPingTimeout
	}
	return clone
}
