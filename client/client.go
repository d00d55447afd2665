package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
)

const (
	defaultMaxAttemptCount = 8
	defaultRequestTimeout  = 30 * time.Second
	initialRetryDelay      = 100 * time.Millisecond
	maxRetryDelay          = 5 * time.Second
	maxProblemSizeBytes    = 64 << 10
	// maxResponseSizeBytes holds the largest bulk response with every memo byte escaped.
	maxResponseSizeBytes = 256 << 20
	// maxPreallocatedSizeBytes bounds the memory that a Content-Length reserves before its bytes arrive.
	maxPreallocatedSizeBytes = 8 << 20
	// An HTTP/2 connection that is silent for pingInterval gets a ping, and is replaced unless that is
	// acknowledged within pingTimeout. Otherwise every retry would reuse a dead connection.
	pingInterval = 5 * time.Second
	pingTimeout  = 10 * time.Second
)

// Endpoint is one node's API.
type Endpoint struct {
	URL   string // For example http://127.0.0.1:8480. A host other than loopback needs https.
	Token string
}

func (e Endpoint) validateURL() error {
	parsed, err := url.Parse(e.URL)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return fmt.Errorf("API URL %q is not of the form http://HOST:PORT or https://HOST:PORT", e.URL)
	}
	if host := parsed.Hostname(); parsed.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return fmt.Errorf("API URL %q would send the token and memos in cleartext; a host other than loopback needs https", e.URL)
	}
	return nil
}

// Config configures a Client. Only Node is required.
type Config struct {
	// Node is the member's own node. Only own nodes receive the requests that a node signs, and only they
	// are asked for the member directory, since a false one would misdirect payments and memos.
	Node Endpoint
	// SecondaryNodes are further nodes of the same member, trusted like Node. Every request and stream moves to
	// another of them, with its memos, when the one in use fails or falls behind.
	SecondaryNodes []Endpoint
	// FailoverNodes receive signed batches, look-ups and event streams from when Node fails until it is
	// ready again. The client returns only what they prove: see ErrUnverified and docs/payments.md.
	FailoverNodes []Endpoint
	// Genesis is the genesis file, against which those proofs are verified. By default it comes from
	// Node, so set it if the client must be able to start reading while Node is down.
	Genesis []byte
	// Epochs is an earlier result of GetEpochs, and needs Genesis. Until Node has responded, it tells the client
	// which keys are retired. Without it, the client relies on one of FailoverNodes to tell.
	Epochs []byte
	// TrustsFailoverNodes skips that verification, which saves a receipt per operation and lets balances
	// and ledger pages fail over too. It is off because another member could then invent payments. Turn
	// it on only for nodes of the same operator. See journal/decisions/api/failover-verification.md.
	TrustsFailoverNodes bool
	// HTTPClient defaults to NewHTTPClient(nil). Probes, and with SecondaryNodes all requests, use copies of its *http.Transport.
	HTTPClient *http.Client
	// MaxAttemptCount limits consecutive failed attempts at one request. The default is 8, and 1
	// disables retries.
	MaxAttemptCount int
	// RequestTimeout limits one attempt, not counting the time for which the node is asked to wait
	// for finality. The default is 30 s.
	RequestTimeout time.Duration
	// DisablesCoalescing gives every SubmitTransfer call its own HTTP request, which carries the values of the call's
	// context and is never delayed. It is off because that costs the node several times the CPU; turn it on if
	// HTTPClient needs those values. See journal/decisions/api/request-coalescing.md.
	DisablesCoalescing bool
}

