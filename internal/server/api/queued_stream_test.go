package api_test

import (
	"bufio"
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestStreamThatWaitsForAWorkerSendsHeartbeats(t *testing.T) {
	const heartbeatCount = 3
	ledger, transfer := apitest.NewLedger(t, 1), protocoltest.NewTransfer(1, 1, 0, 5, 0)
	ledger.CommitOperations(transfer)
	node := ledger.Nodes[0]
	release := node.Handler.OccupyEventWorkers()
	defer release()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/v1/events", nil))
	request.Header.Set("Authorization", "Bearer "+node.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	reader := bufio.NewReader(response.Body)
	readUntilPrefix := func(prefix string) string {
		for {
			line, err := reader.ReadString('\n')
			require.NoError(t, err, "expected a line with the prefix %q", prefix)
			if strings.HasPrefix(line, prefix) {
				return line
			}
			require.False(t, strings.HasPrefix(line, "data:"), "an event was sent without a worker")
		}
	}
	for range heartbeatCount {
		readUntilPrefix("checkpoint:")
	}
	release()
	require.Contains(t, readUntilPrefix("data:"), transfer.ID.String())
}
