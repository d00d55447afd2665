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
	background.Go(func() { handler.RunBackgroundTasks(ctx) })
	return handler.httpServer.Serve(ctx, listener, handler, tlsConfig)
}

// RunBackgroundTasks is the part of Serve that needs no socket. It returns once ctx and every task have ended.
func (h *Handler) RunBackgroundTasks(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, runTask := range h.backgroundTasks {
		tasks.Go(func() { runTask(ctx) })
	}
	tasks.Wait()
}
