package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
)

func TestIDListWaitsBehindTheOthersOfItsToken(t *testing.T) {
	s, token := newServer(Config{}, newBudget(nil, httpserver.MaxConnectionCount)), openTokenStore(t).FindToken("token")
	s.idListPermits.Store(token, semaphore.NewWeighted(0))
	ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), tokenKey{}, token), 10*time.Millisecond)
	defer cancel()
	err := s.filterKnownIDs(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/transfers/known?ids=invalid", nil))
	require.ErrorIs(t, err, outbox.ErrInterrupted)
}
