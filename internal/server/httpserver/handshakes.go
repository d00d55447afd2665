package httpserver

import (
	"context"
	"crypto"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync"

	"golang.org/x/time/rate"
)

const (
	// hostPrefixBits is the part of an IPv6 address that identifies a host, which can choose the rest.
	hostPrefixBits = 64
	// maxHandshakeLogsPerSecond keeps strangers' failed handshakes from displacing other log records.
	maxHandshakeLogsPerSecond = 10
	handshakeErrorPrefix      = "http: TLS handshake error"
)

// handshakeScheduler runs the signatures of TLS handshakes within a share of the CPU. Each costs up to milliseconds,
// and anyone can ask for one. A host has at most one in the pool's queue, so hosts take turns.
type handshakeScheduler struct {
	workers *WorkerPool
	mutex   sync.Mutex
	hosts   map[netip.Prefix]*hostQueue
}

type hostQueue struct {
	turn           chan struct{}
	handshakeCount int
}

func newHandshakeScheduler(workers *WorkerPool) *handshakeScheduler {
	return &handshakeScheduler{workers: workers, hosts: map[netip.Prefix]*hostQueue{}}
}

// updateQueue adds delta to the handshakes of host, and returns its queue.
func (s *handshakeScheduler) updateQueue(host netip.Prefix, delta int) *hostQueue {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.hosts[host]
	if queue == nil {
		queue = &hostQueue{turn: make(chan struct{}, 1)}
		s.hosts[host] = queue
	}
	if queue.handshakeCount += delta; queue.handshakeCount == 0 {
		delete(s.hosts, host)
	}
	return queue
}

func (s *handshakeScheduler) RunStep(ctx context.Context, address netip.Addr, step func() error) error {
	ctx, cancel := context.WithTimeout(ctx, readHeaderTimeout)
	defer cancel()
	address = address.Unmap()
	host, _ := address.Prefix(min(address.BitLen(), hostPrefixBits)) // The length is valid.
	queue := s.updateQueue(host, 1)
	defer s.updateQueue(host, -1)
	select {
	case queue.turn <- struct{}{}:
		defer func() { <-queue.turn }()
		return s.workers.RunStep(ctx, step)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// scheduleSignatures returns a copy of config, which may be nil, whose GetCertificate gives keys that sign through s.
func (s *handshakeScheduler) scheduleSignatures(config *tls.Config) *tls.Config {
	scheduled := config.Clone()
	if config == nil || config.GetCertificate == nil {
		return scheduled
	}
	scheduled.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		certificate, err := config.GetCertificate(hello)
		if err != nil {
			return nil, err
		}
		copied := *certificate
		copied.PrivateKey = scheduledSigner{certificate.PrivateKey.(crypto.Signer), s, hello}
		return &copied, nil
	}
	return scheduled
}

type scheduledSigner struct {
	crypto.Signer
	scheduler *handshakeScheduler
	hello     *tls.ClientHelloInfo
}

func (s scheduledSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) (signature []byte, err error) {
	// An eviction must end the wait, or the handshakes would outnumber the connections.
	ctx, cancel := context.WithCancel(s.hello.Context())
	defer cancel()
	s.hello.Conn.(*Connection).setCancelHandshake(cancel)
	err = s.scheduler.RunStep(ctx, s.hello.Conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), func() (err error) {
		signature, err = s.Signer.Sign(random, digest, options)
		return err
	})
	return signature, err
}

// setCancelHandshake makes Close call cancel.
func (c *Connection) setCancelHandshake(cancel context.CancelFunc) {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	if c.cancelHandshake = cancel; c.list == nil {
		cancel()
	}
}

// serverLogHandler is the handler of http.Server.ErrorLog.
type serverLogHandler struct {
	slog.Handler
	limiter *rate.Limiter
}

func newServerLogHandler() serverLogHandler {
	return serverLogHandler{slog.Default().Handler(), rate.NewLimiter(maxHandshakeLogsPerSecond, maxHandshakeLogsPerSecond)}
}

func (h serverLogHandler) Handle(ctx context.Context, record slog.Record) error {
	if strings.HasPrefix(record.Message, handshakeErrorPrefix) && !h.limiter.Allow() {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}
