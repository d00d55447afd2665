// Package haproxy_test runs the packaged configuration in front of mock nodes on loopback.
package haproxy_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/platform/loopback"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

const testTimeout = 20 * time.Second

// mockNode responds with its name, and at /v1/events with an endless stream.
type mockNode struct {
	*httptest.Server
	// finality ends the wait of a request to /v1/waiting.
	finality                                   chan struct{}
	isReady, isLagging, isCurrent              atomic.Bool
	requestCount, streamWriteCount, checkCount atomic.Int64
}

func newMockNode(t *testing.T, name string) *mockNode {
	node := &mockNode{finality: make(chan struct{})}
	node.isReady.Store(true)
	node.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/healthz":
		case "/readyz":
			node.checkCount.Add(1)
			if node.isReady.Load() || node.isLagging.Load() {
				writer.Header().Set(client.CheckpointSlotHeader, "1")
			}
			if node.isReady.Load() {
				_, _ = io.WriteString(writer, "ready\n")
				return
			}
			writer.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprintf(writer, `{"checkpoint":{"is_current":%t}}`, node.isCurrent.Load())
		case "/v1/waiting":
			_ = http.NewResponseController(writer).Flush()
			select {
			case <-node.finality:
				_, _ = io.WriteString(writer, name)
			case <-request.Context().Done():
			}
		case "/v1/events":
			for err := error(nil); err == nil; {
				_, err = io.WriteString(writer, strings.Repeat(name, 1000))
				node.streamWriteCount.Add(1)
			}
		default:
			node.requestCount.Add(1)
			_, _ = io.WriteString(writer, name)
		}
	}))
	node.Config.ErrorLog, node.Config.Protocols, node.EnableHTTP2 = log.New(io.Discard, "", 0), &http.Protocols{}, true
	node.Config.Protocols.SetHTTP1(true)
	node.Config.Protocols.SetHTTP2(true)
	node.Config.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(node.Close)
	return node
}

// startProxy returns the URL of a HAProxy with one thread.
func startProxy(t *testing.T, configPath string, primary, secondary *mockNode, environment ...string) string {
	ports := loopback.NewPortReservations()
	t.Cleanup(ports.ReleaseAll)
	address, err := ports.ReserveFreeAddress()
	require.NoError(t, err)
	globalPath := filepath.Join(t.TempDir(), "global.cfg")
	require.NoError(t, os.WriteFile(globalPath, []byte("global\n    nbthread 1\n    maxconn 100\n"), 0o600))
	command := exec.CommandContext(t.Context(), "haproxy", "-db", "-q", "-f", globalPath, "-f", configPath)
	command.Env = append([]string{
		"LINDQVIST_LISTEN=" + address, "LINDQVIST_PRIMARY=" + primary.Listener.Addr().String(), "LINDQVIST_SECONDARY=" + secondary.Listener.Addr().String(),
	}, environment...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	return "http://" + address
}

func requireHAProxy(t *testing.T) {
	testtier.RequireFull(t)
	if _, err := exec.LookPath("haproxy"); err != nil {
		t.Skip("haproxy is not installed")
	}
	t.Parallel()
}

// fetchText sends one request on a new connection, and returns "" after a failure.
func fetchText(method, url string) string {
	request, err := http.NewRequest(method, url, nil)
	if err != nil {
		return ""
	}
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: testTimeout}).Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The caller compares the text.
	return string(body)
}

func waitForNode(t *testing.T, url, expected string) {
	t.Helper()
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		require.Eventually(t, func() bool { return strings.Contains(fetchText(method, url+"/v1/status"), expected) }, testTimeout, 20*time.Millisecond, "no response to %s has %q", method, expected)
	}
}

// waitForHealthChecks returns after 12 checks by each of the 6 servers that request /readyz of node. A server goes down if
// only its first check fails, and returns after 10 more. Both transitions close sessions.
func waitForHealthChecks(t *testing.T, node *mockNode) {
	t.Helper()
	require.Eventually(t, func() bool { return node.checkCount.Load() >= 6*12 }, 3*testTimeout, 20*time.Millisecond, "the health checks do not reach /readyz")
}

func startCleartextNodes(t *testing.T) (primary, secondary *mockNode, url string) {
	requireHAProxy(t)
	primary, secondary = newMockNode(t, "primary"), newMockNode(t, "secondary")
	primary.Start()
	secondary.Start()
	url = startProxy(t, "haproxy.cfg", primary, secondary)
	waitForNode(t, url, "primary")
	return primary, secondary, url
}

func TestUnreadStreamBlocksNoOtherClient(t *testing.T) {
	primary, _, url := startCleartextNodes(t)
	stream, err := http.Get(url + "/v1/events")
	require.NoError(t, err)
	defer stream.Body.Close()
	previous := int64(-1)
	require.Eventually(t, func() bool {
		current := primary.streamWriteCount.Load()
		defer func() { previous = current }()
		return current == previous
	}, testTimeout, 300*time.Millisecond, "the stream's buffers do not fill")
	for range 5 {
		require.NotEmpty(t, fetchText(http.MethodPost, url+"/v1/transfers"))
	}
}

func TestStreamOfAnUnreadyNodeEndsOnceAnotherIsReady(t *testing.T) {
	primary, secondary, url := startCleartextNodes(t)
	primary.isReady.Store(false)
	waitForNode(t, url, "secondary")
	secondary.isReady.Store(false)
	waitForNode(t, url, "primary")
	stream, err := (&http.Client{Timeout: testTimeout}).Get(url + "/v1/events")
	require.NoError(t, err)
	defer stream.Body.Close()
	secondary.isReady.Store(true)
	_, err = io.Copy(io.Discard, stream.Body)
	require.False(t, os.IsTimeout(err), "the stream stays at the primary")
	waitForNode(t, url, "secondary")
}

