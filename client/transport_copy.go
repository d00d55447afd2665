package client

import (
	"cmp"
	"net/http"
	"time"
)

// These replace pingInterval and pingTimeout for a client with secondary nodes, so that a call leaves a dead connection
// within 6 s. Its node passes the probes. A large transfer causes no ping, since the node sends frames throughout.
const (
	ownNodesPingInterval = 2 * time.Second
	ownNodesPingTimeout  = 4 * time.Second
)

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
