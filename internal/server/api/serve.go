package api

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
)

// Serve runs handler and its background work until ctx ends. tlsConfig is nil for cleartext.
func Serve(ctx context.Context, listener net.Listener, handler *Handler, tlsConfig *tls.Config) error {
	defer handler.submissionLog.flushRecords()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for _, runTask := range handler.backgroundTasks {
		background.Go(func() { runTask(ctx) })
	}
	return handler.httpServer.Serve(ctx, listener, handler, tlsConfig)
}
