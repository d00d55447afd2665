package bench

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	fastjson "github.com/goccy/go-json/v2"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
)

const (
	dialTimeout = 3 * time.Second
	// pingTimeout, twice over, detects a host that lost power without closing its connections.
	pingTimeout  = 5 * time.Second
	queryTimeout = 10 * time.Second
	// maxConnectionCount bounds the dials that a burst of requests starts to one node.
	maxConnectionCount = 256
)

// node is the benchmark's client of one member's node, with what it has observed there.
type node struct {
	*client.Client
	index      int
	endpoint   client.Endpoint
	httpClient *http.Client
	// failoverClient, unless nil, carries the transfers and events of a member that has a secondary node.
	failoverClient *client.Client

	// These describe the latest status request.
	isReachable, isReady atomic.Bool
	ledgerSize           atomic.Uint64
	// acceptsProtobuf is set while the node responds to bulk requests in protobuf, which release 0.3.0 lacks.
	acceptsProtobuf atomic.Bool
	// prunedRanges belongs to the reader of the node's events until it stops.
	prunedRanges []prunedRange
	// The node's sampler owns the other fields until it stops.
	statuses []statusSample
	usage    usage
	// consensusCounts is from the latest status.
	consensusCounts ConsensusCounts
}

func newHTTPClient(tlsConfig *tls.Config) *http.Client {
	protocols := &http.Protocols{}
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     tlsConfig.Clone(),
		TLSHandshakeTimeout: queryTimeout,
		Protocols:           protocols,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
		DisableCompression:  true,
		MaxConnsPerHost:     maxConnectionCount,
		MaxIdleConnsPerHost: maxConnectionCount,
	}}
}

func newNode(index int, endpoint client.Endpoint, tlsConfig *tls.Config) (*node, error) {
	httpClient := newHTTPClient(tlsConfig)
	// The benchmark decides about every repetition itself, since each one is part of the history.
	apiClient, err := client.New(client.Config{Node: endpoint, HTTPClient: httpClient, MaxAttemptCount: 1, RequestTimeout: queryTimeout})
	return &node{Client: apiClient, index: index, endpoint: endpoint, httpClient: httpClient}, err
}

func (n *node) openResponse(ctx context.Context, method, path string, header http.Header, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, n.endpoint.URL+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+n.endpoint.Token)
	request.Header.Set(client.ExplicitChecksHeader, "true")
	maps.Copy(request.Header, header)
	return n.httpClient.Do(request)
}

var responseBuffers = sync.Pool{New: func() any { return &bytes.Buffer{} }}

// postJSON makes one attempt and decodes a successful response into result. A response with an error
// status is a *client.Problem. If isSent is false, the node cannot have received the request.
func (n *node) postJSON(ctx context.Context, path string, body, result any) (isSent bool, _ error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return false, err
	}
	return n.postBody(ctx, path, http.Header{"Content-Type": {"application/json"}}, encoded, result)
}

// postBulk is postJSON with the media types that the Go client selects.
func (n *node) postBulk(ctx context.Context, path string, bulk *client.BulkRequest, result *client.Results) (isSent bool, err error) {
	var encoded []byte
	header := http.Header{"Content-Type": {protobuf.MediaType}, "Accept": {protobuf.MediaType + ", */*"}}
	if n.acceptsProtobuf.Load() {
		encoded, err = protobuf.AppendMessage(nil, bulk)
	} else {
		header.Set("Content-Type", "application/json")
		encoded, err = json.Marshal(bulk)
	}
	if err != nil {
		return false, err
	}
	return n.postBody(ctx, path, header, encoded, result)
}

func (n *node) postBody(ctx context.Context, path string, header http.Header, encoded []byte, result any) (isSent bool, _ error) {
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	response, err := n.openResponse(ctx, http.MethodPost, path, header, bytes.NewReader(encoded))
	if err != nil {
		n.acceptsProtobuf.Store(false)
		return isConnected.Load(), err
	}
	defer response.Body.Close()
	buffer := responseBuffers.Get().(*bytes.Buffer)
	defer responseBuffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(response.Body); err != nil {
		return true, err
	}
	if response.Header.Get("Content-Type") == protobuf.MediaType {
		n.acceptsProtobuf.Store(true)
		return true, protobuf.DecodeResponse(buffer.Bytes(), result)
	}
	if response.StatusCode/100 == 2 {
		return true, fastjson.Unmarshal(buffer.Bytes(), result)
	}
	problem := &client.Problem{}
	if json.Unmarshal(buffer.Bytes(), problem) != nil || problem.Code == "" {
		return true, fmt.Errorf("HTTP status %d without a problem document", response.StatusCode)
	}
	return true, problem
}

// sleepFor reports whether the duration passed before ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
