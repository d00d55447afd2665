package client_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// congestedConnection pauses its reads once, after the start of a large body. The server then sends no frame, and a ping waits.
type congestedConnection struct {
	net.Conn
	readSizeBytes int
	pauseOnce     sync.Once
}

func (c *congestedConnection) Read(buffer []byte) (int, error) {
	const pauseOffsetBytes, pauseDuration = 64 << 10, 8 * time.Second
	if c.readSizeBytes > pauseOffsetBytes {
		c.pauseOnce.Do(func() { time.Sleep(pauseDuration) })
	}
	sizeBytes, err := c.Conn.Read(buffer)
	c.readSizeBytes += sizeBytes
	return sizeBytes, err
}

type congestedListener struct{ net.Listener }

func (l congestedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return &congestedConnection{Conn: socket}, err
}

func TestLargeRequestCompletesIfItsPingWaitsBehindItsBody(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The client reports a broken upload.
		writer.Header().Set(client.CheckpointSlotHeader, "7")
		fmt.Fprint(writer, "<Document><FIToFIPmtStsRpt><OrgnlGrpInfAndSts><GrpSts>ACSC</GrpSts></OrgnlGrpInfAndSts></FIToFIPmtStsRpt></Document>")
	}))
	server.EnableHTTP2, server.Listener = true, congestedListener{server.Listener}
	server.StartTLS()
	defer server.Close()
	endpoint := client.Endpoint{URL: server.URL}
	node := must(client.New(client.Config{Node: endpoint, SecondaryNodes: []client.Endpoint{endpoint}, HTTPClient: server.Client()}))
	_, err := node.SubmitMessage(t.Context(), make([]byte, 512<<10), client.MessageOptions{}, client.Options{})
	require.NoError(t, err)
}

// The first node is current, and only its probes wait in the link's queue, which the upload fills.
func TestKnownIssueDelayedProbeCancelsAnUpload(t *testing.T) {
	t.Parallel()
	uploadCtx, endUpload := context.WithCancel(t.Context())
	var slot, movedRequestCount atomic.Int64
	respondToProbe := func(writer http.ResponseWriter) {
		writer.Header().Set(client.CheckpointSlotHeader, fmt.Sprint(slot.Add(1)))
	}
	congested := startServer(t, &apitest.Node{}, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // Only then does the server notice a closed connection.
		if request.URL.Path == "/readyz" {
			time.Sleep(1500 * time.Millisecond)
			respondToProbe(writer)
			return
		}
		select {
		case <-request.Context().Done():
		case <-time.After(time.Minute):
			fmt.Fprint(writer, `{"status":"final"}`)
		}
	})
	idle := startServer(t, &apitest.Node{}, func(writer http.ResponseWriter, request *http.Request) {
		if respondToProbe(writer); request.URL.Path != "/readyz" {
			movedRequestCount.Add(1)
			endUpload()
		}
	})
	node := must(client.New(client.Config{Node: congested, SecondaryNodes: []client.Endpoint{idle}, MaxAttemptCount: 1, RequestTimeout: time.Hour}))
	_, _ = node.SubmitTransfer(uploadCtx, newTransfer(""), client.Options{}) // A moved request ends with an error.
	endUpload()
	testtier.RequireKnownIssue(t, "own-upload-looks-like-lag", movedRequestCount.Load() > 0)
}
