package api

import (
	"log/slog"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// maxLoggedPathBytes bounds the size of an access record. It exceeds the length of every valid path.
const maxLoggedPathBytes = 256

// logAccess records request on its arrival, so that a stream has its record while it is open. It omits the query and the
// body, which can contain parts of a memo, and the method and path of a request that matches no route.
func (s *server) logAccess(request *http.Request, route *route, token *tokenstore.Token, readsMemos bool) {
	if s.AccessLogger == nil {
		return
	}
	var method, path string
	if route.path != "" {
		method, path = request.Method, request.URL.Path[:min(len(request.URL.Path), maxLoggedPathBytes)]
	}
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "request received", 0)
	record.AddAttrs(slog.String("token", token.GetName()), slog.String("remote_address", request.RemoteAddr), slog.String("method", method),
		slog.String("path", path), slog.Bool("reads_memos", readsMemos))
	_ = s.AccessLogger.Handler().Handle(request.Context(), record) // The output counts the records that it drops.
}
