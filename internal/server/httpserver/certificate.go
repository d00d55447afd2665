package httpserver

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	certificateReloadInterval = 5 * time.Second
	// maxExpiryNotice is shortened to a quarter of the leaf's lifetime, so that automatic renewal precedes the warning.
	maxExpiryNotice = 30 * 24 * time.Hour
)

// Certificate is the API's TLS certificate. It reads its files again when in use, so a renewal needs
// neither a restart nor a signal.
type Certificate struct {
	load   func() (tls.Certificate, error)
	logger *slog.Logger

	mutex    sync.Mutex
	current  *tls.Certificate
	loadedAt time.Time
	warning  string
}

// NewCertificate fails if the first call of load does. The previous certificate stays after a later
// failure, and while it is valid and the loaded one is not.
func NewCertificate(load func() (tls.Certificate, error), logger *slog.Logger) (*Certificate, error) {
	initial, err := load()
	if err != nil {
		return nil, err
	}
	return &Certificate{load: load, logger: logger, current: &initial}, nil
}

// GetTLSConfig returns the configuration for Serve, which is nil for a nil certificate.
func (c *Certificate) GetTLSConfig() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		current, _ := c.RefreshCertificate()
		return current, nil
	}}
}

// RefreshCertificate returns the certificate in use, and what its operator should repair, if anything.
func (c *Certificate) RefreshCertificate() (_ *tls.Certificate, warning string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.loadedAt) < certificateReloadInterval {
		return c.current, c.warning
	}
	loaded, err := c.load()
	if err == nil && checkValidity(c.current) == nil {
		err = checkValidity(&loaded)
	}
	if err == nil && !loaded.Leaf.Equal(c.current.Leaf) {
		c.logger.Info("loaded a new API certificate", "expires_at", loaded.Leaf.NotAfter)
	}
	if err == nil {
		c.current = &loaded
	}
	starting, ending := findLimitingCertificates(c.current)
	expiry := ending.NotAfter.UTC().Format(time.RFC3339)
	switch {
	case err != nil:
		warning = fmt.Sprintf("the API still uses its previous certificate, which is valid until %s: %v", expiry, err)
	case time.Now().Before(starting.NotBefore):
		warning = fmt.Sprintf("clients refuse the API certificate, which is not valid before %s", starting.NotBefore.UTC().Format(time.RFC3339))
	case time.Until(ending.NotAfter) < min(maxExpiryNotice, c.current.Leaf.NotAfter.Sub(c.current.Leaf.NotBefore)/4):
		warning = fmt.Sprintf("the API certificate is valid only until %s, when %q in its chain expires: replace api.tls_certificate_file and api.tls_key_file", expiry, ending.Subject)
	}
	if warning != "" && warning != c.warning {
		c.logger.Warn("the API certificate needs attention", "reason", warning)
	}
	c.loadedAt, c.warning = time.Now(), warning
	return c.current, warning
}

// findLimitingCertificates returns the elements of chain whose validity starts last and ends first.
func findLimitingCertificates(chain *tls.Certificate) (starting, ending *x509.Certificate) {
	starting, ending = chain.Leaf, chain.Leaf
	for _, encoded := range chain.Certificate {
		if element, err := x509.ParseCertificate(encoded); err == nil { // One that Go cannot parse has no known validity.
			if element.NotBefore.After(starting.NotBefore) {
				starting = element
			}
			if element.NotAfter.Before(ending.NotAfter) {
				ending = element
			}
		}
	}
	return starting, ending
}

func checkValidity(chain *tls.Certificate) error {
	starting, ending := findLimitingCertificates(chain)
	if now := time.Now(); now.Before(starting.NotBefore) || now.After(ending.NotAfter) {
		return fmt.Errorf("the certificate in api.tls_certificate_file is valid only from %s until %s", starting.NotBefore.UTC().Format(time.RFC3339), ending.NotAfter.UTC().Format(time.RFC3339))
	}
	return nil
}

// NewExpiryGauge returns the metric for the end of the validity of c, which may be nil.
func (c *Certificate) NewExpiryGauge() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "lindqvist_api_certificate_expiry_timestamp_seconds", Help: "The end of the API certificate chain's validity, in Unix time. Infinite without TLS."}
	return prometheus.NewGaugeFunc(options, func() float64 {
		if c == nil {
			return math.Inf(1)
		}
		current, _ := c.RefreshCertificate()
		_, ending := findLimitingCertificates(current)
		return float64(ending.NotAfter.Unix())
	})
}
