package outboxservice

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// blockingSigner counts its requests, and answers them once released is closed.
type blockingSigner struct {
	delayedSigner
	requestCount atomic.Int64
	released     chan struct{}
}

func (b *blockingSigner) RequestSignature(ctx context.Context, message []byte) (protocol.Signature, error) {
	b.requestCount.Add(1)
	select {
	case <-b.released:
	case <-ctx.Done():
	}
	return b.Sign(message), ctx.Err()
}

func TestOnlyAFewPermittedCounterLegsReachTheSigner(t *testing.T) {
	t.Parallel()
	signer := &blockingSigner{delayedSigner: delayedSigner{Signer: protocoltest.GetSigner(0, "payment")}, released: make(chan struct{})}
	f := newFixture(t, func(config *Config) { config.PaymentSigner = signer })
	signLeg := func(refusal error) error {
		exchange := protocol.Operation{Kind: protocol.KindExchange, Member: 1, ExpiresAtMs: f.getExpiryMs(10_000)}
		_, err := f.SignCounterLeg(exchange, protocol.CounterLeg{Amount: 5}, protocol.Hash{}, func(bool, bool) error { return refusal })
		return err
	}
	refusal := errors.New("the limit is exceeded")
	require.ErrorIs(t, signLeg(refusal), refusal)
	require.Zero(t, signer.requestCount.Load())

	const excessCount = 20
	results := make(chan error)
	for range maxConcurrentLegSignatures + excessCount {
		go func() { results <- signLeg(nil) }()
	}
	for range excessCount {
		require.ErrorIs(t, <-results, outbox.ErrOverloaded)
	}
	require.EqualValues(t, maxConcurrentLegSignatures, signer.requestCount.Load())
	close(signer.released)
	for range maxConcurrentLegSignatures {
		require.NoError(t, <-results)
	}
}
