package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/server/console"
)

// consoleTimeout limits the wait for the consensus goroutine.
const consoleTimeout = 2 * time.Second

var backupContentType = []string{"application/x-tar"}

// listOperatorRoutes returns the routes whose dependencies Config has.
func (s *server) listOperatorRoutes() (routes []route) {
	if s.Console != nil {
		routes = append(routes, route{id: "getConsoleSnapshot", method: http.MethodGet, path: "/v1/console", scope: client.ScopeRead,
			summary: "Get the recent blocks and checkpoints that the console shows; the format may change", handle: s.getConsoleSnapshot, response: map[string]any{}})
	}
	if s.CaptureImage != nil {
		routes = append(routes, route{id: "downloadBackup", method: http.MethodGet, path: "/v1/backup", scope: client.ScopeOperate,
			summary: "Download a backup of the data directory", handle: s.downloadBackup, refusesHead: true, otherMediaTypes: backupContentType})
	}
	return routes
}

func addConsolePage(mux *http.ServeMux) {
	mux.Handle("GET "+console.Path, console.NewAssetHandler())
	mux.Handle("GET /{$}", http.RedirectHandler(console.Path, http.StatusFound))
}

func (s *server) getConsoleSnapshot(writer http.ResponseWriter, request *http.Request) error {
	ctx, cancel := context.WithTimeout(request.Context(), consoleTimeout)
	defer cancel()
	snapshot, err := s.Console.GetSnapshot(ctx)
	if err != nil {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "consensus did not respond within %s", consoleTimeout)
	}
	return writeJSON(writer, http.StatusOK, snapshot)
}

func (s *server) downloadBackup(writer http.ResponseWriter, _ *http.Request) error {
	image, err := s.CaptureImage()
	if errors.Is(err, backup.ErrInProgress) {
		return newRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "%v", err)
	} else if errors.Is(err, backup.ErrUncertifiedHead) {
		return newRefusal(http.StatusServiceUnavailable, client.CodeSyncing, "%v", err)
	} else if errors.Is(err, archive.ErrUnreadable) {
		s.Logger.Error("backup failed", "error", err)
		return newRefusal(http.StatusInternalServerError, client.CodeInternalError, "%v", err)
	} else if err != nil {
		return err
	}
	defer image.Close()
	s.Logger.Info("backup started", "file_count", image.GetFileCount(), "write_pause", image.WritePause)
	stream := newResponseStream(writer, backupContentType)
	if stream.err = image.WriteArchive(chunkWriter{stream}); stream.err != nil {
		s.Logger.Warn("backup failed", "error", stream.err)
	}
	stream.finishResponse()
	return nil
}

// chunkWriter is the io.Writer of a responseStream that sends full chunks and reports failure.
type chunkWriter struct{ stream *responseStream }

func (w chunkWriter) Write(data []byte) (int, error) {
	if w.stream.Write(data); w.stream.Len() >= chunkSizeBytes {
		w.stream.writeChunk()
	}
	return len(data), w.stream.err
}
