package api_test

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

const streamsPerConnection = 250

// sendUnreadRequests opens an HTTP/2 connection with a flow control window of 0, and returns once each request has its
// response header or the node has closed the connection. headers are pairs of name and value.
func sendUnreadRequests(t *testing.T, node *apitest.Node, path string, requestCount int, headers ...string) {
	socket := must(net.Dial("tcp", strings.TrimPrefix(node.URL, "http://")))
	t.Cleanup(func() { socket.Close() })
	output := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(output, socket)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for index := range requestCount {
		block.Reset()
		for pair := range slices.Chunk(append([]string{":method", "GET", ":scheme", "http", ":authority", "node", ":path", path}, headers...), 2) {
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]}))
		}
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*index + 1), BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
	}
	_, err := output.WriteTo(socket)
	for err == nil && requestCount > 0 {
		var frame http2.Frame
		if frame, err = framer.ReadFrame(); err == nil && frame.Header().Type == http2.FrameHeaders {
			requestCount--
		}
	}
}

func readGauge(t *testing.T, node *apitest.Node, name string) int {
	response := sendRequest(node, http.MethodGet, "/metrics", "")
	require.Equal(t, http.StatusOK, response.status)
	return must(strconv.Atoi(string(regexp.MustCompile(`(?m)^` + name + ` (\d+)$`).FindSubmatch(response.body)[1])))
}

func TestUnreadResponsesWithoutATokenAreBounded(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/v1/status", "/healthz", "/openapi.json", "/metrics", "/console/", "/unknown"} {
		t.Run(path, func(t *testing.T) {
			node := apitest.NewLedger(t, 1).Nodes[0]
			for range 16 {
				sendUnreadRequests(t, node, path, streamsPerConnection)
			}
			require.LessOrEqual(t, readGauge(t, node, "lindqvist_api_connections"), 12)
			for _, servedPath := range []string{"/readyz", "/openapi.json", "/v1/status"} {
				require.Equal(t, http.StatusOK, sendRequest(node, http.MethodGet, servedPath, "").status, servedPath)
			}
		})
	}
}

func TestUnreadResponsesToMalformedRequestsAreBounded(t *testing.T) {
	t.Parallel()
	node := apitest.NewLedger(t, 1).Nodes[0]
	for range 200 {
		sendUnreadRequests(t, node, "/healthz", 2, "connection", "close") // net/http responds without the handler.
	}
	require.LessOrEqual(t, readGauge(t, node, "lindqvist_api_connections"), 129)
}

// It is serial, because under the race detector it needs about 10 s of CPU time within the write timeout.
func TestUnreadResponsesOfATokenBlockNeitherPaymentsNorItsRevocation(t *testing.T) {
	ledger := apitest.NewLedger(t, 2)
	ledger.StartFinalizing()
	node := ledger.Nodes[0]
	viewer := connectWithToken(t, node, client.TokenRequest{Name: "viewer", Scopes: []client.Scope{client.ScopeRead}})
	clerk := connectWithToken(t, node, client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}})
	for range 21 {
		sendUnreadRequests(t, node, "/v1/status", streamsPerConnection, "authorization", "Bearer "+viewer.Token)
	}
	require.Equal(t, 5000, readGauge(t, node, "lindqvist_api_requests_in_progress"))
	require.Equal(t, http.StatusTooManyRequests, sendRequest(viewer, http.MethodGet, "/v1/status", "").status)
	require.Equal(t, client.StatusFinal, must(clerk.Client.SubmitTransfer(t.Context(), newTransfer("1"), untilTerminal)).Status)
	require.Equal(t, http.StatusOK, sendRequest(node, http.MethodDelete, "/v1/tokens/viewer", "").status)
}

// deadlineRecorder records the write deadline that is in effect at each write.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadline       time.Time
	writeDeadlines []time.Time
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func (r *deadlineRecorder) Write(data []byte) (int, error) {
	r.writeDeadlines = append(r.writeDeadlines, r.deadline)
	return r.ResponseRecorder.Write(data)
}

func TestEveryResponseHasAWriteDeadline(t *testing.T) {
	node := apitest.NewLedger(t, 1).Nodes[0]
	for _, path := range []string{"/v1/genesis", "/v1/ledger", "/v1/unknown", "/healthz", "/console/"} {
		recorder, request := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}, httptest.NewRequest(http.MethodGet, path, nil)
		request.Header.Set("Authorization", fmt.Sprint("Bearer ", node.Token))
		node.Handler.ServeHTTP(recorder, request)
		require.NotEmpty(t, recorder.writeDeadlines, path)
		for _, deadline := range append(recorder.writeDeadlines, recorder.deadline) { // net/http writes the rest afterwards.
			require.WithinRange(t, deadline, time.Now(), time.Now().Add(30*time.Second), path)
		}
	}
}