// Client calls a node's API. It is safe for concurrent use.
type Client struct {
	endpoints       []Endpoint // The member's own node is first.
	ownNodes        *ownNodes  // Replaces the first endpoint, unless nil.
	httpClient      *http.Client
	probeClient     *http.Client // Has its own connections, since over HTTP/2 a probe would wait behind a large body on a slow link.
	maxAttemptCount int
	requestTimeout  time.Duration
	coalescers      map[coalescerKey]*coalescer
	// While the own node is down, calls that allow failover start at the element failoverOffset of Config.FailoverNodes.
	failoverOffset   atomic.Int64
	isProbing        atomic.Bool
	ownNodeFailedAt  atomic.Pointer[time.Time] // Nil after a successful probe.
	ownNodeCurrentAt atomic.Pointer[time.Time] // The time of the latest successful probe.

	configuredClient  *http.Client              // httpClient without withFrequentPings.
	largeBodyFailedAt atomic.Pointer[time.Time] // Nil until a large body has lost its connection.

	trustsFailoverNodes bool
	root                trustRoot
	ledgerSize          ledgerSizeTracker
	protobufURLs        sync.Map // The set of Endpoint.URL values that get protobuf bodies.
}

// New returns a client. It does not connect.
func New(config Config) (*Client, error) {
	client := &Client{
		endpoints:           append([]Endpoint{config.Node}, config.FailoverNodes...),
		httpClient:          config.HTTPClient,
		trustsFailoverNodes: config.TrustsFailoverNodes,
		maxAttemptCount:     cmp.Or(config.MaxAttemptCount, defaultMaxAttemptCount),
		requestTimeout:      cmp.Or(config.RequestTimeout, defaultRequestTimeout),
	}
	for _, endpoint := range slices.Concat(client.endpoints, config.SecondaryNodes) {
		if err := endpoint.validateURL(); err != nil {
			return nil, err
		}
	}
	if len(config.SecondaryNodes) > 0 {
		client.ownNodes = &ownNodes{sendRequest: client.sendRequest}
		for _, endpoint := range append([]Endpoint{config.Node}, config.SecondaryNodes...) {
			client.ownNodes.addNode(endpoint)
		}
	}
	if err := client.root.loadFiles(config.Genesis, config.Epochs); err != nil {
		return nil, err
	}
	if client.httpClient == nil {
		client.httpClient = NewHTTPClient(nil)
	}
	client.configuredClient = client.httpClient
	client.probeClient, _ = cloneHTTPClient(client.httpClient)
	if client.ownNodes != nil {
		client.httpClient = withFrequentPings(client.httpClient)
	}
	if !config.DisablesCoalescing {
		client.coalescers = newCoalescers(client)
	}
	return client, nil
}

