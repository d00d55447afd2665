package httpserver

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// encodeMalformedRequests returns a preface with a flow control window of 0, and requests that net/http responds to without the handler.
func encodeMalformedRequests(t *testing.T, requestCount int) []byte {
	output := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(output, nil)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for index := range requestCount {
		block.Reset()
		for _, field := range [][2]string{{":method", "GET"}, {":scheme", "http"}, {":authority", "node"}, {":path", "/"}, {"connection", "close"}} {
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*index + 1), BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
	}
	return output.Bytes()
}

func TestStreamCounterPassesItsInputAndCountsOnlyHTTP2Streams(t *testing.T) {
	for input, expectedCount := range map[string]int64{string(encodeMalformedRequests(t, 7)): 7, "POST / HTTP/1.1\r\n\r\n" + string(encodeMalformedRequests(t, 7)): 0} {
		for _, wrapReader := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.DataErrReader} {
			var totalCount atomic.Int64
			reader := &session{plaintextConnection: readerConnection{reader: wrapReader(bytes.NewBufferString(input))}, streams: newStreamCounter(&totalCount)}
			output, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.Equal(t, input, string(output))
			require.Equal(t, expectedCount, totalCount.Load())
			require.NoError(t, reader.Close())
			require.Zero(t, totalCount.Load())
		}
	}
}

type readerConnection struct {
	plaintextConnection
	reader io.Reader
}

func (c readerConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (readerConnection) Close() error { return nil }

func TestStreamAtTheLimitWaitsForAHandlerOfItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var totalCount atomic.Int64
		totalCount.Store(maxUnhandledStreamCount)
		counter, startTime := newStreamCounter(&totalCount), time.Now()
		time.AfterFunc(time.Second, func() { counter.releaseStreams(1, false) })
		for range unhandledStreamAllowance + 1 {
			require.True(t, counter.acquireStream())
		}
		require.Equal(t, time.Second, time.Since(startTime))
		require.False(t, counter.acquireStream())
	})
}

// startServer returns the address of a server that responds with the protocol of the request, and a client's TLS configuration or nil.
func startServer(t *testing.T, usesTLS bool) (address string, clientConfig *tls.Config, _ *ConnectionTable) {
	var serverConfig *tls.Config
	if usesTLS {
		source := httptest.NewTLSServer(nil)
		source.Close()
		serverConfig, clientConfig = &tls.Config{Certificates: source.TLS.Certificates}, &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "example.com"}
		clientConfig.RootCAs.AddCert(source.Certificate())
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	httpServer := NewServer(nil, MaxConnectionCount)
	echoProtocol := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { fmt.Fprint(writer, request.Proto) })
	handler := echoProtocol
	var server sync.WaitGroup
	server.Go(func() { _ = httpServer.Serve(t.Context(), listener, handler, serverConfig) })
	t.Cleanup(server.Wait)
	return listener.Addr().String(), clientConfig, httpServer.ConnectionTable
}

func fetchBody(transport *http.Transport, url string) (string, error) {
	response, err := (&http.Client{Transport: transport}).Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func TestTLSServerNegotiatesBothProtocolsAndExplainsARequestWithoutTLS(t *testing.T) {
	address, config, _ := startServer(t, true)
	for expected, usesHTTP2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2.0": true} {
		transport := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: usesHTTP2}
		body, err := fetchBody(transport, "https://"+address)
		transport.CloseIdleConnections()
		require.NoError(t, err)
		require.Equal(t, expected, body)
	}
	body, err := fetchBody(&http.Transport{}, "http://"+address)
	require.NoError(t, err)
	require.Contains(t, body, "HTTP request to an HTTPS server")
}

func TestStreamsThatReachNoHandlerAreBoundedAndBlockNoOtherClient(t *testing.T) {
	testtier.RequireFull(t)
	for scheme, usesTLS := range map[string]bool{"http": false, "https": true} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			const connectionCount = 20
			address, config, table := startServer(t, usesTLS)
			requests := encodeMalformedRequests(t, maxHTTP2StreamCount)
			var responseCount atomic.Int64
			var readers sync.WaitGroup
			for range connectionCount {
				socket, err := net.Dial("tcp", address)
				require.NoError(t, err)
				defer socket.Close()
				if usesTLS {
					withHTTP2 := config.Clone()
					withHTTP2.NextProtos = []string{"h2"}
					socket = tls.Client(socket, withHTTP2)
				}
				_, err = socket.Write(requests)
				require.NoError(t, err)
				readers.Go(func() {
					for framer, count := http2.NewFramer(nil, socket), 0; count < maxHTTP2StreamCount; {
						frame, err := framer.ReadFrame()
						if err != nil {
							return
						}
						if frame.Header().Type == http2.FrameHeaders {
							count++
							responseCount.Add(1)
						}
					}
				})
			}
			require.Eventually(t, func() bool { return table.unhandledStreamCount.Load() >= maxUnhandledStreamCount }, time.Minute, time.Millisecond)
			transport := &http.Transport{TLSClientConfig: config, Protocols: new(http.Protocols), MaxConnsPerHost: 1}
			transport.Protocols.SetHTTP2(usesTLS)
			transport.Protocols.SetUnencryptedHTTP2(!usesTLS)
			defer transport.CloseIdleConnections()
			var clients sync.WaitGroup
			for range 100 {
				clients.Go(func() {
					if body, err := fetchBody(transport, scheme+"://"+address); err != nil || body != "HTTP/2.0" {
						t.Errorf("body %q, error %v", body, err)
					}
				})
			}
			clients.Wait()
			require.LessOrEqual(t, table.unhandledStreamCount.Load(), int64(maxUnhandledStreamCount+(unhandledStreamAllowance+1)*connectionCount))
			readers.Wait()
			require.Less(t, responseCount.Load(), int64(connectionCount*maxHTTP2StreamCount))
		})
	}
}
