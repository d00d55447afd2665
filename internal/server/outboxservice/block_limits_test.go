package outboxservice

import (
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestBatchWithMoreSignaturesThanABlockIsRefused(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.Network.GetCurrentEpoch().Parameters.MaxBlockSignatures = 0 })
	results := f.submitSigned(newTransfer(1, 5, f.getExpiryMs(9999)))
	requireResults(t, results, outbox.ErrInvalidOperation)
	if actual, expected := results[0].Err.Error(), "a block holds at most 0"; !strings.Contains(actual, expected) {
		t.Fatalf("the error is %q, expected it to contain %q", actual, expected)
	}
}
