package transport

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/platform/descriptorlimit"
)

// pendingHandshake is an inbound connection that has not authenticated yet.
type pendingHandshake struct {
	host   netip.Addr
	cancel context.CancelFunc
}

// handshakeSet never makes a new handshake wait for an old one. On overflow it cancels the oldest
// handshake of the host that has the most, so one host cannot displace the others.
type handshakeSet struct {
	maxCount int

	mutex        sync.Mutex
	handshakes   []*pendingHandshake // Oldest first.
	countsByHost map[netip.Addr]int
	// semaphores lets one handshake of each host in countsByHost wait for the rate limit.
	semaphores map[netip.Addr]chan struct{}
}

func newHandshakeSet(maxCount int) *handshakeSet {
	return &handshakeSet{maxCount: maxCount, countsByHost: map[netip.Addr]int{}, semaphores: map[netip.Addr]chan struct{}{}}
}

// addAndWait adds a handshake, and waits for limiter. Hosts take turns, so a flood from one delays no other.
func (s *handshakeSet) addAndWait(ctx context.Context, added *pendingHandshake, limiter *rate.Limiter) error {
	semaphore := s.addHandshake(added)
	select {
	case semaphore <- struct{}{}:
		defer func() { <-semaphore }()
		return limiter.Wait(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// addHandshake returns the semaphore of the host of added.
func (s *handshakeSet) addHandshake(added *pendingHandshake) (semaphore chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.handshakes = append(s.handshakes, added)
	if s.countsByHost[added.host]++; s.countsByHost[added.host] == 1 {
		s.semaphores[added.host] = make(chan struct{}, 1)
	}
	semaphore = s.semaphores[added.host]
	if len(s.handshakes) > s.maxCount {
		evicted := slices.MaxFunc(s.handshakes, func(left, right *pendingHandshake) int { return s.countsByHost[left.host] - s.countsByHost[right.host] })
		s.removeHandshakeLocked(evicted)
		evicted.cancel()
	}
	return semaphore
}

func (s *handshakeSet) removeHandshake(removed *pendingHandshake) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeHandshakeLocked(removed)
}

func (s *handshakeSet) removeHandshakeLocked(removed *pendingHandshake) {
	index := slices.Index(s.handshakes, removed)
	if index < 0 {
		return
	}
	s.handshakes = slices.Delete(s.handshakes, index, index+1)
	s.countsByHost[removed.host]--
	if s.countsByHost[removed.host] == 0 {
		delete(s.countsByHost, removed.host)
		delete(s.semaphores, removed.host)
	}
}

// acceptConnections keeps connections that have sent no ClientHello apart. They cost no CPU, so they
// take nothing from the rate limit, and they cannot evict a handshake in progress.
func (t *Transport) acceptConnections() {
	share := descriptorlimit.GetLimit().GetHandshakeShare()
	silent, started := newHandshakeSet(min(share, maxInboundHandshakeCount)), newHandshakeSet(min(share, maxStartedHandshakeCount))
	limiter := rate.NewLimiter(maxInboundHandshakesPerSecond, maxInboundHandshakeCount)
	for t.ctx.Err() == nil {
		conn, err := t.listener.Accept()
		if err != nil {
			select {
			case <-t.ctx.Done():
			case <-time.After(t.timing.redialInterval): // File descriptors may become available.
				t.config.Logger.Warn("failed to accept a peer connection", "error", err)
			}
			continue
		}
		ctx, cancel := context.WithCancel(t.ctx)
		pending := &pendingHandshake{conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), cancel}
		silent.addHandshake(pending)
		tlsConfig := t.tlsConfig.Clone()
		tlsConfig.GetConfigForClient = func(clientHello *tls.ClientHelloInfo) (*tls.Config, error) {
			silent.removeHandshake(pending)
			return nil, started.addAndWait(clientHello.Context(), pending, limiter)
		}
		t.goroutines.Go(func() {
			defer cancel()
			defer silent.removeHandshake(pending)
			defer started.removeHandshake(pending)
			if err := t.establishConnection(ctx, conn, tlsConfig, nil, 0); err != nil {
				t.metrics.failedHandshakes.Inc()
				t.config.Logger.Debug("refused a connection", "address", conn.RemoteAddr(), "error", err)
			}
		})
	}
}
