package api

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/server/console"
)

func TestNamedTokenWithoutALeaseCanOnlyDescribeTheNode(t *testing.T) {
	s := newServer(Config{
		Network: newFixtureNetwork(), Store: openGenesisStore(t), Tokens: openTokenStore(t), Node: syncingNode{}, Console: &console.Monitor{},
		CaptureImage: func() (*backup.Image, error) { panic("a backup started") },
	}, nil)
	s.GetTime = func() time.Time { return s.Network.StartTime.Add(tokenLeaseDuration + time.Second) }
	scopes := []client.Scope{client.ScopeRead, client.ScopeReadMemos, client.ScopeSubmit, client.ScopeApprove, client.ScopeOperate}
	created, err := s.Tokens.CreateToken(s.Tokens.FindToken("token"), client.TokenRequest{Name: "clerk", Scopes: scopes}, nil, 0)
	require.NoError(t, err)
	token := s.Tokens.FindToken(created.Secret)
	var permittedIDs, changingIDs, ids []string
	for _, route := range append(s.listRoutes(), route{id: "addedLater", method: http.MethodPost, path: "/v1/added", scope: client.ScopeSubmit}) {
		if !strings.HasPrefix(route.path, "/v1") {
			continue
		}
		request := httptest.NewRequest(route.method, route.path, nil)
		grant := decideGrant(request, &route, token)
		if ids = append(ids, route.id); grant.check == checkCurrentLedger {
			changingIDs = append(changingIDs, route.id)
		} else if _, err := s.applyGrant(request, token, grant); err == nil {
			permittedIDs = append(permittedIDs, route.id)
		} else {
			require.True(t, client.HasCode(err, client.CodeSyncing), "%s: error %v", route.id, err)
		}
	}
	require.ElementsMatch(t, []string{"getStatus", "getPeers", "getGenesis", "getConsoleSnapshot"}, permittedIDs)
	require.Subset(t, changingIDs, []string{"createToken", "revokeToken", "decideApproval", "addedLater"})
	require.Subset(t, ids, slices.Concat(nodeRouteIDs, repeatableRouteIDs))
}

type syncingNode struct{ NodeView }

func (syncingNode) GetStatus() NodeStatus { return NodeStatus{State: client.NodeSyncing} }
