package httpserver

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestCertificateWarnsBeforeExpiryAndSurvivesAnIncompleteRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		issueLeaf := func() *x509.Certificate {
			return &x509.Certificate{NotBefore: time.Now(), NotAfter: time.Now().Add(90 * day)}
		}
		var loadErr error
		first := issueLeaf()
		stored := first
		certificate, _ := NewCertificate(func() (tls.Certificate, error) { return tls.Certificate{Leaf: stored}, loadErr }, slog.New(slog.DiscardHandler))
		expectAfter := func(delay time.Duration, expected *x509.Certificate, expectedWarning string) {
			t.Helper()
			time.Sleep(delay)
			actual, warning := certificate.RefreshCertificate()
			if actual.Leaf != expected || !strings.Contains(warning, expectedWarning) || (warning == "") != (expectedWarning == "") {
				t.Errorf("expiry %s and warning %q, expected %s and %q", actual.Leaf.NotAfter, warning, expected.NotAfter, expectedWarning)
			}
		}
		expectAfter(61*day, first, "")
		expectAfter(10*day, first, "valid only until 2000-03-31")
		stored, loadErr = issueLeaf(), errors.New("the key does not match")
		expectAfter(certificateReloadInterval, first, "the key does not match")
		loadErr = nil
		expectAfter(certificateReloadInterval, stored, "")
		second := stored
		stored = &x509.Certificate{NotBefore: time.Now().Add(-2 * day), NotAfter: time.Now().Add(-day)}
		expectAfter(certificateReloadInterval, second, "valid only from")
		stored = &x509.Certificate{NotBefore: time.Now().Add(day), NotAfter: time.Now().Add(90 * day)}
		expectAfter(certificateReloadInterval, second, "valid only from")
		expectAfter(day, stored, "")
	})
}

func TestCertificateIsValidOnlyWhileItsWholeChainIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		issueChain := func(intermediateLifetime time.Duration) tls.Certificate {
			template := &x509.Certificate{NotBefore: time.Now().Add(-300 * day), NotAfter: time.Now().Add(intermediateLifetime)}
			intermediate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
			require.NoError(t, err)
			return tls.Certificate{Leaf: &x509.Certificate{NotBefore: time.Now(), NotAfter: time.Now().Add(300 * day)}, Certificate: [][]byte{intermediate}}
		}
		stored, expiry := issueChain(day), time.Now().Add(day)
		certificate, _ := NewCertificate(func() (tls.Certificate, error) { return stored, nil }, slog.New(slog.DiscardHandler))
		first, warning := certificate.RefreshCertificate()
		require.Contains(t, warning, "valid only until 2000-01-02")
		registry := prometheus.NewRegistry()
		registry.MustRegister(certificate.NewExpiryGauge())
		families, err := registry.Gather()
		require.NoError(t, err)
		require.EqualValues(t, expiry.Unix(), families[0].Metric[0].Gauge.GetValue())

		stored = issueChain(-day)
		time.Sleep(certificateReloadInterval)
		current, warning := certificate.RefreshCertificate()
		require.Same(t, first, current)
		require.Contains(t, warning, "still uses its previous certificate")
	})
}
