package api

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

func TestDenialByAHandlerIsLoggedDespiteAFloodWithoutAToken(t *testing.T) {
	var log bytes.Buffer
	s := newServer(Config{
		Network: newFixtureNetwork(), Store: openGenesisStore(t), Tokens: openTokenStore(t), Logger: slog.New(slog.NewTextHandler(&log, nil)),
		Node: readyNode{}, GetTime: time.Now,
	}, newBudget(nil, 1))
	s.problemCounter = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "problems"}, []string{"code"})
	s.registerMonitoring()
	token, err := s.Tokens.CreateToken(s.Tokens.FindToken("token"), client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeRead}}, nil, 0)
	require.NoError(t, err)
	for _, handle := range []handlerFunc{
		func(_ http.ResponseWriter, request *http.Request) error { return checkMemoScope(request, "a search") },
		func(http.ResponseWriter, *http.Request) error { return tokenstore.ErrForbidden },
		func(_ http.ResponseWriter, request *http.Request) error {
			return describeInvalidToken(getToken(request))
		},
	} {
		denying := &route{method: http.MethodGet, path: "/v1/test", scope: client.ScopeRead, handle: handle}
		request := httptest.NewRequest(http.MethodGet, denying.path, nil)
		requireDenial := func() {
			recorder := httptest.NewRecorder()
			s.serveRequest(recorder, request, denying)
			require.Contains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, recorder.Code)
		}
		for range 2 * maxDenialLogsPerSecond {
			requireDenial()
		}
		log.Reset()
		request.Header.Set("Authorization", "Bearer "+token.Secret)
		requireDenial()
		require.Contains(t, log.String(), `msg="request denied" token=clerk`)
	}
}
