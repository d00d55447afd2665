// Package httpserver serves HTTP/1.1 and HTTP/2 within limits on connections, TLS handshakes, unread responses and CPU time.
package httpserver

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/internal/platform/pacedsocket"
)

const (
	// ReadTimeout limits how long a request may take to arrive.
	ReadTimeout = time.Minute
	// MaxWaitTimeout limits how long a handler may wait before it responds.
	MaxWaitTimeout = 10 * time.Minute
	// HTTP2StreamWindowSizeBytes is how much of a body the server buffers ahead of its handler.
	HTTP2StreamWindowSizeBytes = http2WindowSizeBytes / 2

	readHeaderTimeout  = 10 * time.Second
	idleTimeout        = 2 * time.Minute
	shutdownTimeout    = 3 * time.Second
	maxHeaderSizeBytes = 16 << 10
	// writeTimeout limits how long a client may leave a part of a response unread.
	writeTimeout = 30 * time.Second
	// maxHTTP2StreamCount makes a client spread its waiting requests over connections, because
	// net/http scans a connection's open streams for every frame that it writes (journal/decisions/api/api-cost.md).
	maxHTTP2StreamCount = 250
	// maxHTTP2FrameSizeBytes bounds the read buffer that each connection keeps.
	maxHTTP2FrameSizeBytes = 16 << 10
	// http2WindowSizeBytes lets a bulk upload fill a link with a round trip of tens of milliseconds.
	http2WindowSizeBytes = 2 << 20
)

// Server holds the limits that all connections of one listener share.
type Server struct {
	*ConnectionTable
	handshakes  *handshakeScheduler
	cpuMeter    *cpuMeter
	workSeconds *prometheus.CounterVec
}

// NewServer returns a server that keeps at most connectionLimit connections open. registerer may be nil.
func NewServer(registerer prometheus.Registerer, connectionLimit int) *Server {
	metrics := promauto.With(registerer)
	s := &Server{ConnectionTable: newConnectionTable(metrics, connectionLimit), cpuMeter: &cpuMeter{coreCount: runtime.GOMAXPROCS(0)}}
	s.workSeconds = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "lindqvist_api_worker_seconds_total",
		Help: "Time spent reading and encoding history and events, and signing TLS handshakes.",
	}, []string{"pool"})
	s.handshakes = newHandshakeScheduler(s.NewWorkerPool("handshake"))
	return s
}

// NewWorkerPool returns a pool with its own share of the CPU. name labels its metric.
func (s *Server) NewWorkerPool(name string) *WorkerPool {
	return newWorkerPool(s.cpuMeter.coreCount, s.cpuMeter.measureIdleCores, s.workSeconds.WithLabelValues(name))
}

// Serve serves HTTP/1.1 and HTTP/2 on a TCP listener until ctx ends, which also ends every wait and
// event stream. Without tlsConfig it serves cleartext, with HTTP/2 by prior knowledge.
func (s *Server) Serve(ctx context.Context, listener net.Listener, handler http.Handler, tlsConfig *tls.Config) error {
	poller, err := pacedsocket.NewPoller()
	if err != nil {
		return fmt.Errorf("serve the API on %s: %w", listener.Addr(), err)
	}
	defer poller.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if current := request.Context().Value(sessionKey{}).(*session); request.ProtoMajor != 2 {
				current.headerLines.isComplete.Store(true) // The counter can miss the end of a pipelined header.
			} else {
				bounded := WrapWriter(writer, request)
				bounded.streams, writer = current.streams, bounded
				defer bounded.ReleaseStream()
			}
			handler.ServeHTTP(writer, request)
		}),
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       ReadTimeout,
		WriteTimeout:      ReadTimeout + MaxWaitTimeout + writeTimeout,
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
			MaxReceiveBufferPerStream:     HTTP2StreamWindowSizeBytes,
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	if tlsConfig = s.handshakes.scheduleSignatures(tlsConfig); tlsConfig != nil {
		tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	}
	listener = &sessionListener{limitedListener{listener.(*net.TCPListener), s.ConnectionTable, poller}, ctx, tlsConfig, server.ErrorLog}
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
