package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/platform/pacedsocket"
)

const (
	readHeaderTimeout  = 10 * time.Second
	readTimeout        = time.Minute
	idleTimeout        = 2 * time.Minute
	shutdownTimeout    = 3 * time.Second
	maxHeaderSizeBytes = 16 << 10
	// writeTimeout limits how long a client may leave a part of a response unread.
	writeTimeout = 30 * time.Second
	// maxHTTP2StreamCount makes a client spread its waiting requests over connections, because
	// net/http scans a connection's open streams for every frame that it writes (journal/api-cost.md).
	maxHTTP2StreamCount = 250
	// maxHTTP2FrameSizeBytes bounds the read buffer that each connection keeps.
	maxHTTP2FrameSizeBytes = 16 << 10
	// http2WindowSizeBytes lets a bulk upload fill a link with a round trip of tens of milliseconds.
	http2WindowSizeBytes = 2 << 20
)

// Serve serves HTTP/1.1 and HTTP/2 on a TCP listener until ctx ends, which also ends every wait and
// event stream. Without tlsConfig it serves cleartext, with HTTP/2 by prior knowledge.
func Serve(ctx context.Context, listener net.Listener, handler *Handler, tlsConfig *tls.Config) error {
	poller, err := pacedsocket.NewPoller()
	if err != nil {
		return fmt.Errorf("serve the API on %s: %w", listener.Addr(), err)
	}
	defer poller.Close()
	defer handler.submissionLog.flushRecords()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	background.Go(func() { handler.republishRevocations(ctx) })
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.ProtoMajor == 2 {
				request.Context().Value(streamCounterKey{}).(*streamCounter).releaseStreams(1, false)
			}
			handler.ServeHTTP(writer, request)
		}),
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      readTimeout + maxWaitTimeout + writeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSizeBytes,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       addConnectionToContext,
		ConnState:         handleConnectionState,
		ErrorLog:          slog.NewLogLogger(newServerLogHandler(), slog.LevelWarn),
		Protocols:         new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			WriteByteTimeout:              writeTimeout,
			MaxReadFrameSize:              maxHTTP2FrameSizeBytes,
			MaxConcurrentStreams:          maxHTTP2StreamCount,
			MaxReceiveBufferPerConnection: http2WindowSizeBytes,
			MaxReceiveBufferPerStream:     http2WindowSizeBytes / 2,
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	if tlsConfig = handler.handshakes.scheduleSignatures(tlsConfig); tlsConfig != nil {
		tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	}
	listener = &sessionListener{limitedListener{listener.(*net.TCPListener), handler.connections, poller}, ctx, tlsConfig, server.ErrorLog}
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.Serve(listener) }()
	select {
	case err := <-serveErrors:
		return fmt.Errorf("serve the API on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownCtx) != nil {
		return server.Close()
	}
	return nil
}
