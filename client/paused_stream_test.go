package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// pausedStreamTransport serves the hosts own and failover in memory. Each stream ends with an event whose ID is its host.
// The first streams of own have heartbeats with one checkpoint before it, separated by pauses.
type pausedStreamTransport struct {
	pauses            []time.Duration
	pausedStreamCount int
	isProbeHeld       bool
}

func (p *pausedStreamTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody, Request: request}
	if request.URL.Path != "/v1/events" {
		if p.isProbeHeld {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return response, nil
	}
	var pauses []time.Duration
	if request.URL.Host == "own" && p.pausedStreamCount > 0 {
		pauses, p.pausedStreamCount = p.pauses, p.pausedStreamCount-1
	}
	reader, writer := io.Pipe()
	response.Body = reader
	go func() {
		checkpointYear := map[string]int{"own": 2020, "failover": 2021}[request.URL.Host] // An equal one would show a stall of the ledger.
		heartbeat := fmt.Sprintf(": heartbeat\nid: 0\ncheckpoint: {\"time\":\"%d-01-01T00:00:00Z\",\"is_current\":true}\n\n", checkpointYear)
		fmt.Fprint(writer, heartbeat)
		for _, pause := range pauses {
			select {
			case <-time.After(pause):
				fmt.Fprint(writer, heartbeat)
			case <-ctx.Done():
				writer.CloseWithError(ctx.Err())
				return
			}
		}
		fmt.Fprintf(writer, "id: 1\ndata: {\"id\":%q}\n\n", request.URL.Host)
	}()
	return response, nil
}

func readFirstEventHost(ctx context.Context, t *testing.T, transport *pausedStreamTransport) string {
	apiClient := must(client.New(client.Config{
		Node: client.Endpoint{URL: "https://own"}, FailoverNodes: []client.Endpoint{{URL: "https://failover"}},
		TrustsFailoverNodes: true, HTTPClient: &http.Client{Transport: transport},
	}))
	for event, err := range apiClient.StreamEvents(ctx, client.EventQuery{Member: "member-001"}) {
		require.NoError(t, err)
		return event.ID
	}
	return ""
}

// The client cannot tell a pause of its own process from a silence of its node.
func TestStreamLeavesItsOwnNodeAfterAPauseOnlyIfThatNodeHasFailed(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		transport    pausedStreamTransport
		expectedHost string
		maxDuration  time.Duration
	}{
		"a pause beyond the timeout":   {pausedStreamTransport{[]time.Duration{6 * second}, 1, false}, "own", 5 * second},
		"a pause on an idle ledger":    {pausedStreamTransport{[]time.Duration{second, 3500 * time.Millisecond}, 1, false}, "own", 5 * second},
		"a node that does not respond": {pausedStreamTransport{[]time.Duration{time.Hour}, 1, true}, "failover", 5 * second},
		"a ready node without streams": {pausedStreamTransport{[]time.Duration{time.Hour}, 100, false}, "failover", 10 * second},
		"a node without checkpoints":   {pausedStreamTransport{[]time.Duration{second, second, second, second}, 1, false}, "failover", 5 * second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), test.maxDuration)
				defer cancel()
				require.Equal(t, test.expectedHost, readFirstEventHost(ctx, t, &test.transport))
				time.Sleep(time.Minute) // A scheduled probe ends.
			})
		})
	}
}

func TestReadyNodeWithSilentStreamsStillHoldsAStreamBeyond5Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		require.Equal(t, "failover", readFirstEventHost(t.Context(), t, &pausedStreamTransport{pauses: []time.Duration{time.Hour}, pausedStreamCount: 100}))
		testtier.RequireKnownIssue(t, "silent-stream-delays-failover", time.Since(startTime) > 5*time.Second)
		time.Sleep(time.Minute) // A scheduled probe ends.
	})
}
