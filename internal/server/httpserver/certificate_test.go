package httpserver

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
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