// NewHTTPClient returns an HTTP client that keeps enough connections for thousands of concurrent
// waiting requests. It uses neither proxies nor redirects. tlsConfig may be nil.
func NewHTTPClient(tlsConfig *tls.Config) *http.Client {
	return &http.Client{
		Transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
			TLSClientConfig:     tlsConfig,
			TLSHandshakeTimeout: 10 * time.Second,
			ForceAttemptHTTP2:   true,
			HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
			DisableCompression:  true,
			MaxIdleConnsPerHost: 16_384,
			IdleConnTimeout:     time.Minute,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// request is one API call. Every call is idempotent.
type request struct {
	method        string // By default GET, or POST with a body.
	path          string
	query         url.Values
	body          []byte
	contentType   string            // Of body; JSON by default.
	protobuf      *protobufExchange // Nil unless the route has protobuf as a second media type.
	allowFailover bool
	coalescer     *coalescer    // Nil unless the request may be merged with others.
	waitTimeout   time.Duration // How long the node may hold the response.
	isInDoubt     *bool         // Nil unless the request is a submission. See Problem.IsInDoubt.
	isSearch      bool          // The request has a body, but only reads the ledger.
	// maxPrefixBytes, unless 0, is the size after which the rest of the response is not read.
	maxPrefixBytes int64

	// endpoints, unless nil, continues the iteration of the call's earlier requests.
	endpoints *endpointSelector
	// checkUntrusted, unless nil, returns the reason not to send the request to a node that the client does not trust.
	checkUntrusted func(Endpoint) error
}

// verifier reduces the response of an untrusted node to what that node proves, or fails.
type verifier[T any] func(ctx context.Context, endpoint Endpoint, response *T) error

// fetchResponse sends a request with retries. Without verify, it fails over only to trusted nodes.
func fetchResponse[T any](ctx context.Context, c *Client, request request, decode func([]byte) (T, error), verify verifier[T]) (_ T, callErr error) {
	var none T
	var undatedErr error
	defer func() {
		if callErr != nil && undatedErr != nil {
			callErr = fmt.Errorf("%w; %w", callErr, undatedErr)
		}
	}()
	selector := request.endpoints
	if selector == nil {
		selector = c.newEndpointSelector(request.allowFailover && (verify != nil || c.trustsFailoverNodes))
	}
	// failoverResult is a failover node's permanent problem. It is the result once no other failover node does better.
	var failoverResult error
	failoverAttemptCount := 0
	for failureCount := 1; ; failureCount++ {
		index, responseTimeout := selector.index, selector.getResponseTimeout(c.maxAttemptCount-failureCount)
		endpoint := c.endpoints[index]
		body, err := request.coalescer.fetchOnce(ctx, request, func() ([]byte, error) {
			if request.checkUntrusted != nil && !c.isTrusted(index) {
				if err := request.checkUntrusted(endpoint); err != nil {
					return nil, err
				}
			}
			if c.isTrusted(index) {
				return c.fetchOnce(ctx, endpoint, request, responseTimeout)
			}
			// Another member's node gains no time by sending its response slowly.
			ctx, cancel := context.WithTimeoutCause(ctx, responseTimeout+request.waitTimeout, newResponseTimeoutError(endpoint, responseTimeout+request.waitTimeout))
			defer cancel()
			return c.fetchOnce(ctx, endpoint, request, responseTimeout)
		})
		switch {
		case errors.Is(err, ErrUndatedID): // Nothing was sent, and no other failover node may take the request either.
			undatedErr, selector.index, selector.canFailOver = err, 0, false
			failureCount--
			continue
		case err == nil && c.isTrusted(index):
			c.refreshTrustRoot(ctx)
			var response T
			if response, err = decode(body); !isTruncated(err) {
				c.ledgerSize.recordResponse(&response)
				return response, err
			}
		case err == nil:
			response, cause := decode(body)
			if cause == nil {
				cause = c.verifyWithin(ctx, endpoint, responseTimeout, func(ctx context.Context) error { return verify(ctx, endpoint, &response) })
			}
			if cause == nil {
				c.ledgerSize.recordResponse(&response)
				return response, nil
			}
			if errors.Is(cause, errPartlyVerified) && ctx.Err() == nil {
				failureCount = 0
				request.recordFailure(cause)
				selector.advanceIndex(func(index int) bool { return index == 0 })
				continue
			}
			if err = newUnverifiedError(endpoint, cause); errors.Is(cause, errResponseTimeout) {
				selector.timeoutCounts[index]++
			}
		case !c.isTrusted(index):
			err = filterFailoverError(endpoint, err, request.body != nil)
		}
		request.recordFailure(err)
		err = request.qualifyRefusal(err)
		isPermanent := !isRetryable(err) && (!selector.canFailOver || !isCertificateError(err))
		if isPermanent && index == 0 {
			return none, err
		}
		if ctx.Err() != nil {
			if selector.canFailOver && errors.Is(ctx.Err(), context.DeadlineExceeded) {
				selector.recordDeadline()
			}
			return none, err
		}
		if index != 0 {
			failoverAttemptCount++
		}
		if isPermanent {
			failoverResult = err
		}
		if failoverResult != nil && (failoverAttemptCount >= len(c.endpoints)-1 || failureCount >= c.maxAttemptCount) {
			return none, request.qualifyRefusal(failoverResult)
		}
		if failoverResult != nil {
			selector.advanceIndex(func(index int) bool { return index == 0 })
			continue
		}
		if selector.recordFailure(err); failureCount >= c.maxAttemptCount {
			return none, err
		}
		if hasUntriedNode := selector.canFailOver && failureCount < len(c.endpoints); !hasUntriedNode {
			if sleepErr := sleepBeforeRetry(ctx, failureCount, err); sleepErr != nil {
				return none, sleepErr
			}
		}
	}
}

// fetchOnce makes one attempt. responseTimeout limits each silence of the node, before and within its response.
func (c *Client) fetchOnce(ctx context.Context, endpoint Endpoint, request request, responseTimeout time.Duration) (_ []byte, err error) {
	ctx, cancelAttempt := context.WithTimeout(ctx, c.requestTimeout+request.waitTimeout)
	defer cancelAttempt()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer func() {
		if cause := context.Cause(ctx); err != nil && errors.Is(cause, errResponseTimeout) {
			err = cause
		}
	}()
	restartTimer := func() {}
	if silenceTimeout := responseTimeout + request.waitTimeout; responseTimeout < c.requestTimeout {
		timer := time.AfterFunc(silenceTimeout, func() { cancel(newResponseTimeoutError(endpoint, silenceTimeout)) })
		defer timer.Stop()
		restartTimer = func() { timer.Reset(silenceTimeout) }
	}
	response, err := c.openResponse(ctx, endpoint, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxPreallocatedSizeBytes)+bytes.MinRead))
	source := io.LimitReader(http.MaxBytesReader(nil, response.Body, maxResponseSizeBytes), cmp.Or(request.maxPrefixBytes, math.MaxInt64))
	if _, err := body.ReadFrom(notifyingReader{source, restartTimer}); err != nil {
		return nil, fmt.Errorf("read the response of %s%s: %w", endpoint.URL, request.path, err)
	}
	return body.Bytes(), nil
}