func TestLagMovesNewRequestsAndOnlyAFailureClosesWaitingOnes(t *testing.T) {
	primary, _, url := startCleartextNodes(t)
	startWaitingRequest := func() io.Reader {
		response, err := (&http.Client{Timeout: 3 * testTimeout}).Post(url+"/v1/waiting", "", nil)
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		return response.Body
	}
	waiting := startWaitingRequest()
	primary.isLagging.Store(true)
	primary.isReady.Store(false)
	waitForNode(t, url, "secondary")
	select {
	case primary.finality <- struct{}{}:
	case <-time.After(testTimeout):
	}
	body, err := io.ReadAll(waiting)
	require.NoError(t, err)
	require.Equal(t, "primary", string(body))

	primary.isReady.Store(true)
	primary.isLagging.Store(false)
	waitForNode(t, url, "primary")
	waiting = startWaitingRequest()
	primary.isReady.Store(false)
	_, err = io.ReadAll(waiting)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestRefusedConnectionIsRedispatchedToTheOtherNode(t *testing.T) {
	primary, secondary, url := startCleartextNodes(t)
	waitForHealthChecks(t, primary)
	waitForHealthChecks(t, secondary)
	primary.Close()
	for _, method := range []string{http.MethodPost, http.MethodGet} { // Both precede the second failed health check.
		require.Equal(t, "secondary", fetchText(method, url+"/v1/status"), method)
	}
}

func TestCurrentNodeThatCannotPayPrecedesOneThatOnlyRuns(t *testing.T) {
	primary, secondary, url := startCleartextNodes(t)
	secondary.isCurrent.Store(true)
	secondary.isReady.Store(false)
	primary.isReady.Store(false)
	waitForNode(t, url, "secondary")
	require.Never(t, func() bool { return fetchText(http.MethodGet, url+"/v1/status") == "primary" }, time.Second, 50*time.Millisecond)
}

// startTLSNodes starts a primary and a secondary with certificates for the two hosts, and returns the variable that names their issuers.
func startTLSNodes(t *testing.T, primaryHost, secondaryHost string, primaryHandshakeDelay time.Duration) (primary, secondary *mockNode, issuerVariable string) {
	requireHAProxy(t)
	var issuers []byte
	startNode := func(name, host string, handshakeDelay time.Duration) *mockNode {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{host}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour)}
		template.Subject.CommonName = host
		encoded, err := x509.CreateCertificate(nil, template, template, publicKey, privateKey)
		require.NoError(t, err)
		issuers = append(issuers, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
		node := newMockNode(t, name)
		node.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}, NextProtos: []string{"h2", "http/1.1"}}
		node.TLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(handshakeDelay)
			return nil, nil
		}
		node.StartTLS()
		return node
	}
	primary, secondary = startNode("primary", primaryHost, primaryHandshakeDelay), startNode("secondary", secondaryHost, 0)
	issuerPath := filepath.Join(t.TempDir(), "issuers.pem")
	require.NoError(t, os.WriteFile(issuerPath, issuers, 0o600))
	return primary, secondary, "LINDQVIST_CA_FILE=" + issuerPath
}

func TestNodeWithASlowHandshakeStaysUp(t *testing.T) {
	primary, secondary, issuerVariable := startTLSNodes(t, "127.0.0.1", "127.0.0.1", 500*time.Millisecond)
	url := startProxy(t, "haproxy.cfg", primary, secondary, issuerVariable)
	waitForHealthChecks(t, primary)
	waitForNode(t, url, "primary")
	for range 5 {
		require.Equal(t, "primary", fetchText(http.MethodPost, url+"/v1/transfers"))
	}
}

func TestOnlyANodeWithItsHostInItsCertificateGetsRequests(t *testing.T) {
	const configPath = "haproxy.cfg"
	primary, secondary, issuerVariable := startTLSNodes(t, "printer.example", "127.0.0.1", 0)
	// Each subtest ends its proxy, whose handshakes would otherwise delay the checks of the next.
	t.Run("no name", func(t *testing.T) {
		url := startProxy(t, configPath, primary, secondary, issuerVariable)
		isRefused := func() bool {
			return strings.Contains(fetchText(http.MethodPost, url+"/v1/status"), "503 Service Unavailable")
		}
		isChecked := assert.Eventually(t, func() bool { return primary.checkCount.Load() > 0 && isRefused() }, testTimeout, 20*time.Millisecond)
		testtier.RequireKnownIssue(t, "haproxy-checks-verify-no-name", isChecked)
		waitForNode(t, url, "503 Service Unavailable")
		primary.isReady.Store(false)
		waitForNode(t, url, "secondary")
	})
	primary.isReady.Store(true)
	t.Run("other name", func(t *testing.T) { // The health checks fail at a certificate without the configured name.
		waitForNode(t, startProxy(t, configPath, primary, secondary, issuerVariable, "LINDQVIST_PRIMARY_NAME=primary.example"), "secondary")
		require.Zero(t, primary.requestCount.Load())
	})
	t.Run("name of the primary", func(t *testing.T) {
		waitForNode(t, startProxy(t, configPath, primary, secondary, issuerVariable, "LINDQVIST_PRIMARY_NAME=printer.example"), "primary")
	})
	t.Run("name of the secondary", func(t *testing.T) {
		url := startProxy(t, configPath, secondary, primary, issuerVariable, "LINDQVIST_PRIMARY_NAME=primary.example", "LINDQVIST_SECONDARY_NAME=printer.example")
		waitForNode(t, url, "primary")
	})
}
