package outboxservice

import (
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestBatchWithMoreSignaturesThanABlockIsRefused(t *testing.T) {
	exchanges := make([]protocol.Operation, 256) // Each has a signature, and so has the batch.
	f := newFixture(t, func(config *Config) { config.Network.GetCurrentEpoch().Parameters.MaxBlockSignatures = 0 })
	for index := range exchanges {
		exchanges[index] = newTransfer(uint64(index), 5, f.getExpiryMs(9999))
	}
	batch := f.signBatch(exchanges...)
	for index := range batch.Operations {
		batch.Operations[index].Kind = protocol.KindExchange
	}
	results := f.SubmitBatch(t.Context(), batch, outbox.SubmitOptions{})[:1]
	requireResults(t, results, outbox.ErrInvalidOperation)
	if actual, expected := results[0].Err.Error(), "a block holds at most 256"; !strings.Contains(actual, expected) {
		t.Fatalf("the error is %q, expected it to contain %q", actual, expected)
	}
}