// notifyingReader calls beforeRead at the start of each read.
type notifyingReader struct {
	io.Reader
	beforeRead func()
}

func (r notifyingReader) Read(buffer []byte) (int, error) {
	r.beforeRead()
	return r.Reader.Read(buffer)
}

// openResponse sends one request. A response other than 2xx becomes a *Problem.
func (c *Client) openResponse(ctx context.Context, endpoint Endpoint, request request) (*http.Response, error) {
	if c.ownNodes != nil && endpoint == c.endpoints[0] {
		return c.ownNodes.openResponse(ctx, request)
	}
	return c.sendRequest(ctx, endpoint, request)
}

// ExplicitChecksHeader with the value true states that a client sets TransferRequest.DuplicateCheck wherever it needs one. Without it, a node
// checks each bulk request that can be from a file command of release 0.3.0 or earlier.
const ExplicitChecksHeader = "Lindqvist-Explicit-Checks"

func (c *Client) sendHTTPRequest(ctx context.Context, endpoint Endpoint, request request) (*http.Response, error) {
	method, address := cmp.Or(request.method, http.MethodGet), strings.TrimRight(endpoint.URL, "/")+request.path
	if request.body != nil {
		method = http.MethodPost
	}
	if len(request.query) > 0 {
		address += "?" + request.query.Encode()
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(request.body))
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+endpoint.Token)
	httpRequest.Header.Set(ExplicitChecksHeader, "true")
	if request.isSearch {
		httpRequest.Header.Set(MinLedgerSizeHeader, strconv.FormatUint(c.ledgerSize.size.Load(), 10))
	}
	if request.body != nil {
		httpRequest.Header.Set("Content-Type", cmp.Or(request.contentType, "application/json"))
	}
	if request.protobuf != nil {
		httpRequest.Header.Set("Accept", protobuf.MediaType+", */*")
	}
	response, err := request.sendRecordingRepeats(c.selectHTTPClient(request), httpRequest)
	if err != nil {
		c.recordTransportError(request, err)
		if urlErr, isURLError := errors.AsType[*url.Error](err); isURLError {
			urlErr.URL, _, _ = strings.Cut(urlErr.URL, "?") // The query of a look-up has up to 6 KB of IDs.
		}
		return nil, err
	}
	if response.StatusCode/100 == 2 {
		c.recordLedgerSizeHeader(endpoint, response)
		if request.protobuf != nil {
			c.recordResponseType(endpoint, request.protobuf, response)
		}
		return response, nil
	}
	defer response.Body.Close()
	return nil, readProblem(response, request.isInDoubt != nil)
}

