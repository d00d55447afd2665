package api

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
)

type closeRecorder struct {
	io.Reader
	isClosed bool
}

func (r *closeRecorder) Close() error {
	r.isClosed = true
	return nil
}

func TestHTTP2BodyIsDiscardedBeforeAHandlerThatDoesNotReadIt(t *testing.T) {
	s := newServer(Config{}, newBudget(nil, httpserver.MaxConnectionCount))
	s.Tokens = openTokenStore(t)
	expectedByID := map[string]bool{"passBarrier": true, "getTransfer": true, "submitMessage": false, "submitTransfer": false, "submitTransfers": false}
	actualByID := map[string]bool{}
	for _, route := range s.listRoutes() {
		if _, isExpected := expectedByID[route.id]; isExpected {
			body := &closeRecorder{Reader: strings.NewReader("{}")}
			request := httptest.NewRequest(route.method, "/?unknown=1", body)
			request.ProtoMajor = 2
			require.Error(t, s.dispatchRequest(httpserver.WrapWriter(httptest.NewRecorder(), request), request, &route))
			actualByID[route.id] = body.isClosed
		}
	}
	require.Equal(t, expectedByID, actualByID)
}

func TestHeaderFieldsAreChargedWhileTheHandlerRuns(t *testing.T) {
	s := newServer(Config{}, newBudget(nil, httpserver.MaxConnectionCount))
	measureHeldBytes := func(fieldCount int) (heldBytes int64) {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		for index := range fieldCount {
			request.Header.Set(fmt.Sprint(index), "")
		}
		require.NoError(t, s.callHandler(httptest.NewRecorder(), request, &route{handle: func(http.ResponseWriter, *http.Request) error {
			heldBytes = s.memoryBytes.Load()
			return nil
		}}, nil))
		return heldBytes
	}
	require.Zero(t, measureHeldBytes(30))
	require.Greater(t, measureHeldBytes(4000), int64(400_000))
	require.Zero(t, s.memoryBytes.Load())
}

func TestListIsChargedForItsHTTP2ReceiveBuffer(t *testing.T) {
	const paddingBytes = 800_000
	b := newBudget(nil, httpserver.MaxConnectionCount)
	request := newMeteredRequest(b, "application/json", `{"transfers":[{}`+strings.Repeat(" ", paddingBytes)+"]}")
	request.ProtoMajor = 2
	var heldBytes int64
	require.NoError(t, decodeBulk(httptest.NewRecorder(), request, "transfers", func(*client.TransferRequest, error) { heldBytes = b.memoryBytes.Load() }))
	require.Greater(t, heldBytes, int64(paddingBytes))
}

func TestSmallListOfUnknownLengthIsNotChargedForAReceiveBuffer(t *testing.T) {
	measureHeldBytes := func(paddingBytes int) (heldBytes int64) {
		b := newBudget(nil, httpserver.MaxConnectionCount)
		request := newMeteredRequest(b, "application/json", `{"transfers":[{"id":"first"},`+strings.Repeat(" ", paddingBytes)+`{"id":"last"}]}`)
		request.ProtoMajor, request.ContentLength = 2, -1
		var ids []string
		require.NoError(t, decodeBulk(httptest.NewRecorder(), request, "transfers", func(item *client.TransferRequest, err error) {
			require.NoError(t, err)
			ids, heldBytes = append(ids, item.ID), b.memoryBytes.Load()-getMeteredBody(request).sizeBytes
		}))
		require.Equal(t, []string{"first", "last"}, ids)
		return heldBytes
	}
	require.EqualValues(t, bulkBufferMemoryBytes, measureHeldBytes(0))
	require.EqualValues(t, bulkBufferMemoryBytes, measureHeldBytes(chunkSizeBytes/2))
	require.EqualValues(t, httpserver.HTTP2StreamWindowSizeBytes, measureHeldBytes(chunkSizeBytes))
}

// observedBody calls beforeRead before each read.
type observedBody struct {
	io.ReadCloser
	beforeRead func()
}

func (b observedBody) Read(buffer []byte) (int, error) {
	b.beforeRead()
	return b.ReadCloser.Read(buffer)
}

func TestListThatWaitsForItsFirstReadIsChargedOnlyItsLength(t *testing.T) {
	const body = `{"transfers":[{}]}`
	b := newBudget(nil, httpserver.MaxConnectionCount)
	request := newMeteredRequest(b, "application/json", body)
	var heldBytes []int64
	request.ProtoMajor, request.Body = 2, observedBody{request.Body, func() { heldBytes = append(heldBytes, b.memoryBytes.Load()) }}
	require.NoError(t, decodeBulk(httptest.NewRecorder(), request, "transfers", func(_ *client.TransferRequest, err error) { require.NoError(t, err) }))
	require.EqualValues(t, len(body), heldBytes[0])
	require.Greater(t, heldBytes[1], int64(bulkBufferMemoryBytes))
}

func TestRequestWithTooManyHeaderFieldsIsRefusedWithoutThem(t *testing.T) {
	handler := &Handler{Handler: http.NotFoundHandler()}
	for fieldCount, expectedStatus := range map[int]int{maxHeaderFieldCount: http.StatusNotFound, maxHeaderFieldCount + 1: http.StatusRequestHeaderFieldsTooLarge} {
		request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		for index := range fieldCount {
			request.Header.Set(fmt.Sprint(index), "")
		}
		handler.ServeHTTP(recorder, request)
		require.Equal(t, expectedStatus, recorder.Code)
		require.Equal(t, expectedStatus == http.StatusNotFound, len(request.Header) > 0)
	}
}
