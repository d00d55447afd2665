package client_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/lindqvist-cooperative/ledger/client"
)

// newResettingClient returns a client of an HTTP/2 server that reads each request to its end, resets the first
// resetCount streams with code, and responds to the others with handler.
func newResettingClient(t *testing.T, resetCount int64, code http2.ErrCode, handler http.HandlerFunc) *client.Client {
	var requestCount atomic.Int64
	endStream := func(framer *http2.Framer, streamID uint32) error {
		if requestCount.Add(1) <= resetCount {
			return framer.WriteRSTStream(streamID, code)
		}
		response, header := httptest.NewRecorder(), &bytes.Buffer{}
		handler(response, nil)
		_ = hpack.NewEncoder(header).WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(response.Code), Sensitive: true})
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: header.Bytes(), EndHeaders: true})
		return framer.WriteData(streamID, true, response.Body.Bytes())
	}
	server := httptest.NewUnstartedServer(nil)
	server.EnableHTTP2 = true
	server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
		_, _ = io.ReadFull(conn, make([]byte, len(http2.ClientPreface)))
		framer := http2.NewFramer(conn, conn)
		for err := framer.WriteSettings(); err == nil; {
			var frame http2.Frame
			frame, err = framer.ReadFrame()
			if data, isData := frame.(*http2.DataFrame); err == nil && isData && data.StreamEnded() {
				err = endStream(framer, data.StreamID)
			}
		}
	}}
	server.StartTLS()
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return must(client.New(client.Config{Node: client.Endpoint{URL: server.URL}, HTTPClient: server.Client(), MaxAttemptCount: 1}))
}

func TestRefusalIsInDoubtAfterTheTransportRepeatedTheRequest(t *testing.T) {
	t.Parallel()
	refuseRequest := respondWithProblem(http.StatusForbidden, "limit_exceeded", false)
	refuseItem := respondWithText(`{"results":[{"error":{"status":403,"code":"limit_exceeded"}}]}`)
	for _, code := range []http2.ErrCode{http2.ErrCodeRefusedStream, http2.ErrCodeProtocol} {
		for resetCount, isInDoubt := range map[int64]bool{0: false, 1: true} {
			_, err := newResettingClient(t, resetCount, code, refuseRequest).SubmitTransfer(t.Context(), newTransfer(""), wait)
			require.Equal(t, isInDoubt, requireProblem(t, err).IsInDoubt, "transfer after %d resets with %s", resetCount, code)

			results := must(newResettingClient(t, resetCount, code, refuseItem).SubmitTransfers(t.Context(), newTransfers(1), wait))
			require.Equal(t, isInDoubt, results[0].Error.IsInDoubt, "bulk item after %d resets with %s", resetCount, code)

			results = must(newResettingClient(t, resetCount, code, refuseItem).SubmitOrderedTransfers(t.Context(), newTransfers(1), wait))
			require.Equal(t, isInDoubt, results[0].Error.IsInDoubt, "ordered item after %d resets with %s", resetCount, code)
		}
	}
}

// bodyCopyingTransport gets the body again before it sends anything, as net/http does if a connection has no free stream.
type bodyCopyingTransport struct{}

func (bodyCopyingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Body = must(request.GetBody())
	return http.DefaultTransport.RoundTrip(request)
}

func TestRewindOfAnUnsentBodyCausesNoDoubt(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(respondWithProblem(http.StatusForbidden, "limit_exceeded", false))
	defer server.Close()
	node := must(client.New(client.Config{Node: client.Endpoint{URL: server.URL}, HTTPClient: &http.Client{Transport: bodyCopyingTransport{}}}))
	_, err := node.SubmitTransfer(t.Context(), newTransfer(""), wait)
	require.False(t, requireProblem(t, err).IsInDoubt)
}
