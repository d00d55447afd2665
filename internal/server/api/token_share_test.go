package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

func TestNoTokenTakesAWholeLimit(t *testing.T) {
	store, tokenCount := openTokenStore(t), 0
	root := store.FindToken("token")
	createToken := func(scope client.Scope) *tokenstore.Token {
		tokenCount++
		created, err := store.CreateToken(root, client.TokenRequest{Name: fmt.Sprint("token-", tokenCount), Scopes: []client.Scope{scope}}, nil, 0)
		require.NoError(t, err)
		return store.FindToken(created.Secret)
	}
	for name, acquire := range map[string]func(*budget, *tokenstore.Token) error{
		"requests": func(b *budget, token *tokenstore.Token) error { return b.admitRequest(classInteractive, token) },
		"connections": func(b *budget, token *tokenstore.Token) error {
			added := new(httpserver.Connection)
			b.httpServer.AddConnection(added)
			return added.BeginRequest(token)
		},
	} {
		b := newBudget(nil, httpserver.MaxConnectionCount)
		exhaustShare := func(scope client.Scope) (count int) {
			for token := createToken(scope); acquire(b, token) == nil; {
				count++
			}
			return count
		}
		require.Positive(t, exhaustShare(client.ScopeRead), name)
		require.True(t, b.canWait(), "%s: a read token ends the waits of payments", name)
		require.Positive(t, exhaustShare(client.ScopeSubmit), name)
		require.False(t, b.canWait(), "%s: refusals begin before waits end", name)
		require.Greater(t, exhaustShare(client.ScopeSubmit), 100, name)
		for range 8 {
			exhaustShare(client.ScopeSubmit)
		}
		require.NoError(t, acquire(b, root), name)
		require.NoError(t, b.admitRequest(classRevocation, createToken(client.ScopeOperate)), name)
	}
}

type deadlineRecorder struct {
	http.ResponseWriter
	deadline time.Time
}

func (r *deadlineRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func TestStreamHasNoWriteDeadlineBetweenWrites(t *testing.T) {
	writer := &deadlineRecorder{ResponseWriter: httptest.NewRecorder()}
	stream := newResponseStream(&httpserver.BoundedWriter{ResponseWriter: writer}, jsonLinesContentType)
	stream.Write(make([]byte, chunkSizeBytes))
	stream.writeChunkIfFull()
	require.Equal(t, time.Time{}, writer.deadline)
	require.True(t, stream.hasUnflushedOutput)
	stream.flushOutput()
	require.Equal(t, time.Time{}, writer.deadline)
}
