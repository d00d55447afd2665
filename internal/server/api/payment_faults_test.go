package api_test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestHistoryGapFailsReadinessOnlyIfTheMemberHasAnotherNode(t *testing.T) {
	for expected, ledger := range map[int]*apitest.Ledger{http.StatusServiceUnavailable: apitest.NewLedgerWithSecondary(t), http.StatusOK: apitest.NewLedger(t, 2)} {
		node := ledger.Nodes[1]
		ledger.StopNode(node)
		ledger.PassDuplicateWindow()
		ledger.StartFromSnapshot(node)
		require.Equal(t, expected, sendRequest(node, "GET", "/readyz", "").status)
		ledger.FillGaps(node)
		require.Equal(t, http.StatusOK, sendRequest(node, "GET", "/readyz", "").status)
	}
}

func TestFailedTokenWriteFailsReadinessUntilItSucceeds(t *testing.T) {
	node := apitest.NewLedger(t, 1).Nodes[0]
	directory := node.GetTokensDirectory()
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	_, err := node.Client.CreateToken(t.Context(), client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeRead}})
	require.Error(t, err)
	response := sendRequest(node, "GET", "/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, response.status)
	require.NotContains(t, string(response.body), directory)
	require.Contains(t, strings.Join(must(node.Client.GetStatus(t.Context())).Warnings, ""), directory)

	require.NoError(t, os.Remove(directory))
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.Eventually(t, func() bool { return sendRequest(node, "GET", "/readyz", "").status == http.StatusOK }, 30*time.Second, 20*time.Millisecond)
}
