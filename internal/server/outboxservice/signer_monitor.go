package outboxservice

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxSigningDelay is the longest wait for a signature during which the node accepts new operations.
	maxSigningDelay = 2 * time.Second
	// signatureTimeout is longer, so that accepted operations get through a signer that is merely slow.
	signatureTimeout = 10 * time.Second
	// An unused signer is probed every probeInterval, and a failed one every failedProbeInterval.
	probeInterval       = 5 * time.Second
	failedProbeInterval = 500 * time.Millisecond
)

var errSlowSigner = fmt.Errorf("a signature takes longer than %s", maxSigningDelay)

// signerState is the result of a request to an external signer.
type signerState struct {
	err  error
	time time.Time
}

// monitoredSigner is a protocol.ExternalSigner that retains the result of its latest request.
type monitoredSigner struct {
	protocol.ExternalSigner
	state     atomic.Pointer[signerState]
	durations prometheus.Observer
	logger    *slog.Logger
}

func (m *monitoredSigner) RequestSignature(ctx context.Context, message []byte) (protocol.Signature, error) {
	requestCtx, cancel := context.WithTimeout(ctx, signatureTimeout)
	defer cancel()
	startTime, timer := time.Now(), time.AfterFunc(maxSigningDelay, func() { m.recordResult(errSlowSigner) })
	signature, err := m.ExternalSigner.RequestSignature(requestCtx, message)
	m.durations.Observe(time.Since(startTime).Seconds())
	if isTimely := timer.Stop(); ctx.Err() == nil && (isTimely || err != nil) {
		m.recordResult(err)
	}
	return signature, err
}

func (m *monitoredSigner) recordResult(err error) {
	switch previous := m.state.Swap(&signerState{err, time.Now()}); {
	case err != nil && (previous == nil || previous.err == nil):
		m.logger.Warn("the external signer is unavailable", "key", m.GetPublicKey(), "error", err)
	case err == nil && (previous == nil || previous.err != nil):
		m.logger.Info("the external signer is available", "key", m.GetPublicKey())
	}
}

// getFault returns nil before the first result, because an accepted operation can wait for the signer.
func (m *monitoredSigner) getFault() error {
	if state := m.state.Load(); state != nil {
		return state.err
	}
	return nil
}

func (m *monitoredSigner) runProbes(ctx context.Context, genesisHash protocol.Hash) {
	for ticks := time.Tick(failedProbeInterval); ; {
		if state := m.state.Load(); state == nil || state.err != nil || time.Since(state.time) >= probeInterval {
			_, _ = m.RequestSignature(ctx, protocol.BuildSignedMessage(protocol.DomainProbe, genesisHash, nil)) // It records the result.
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