// readProblem also describes responses that are no problem documents of a node, such as a load balancer's. Such a
// response does not show that the node refused a submission, unless it says that the body was not read.
func readProblem(response *http.Response, isSubmission bool) error {
	body, readErr := io.ReadAll(io.LimitReader(response.Body, maxProblemSizeBytes))
	problem := &Problem{}
	decodeErr := json.Unmarshal(body, problem)
	if readErr == nil && isTruncated(decodeErr) && strings.Contains(response.Header.Get("Content-Type"), "json") {
		readErr = decodeErr
	}
	// A proxy closes the connection after a 413, which can interrupt its body.
	if readErr != nil && response.StatusCode != http.StatusRequestEntityTooLarge {
		return fmt.Errorf("read the response with HTTP status %d: %w", response.StatusCode, readErr)
	}
	if decodeErr != nil || !strings.HasPrefix(problem.Type, ProblemTypePrefix) || problem.Status != response.StatusCode {
		problem = &Problem{
			Title:       http.StatusText(response.StatusCode),
			Status:      response.StatusCode,
			Detail:      fmt.Sprintf("unexpected response %.200q", bytes.TrimSpace(body)),
			Code:        CodeUnavailable,
			IsRetryable: response.StatusCode >= 500 || response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusRequestTimeout,
		}
		if response.StatusCode == http.StatusRequestEntityTooLarge {
			problem.Code = CodeRequestTooLarge
		} else {
			problem.IsInDoubt = isSubmission
		}
	}
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		problem.RetryAfterSeconds = seconds
	}
	return problem
}

func isRetryable(err error) bool {
	if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		// Absence and pending finality are valid results, which only a waiting caller asks for again.
		return problem.IsRetryable && !IsAbsent(problem) && problem.Code != CodeNotFinal
	}
	return !isCertificateError(err) && !errors.Is(err, errEncoding)
}

// isTruncated reports whether err is that of decoding an incomplete body. Behind a proxy that uses HTTP/1.0, the
// transport takes a closed connection for the end of the body.
func isTruncated(err error) bool {
	syntaxErr, isXML := errors.AsType[*xml.SyntaxError](err)
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) || (isXML && strings.HasPrefix(syntaxErr.Msg, "unexpected EOF"))
}

// sleepBeforeRetry backs off exponentially with jitter, and for at least the Retry-After of cause.
func sleepBeforeRetry(ctx context.Context, failureCount int, cause error) error {
	delay := min(maxRetryDelay, initialRetryDelay<<min(failureCount-1, 10))
	if problem, isProblem := errors.AsType[*Problem](cause); isProblem {
		delay = max(delay, time.Duration(problem.RetryAfterSeconds)*time.Second)
	}
	select {
	case <-time.After(delay + rand.N(delay/4)):
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w; the last attempt failed: %w", ctx.Err(), cause)
	}
}

func keepBody(body []byte) ([]byte, error) { return body, nil }

// decodeJSON ignores unknown fields, which newer nodes may add.
func decodeJSON[T any](body []byte) (value T, _ error) {
	if err := json.Unmarshal(body, &value); err != nil {
		return value, fmt.Errorf("decode the response as %T: %w", value, err)
	}
	return value, nil
}

func (c *Client) fetchBody(ctx context.Context, request request) ([]byte, error) {
	return fetchResponse(ctx, c, request, keepBody, nil)
}

func fetchJSON[T any](ctx context.Context, client *Client, request request) (T, error) {
	return fetchResponse(ctx, client, request, decodeJSON[T], nil)
}
