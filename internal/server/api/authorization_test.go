package api

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/server/console"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func openTokenStore(t testing.TB) *tokenstore.Store {
	store, err := tokenstore.Open(tokenstore.Config{CountNodes: func() int { return 1 }, FS: vfs.NewMem(), Directory: "tokens", RootSecret: "token", GetTime: time.Now, GetLedgerTime: time.Now})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func newFixtureNetwork() *protocol.Network {
	return protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
}

// openGenesisStore returns the empty ledger of newFixtureNetwork, in which the check of a token finds no revocation.
func openGenesisStore(t *testing.T) *statestore.Store {
	fixture := protocoltest.NewFixture(4, 4, 4)
	store, err := statestore.Open(statestore.Config{
		Directory: t.TempDir(), FS: vfs.Default, Network: protocol.NewNetwork(fixture.Genesis),
		NewReferences: NewReferenceFactory(0, [][32]byte{protocoltest.GetSeed(0, "memo")}),
		OpenBalances:  func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(fixture.Balances)), nil },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func TestEveryRouteRequiresItsScope(t *testing.T) {
	var log bytes.Buffer
	config := Config{
		Network: newFixtureNetwork(), Store: openGenesisStore(t), Tokens: openTokenStore(t), Console: &console.Monitor{}, Logger: slog.New(slog.NewTextHandler(&log, nil)),
		CaptureImage: func() (*backup.Image, error) { panic("a backup started") },
	}
	handler := NewHandler(config)
	for _, route := range newServer(config, nil).listRoutes() {
		if !strings.HasPrefix(route.path, "/v1") {
			continue
		}
		if route.scope == "" || (route.method != http.MethodGet && route.scope == client.ScopeRead) {
			t.Errorf("%s %s has the scope %q; declare one with withScope in listRoutes", route.method, route.path, route.scope)
		}
		otherScopes := slices.DeleteFunc([]client.Scope{client.ScopeRead, client.ScopeReadMemos, client.ScopeSubmit, client.ScopeApprove, client.ScopeOperate},
			func(scope client.Scope) bool { return scope == route.scope })
		token, err := config.Tokens.CreateToken(config.Tokens.FindToken("token"), client.TokenRequest{Name: strings.ToLower(route.id), Scopes: otherScopes}, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		request, recorder := httptest.NewRequest(route.method, pathParameterPattern.ReplaceAllString(route.path, "name"), nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token.Secret)
		handler.ServeHTTP(recorder, request)
		if recorder.Code != http.StatusForbidden || !strings.Contains(recorder.Body.String(), client.CodeMissingScope) {
			t.Errorf("%s %s: status %d and %s, expected 403", route.method, route.path, recorder.Code, recorder.Body)
		}
		if !strings.Contains(log.String(), "token="+token.Name) || strings.Contains(log.String(), token.Secret) {
			t.Errorf("expected the name %s and no secret in the log: %s", token.Name, &log)
		}
	}
}

func TestRevocationEndsAnUpload(t *testing.T) {
	s := newServer(Config{Network: newFixtureNetwork(), Store: openGenesisStore(t), Tokens: openTokenStore(t)}, newBudget(nil, 1))
	token, createErr := s.Tokens.CreateToken(s.Tokens.FindToken("token"), client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}}, nil, 0)
	request, recorder := httptest.NewRequest(http.MethodPost, "/v1/transfers", strings.NewReader("{}")), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token.Secret)
	request, authorizeErr := s.authorizeRequest(recorder, request, &route{})
	_, revokeErr := s.Tokens.RevokeToken("clerk")
	if err := errors.Join(createErr, authorizeErr, revokeErr); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(s.meterBody(recorder, request)); !client.HasCode(err, client.CodeUnauthenticated) {
		t.Errorf("error %v, expected %s", err, client.CodeUnauthenticated)
	}
}

func BenchmarkAuthorizeAndLog(b *testing.B) {
	s := newServer(Config{Tokens: openTokenStore(b), Logger: slog.New(slog.NewTextHandler(io.Discard, nil))}, nil)
	request, operations := httptest.NewRequest(http.MethodPost, "/v1/transfers", nil), make([]protocol.Operation, 1)
	request.Header.Set("Authorization", "Bearer token")
	for b.Loop() {
		authorized, _ := s.authorizeRequest(nil, request, &route{})
		s.logSubmission(authorized, operations)
	}
}
