package api

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

type readyNode struct{ NodeView }

func (readyNode) GetStatus() NodeStatus { return NodeStatus{State: client.NodeReady} }

func (readyNode) HasCaughtUp() bool { return true }

func TestUnwritableUsageRefusesTheSubmission(t *testing.T) {
	failure := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	store, err := tokenstore.Open(tokenstore.Config{
		FS: errorfs.Wrap(vfs.NewMem(), failure), Directory: "tokens", RootSecret: "token", GetTime: time.Now, GetLedgerTime: time.Now, CountNodes: func() int { return 1 },
	})
	if err != nil {
		t.Fatal(err)
	}
	token, err := store.CreateToken(store.FindToken("token"), client.TokenRequest{
		Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}, Limits: []client.TokenLimit{{Currency: "USD", Daily: "1"}},
	}, []protocol.Currency{{Code: protocoltest.USD}}, 0)
	if err != nil {
		t.Fatal(err)
	}
	failure.On()
	s := newServer(Config{Network: newFixtureNetwork(), Store: openGenesisStore(t), Node: readyNode{}, Tokens: store, Logger: slog.New(slog.DiscardHandler)}, newBudget(nil, 1))
	s.charges = &chargeCounter{Config: &s.Config, hasCountedPending: true}
	request := httptest.NewRequestWithContext(context.WithValue(t.Context(), tokenKey{}, store.FindToken(token.Secret)), http.MethodPost, "/v1/transfers", nil)
	options := s.beginSubmission(request, []protocol.Operation{protocoltest.NewTransfer(1, 0, 1, 5, 0)}, responseOptions{}, readiness{})
	if options.Refusal == nil {
		t.Error("the submission proceeds without its limit, expected a refusal")
	}
}
