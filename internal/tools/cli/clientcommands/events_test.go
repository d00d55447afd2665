package clientcommands_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEventsPrintsItsStartCursorAndOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	startLedger(t, 1)
	const failedConnectionCount = 5
	var connectionCount atomic.Int64
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		switch count := connectionCount.Add(1); {
		case count == 1:
			fmt.Fprint(writer, "id: 7\nevent: start\ndata:{\"event\":\"start\",\"cursor\":\"7\"}\n\n")
		case count <= 1+failedConnectionCount:
			writer.WriteHeader(http.StatusBadGateway)
		default:
			fmt.Fprintf(writer, "id: 8\ndata: {\"event\":\"credit\",\"id\":\"after-%s\"}\n\n", request.URL.Query().Get("cursor"))
		}
	})
	output, err := runCommand(t, "events --json --cursor latest --count 1")
	require.NoError(t, err)
	require.Regexp(t, `^\{"event":"start","cursor":"7"\}\n.*"after-7".*\n$`, output)

	startProxy(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) })
	expectError(t, "events --cursor 7", "502")
}

func TestEventsThatStartsInAGapWaitsForTheBackfill(t *testing.T) {
	t.Parallel()
	startLedger(t, 1)
	const refusedConnectionCount = 5
	var connectionCount atomic.Int64
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		cursor := request.URL.Query().Get("cursor")
		if cursor == "7" && connectionCount.Add(1) > refusedConnectionCount {
			fmt.Fprint(writer, "id: 8\ndata: {\"event\":\"credit\",\"id\":\"backfilled\"}\n\n")
			return
		}
		writer.Header().Set("Content-Type", "application/problem+json")
		writer.WriteHeader(http.StatusGone)
		fmt.Fprintf(writer, `{"type":"urn:lindqvist:problem:history_pruned","status":410,"code":"history_pruned","detail":"pruned","retryable":%t}`, cursor == "7")
	})
	output, err := runCommand(t, "events --json --cursor 7 --count 1")
	require.NoError(t, err)
	require.Contains(t, output, "backfilled")
	expectError(t, "events --cursor 6", "pruned")
}
