package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/platform/cpuscheduler"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// This shows the cause, since the delay of other tokens depends on the machine: a node without a free CPU permit still parses,
// refuses or serves every look-up of one token.
func TestKnownIssueLookupsOfOneTokenHaveNoCPUShare(t *testing.T) {
	t.Parallel()
	const requestCount = 100
	node := apitest.NewLedger(t, 1).Nodes[0]
	reader := connectWithToken(t, node, client.TokenRequest{Name: "reader", Scopes: []client.Scope{client.ScopeRead}})
	permit, err := node.Scheduler.AcquirePermit(t.Context(), cpuscheduler.APIWork)
	require.NoError(t, err)
	defer permit.Release()
	path, servedCount := "/v1/transfers/known?ids="+strings.Repeat(uuid.NewString()+",", client.MaxIDListLength-1)+uuid.NewString(), 0
	for range requestCount {
		if sendRequest(reader, http.MethodGet, path, "").status == http.StatusOK {
			servedCount++
		}
	}
	testtier.RequireKnownIssue(t, "uncharged-request-memory", servedCount == requestCount)
}
