package httpserver

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestFloodOfHandshakesDelaysAnotherHostByOneTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const signatureDuration = 10 * time.Millisecond
		scheduler := newHandshakeScheduler(newWorkerPool(2, func() float64 { return 0 }, prometheus.NewCounter(prometheus.CounterOpts{})))
		sign := func() error { time.Sleep(signatureDuration); return nil }
		var group sync.WaitGroup
		for index := range 2000 {
			address := netip.AddrFrom16([16]byte{0: 0xfd, 14: byte(index >> 8), 15: byte(index)})
			group.Go(func() { _ = scheduler.RunStep(t.Context(), address, sign) })
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		require.NoError(t, scheduler.RunStep(t.Context(), netip.MustParseAddr("127.0.0.1"), sign))
		require.LessOrEqual(t, time.Since(startTime), 6*signatureDuration)
		group.Wait()
		require.Empty(t, scheduler.hosts)
		time.Sleep(time.Second) // The pool's last delay.
	})
}

// countingSigner records whether two signatures overlapped.
type countingSigner struct {
	crypto.Signer
	activeCount   atomic.Int32
	hasOverlapped atomic.Bool
}

func (s *countingSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if s.activeCount.Add(1) > 1 {
		s.hasOverlapped.Store(true)
	}
	defer s.activeCount.Add(-1)
	time.Sleep(5 * time.Millisecond)
	return s.Signer.Sign(random, digest, options)
}

func TestServerSignsOneHandshakeOfAHostAtATime(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	certificate, roots := source.TLS.Certificates[0], x509.NewCertPool()
	roots.AddCert(source.Certificate())
	signer := &countingSigner{Signer: certificate.PrivateKey.(crypto.Signer)}
	certificate.PrivateKey = signer
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	httpServer := NewServer(nil, MaxConnectionCount)
	handler := http.NotFoundHandler()
	var server, clients sync.WaitGroup
	server.Go(func() {
		_ = httpServer.Serve(t.Context(), listener, handler, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &certificate, nil }})
	})
	t.Cleanup(server.Wait)
	for index := range 16 {
		clients.Go(func() {
			session, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{RootCAs: roots, MaxVersion: tls.VersionTLS12 + uint16(index%2)})
			if err != nil {
				t.Error(err)
				return
			}
			session.Close()
		})
	}
	clients.Wait()
	require.False(t, signer.hasOverlapped.Load())
}
