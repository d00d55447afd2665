package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

// tricklingTransport has an own node that is down until ownNodeReadyAt, a failover node that sends one byte
// of an endless message each second, and further nodes that are down.
type tricklingTransport struct{ ownNodeReadyAt time.Time }

func (t tricklingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusOK, Request: request}
	switch {
	case request.URL.Host == "own" && time.Now().After(t.ownNodeReadyAt):
		response.Body = io.NopCloser(strings.NewReader("id: 1\ndata: {\"id\":\"own\"}\n\n"))
	case request.URL.Host == "trickling":
		response.Body = io.NopCloser(tricklingReader{request.Context()})
	default:
		return nil, errors.New("connection refused")
	}
	return response, nil
}

type tricklingReader struct{ ctx context.Context }

func (r tricklingReader) Read(buffer []byte) (int, error) {
	select {
	case <-r.ctx.Done():
		return 0, r.ctx.Err()
	case <-time.After(time.Second):
		return copy(buffer, ":"), nil
	}
}

func TestStreamReturnsToItsOwnNodeFromAnEndlessMessage(t *testing.T) {
	for _, failoverNodes := range [][]client.Endpoint{{{URL: "https://trickling"}}, {{URL: "https://trickling"}, {URL: "https://down"}}} {
		for _, outageDuration := range []time.Duration{3 * time.Second, time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), outageDuration+10*time.Second)
				defer time.Sleep(time.Minute) // The last probes end.
				defer cancel()
				node := must(client.New(client.Config{Node: client.Endpoint{URL: "https://own"}, FailoverNodes: failoverNodes,
					HTTPClient: &http.Client{Transport: tricklingTransport{time.Now().Add(outageDuration)}}}))
				for event, err := range node.StreamEvents(ctx, client.EventQuery{Member: "member-001"}) {
					require.NoError(t, err, "%d failover nodes, outage of %s", len(failoverNodes), outageDuration)
					require.Equal(t, "own", event.ID)
					break
				}
			})
		}
	}
}
