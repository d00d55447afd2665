package outboxservice

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestAttemptOutsideTheIndexIsNotReportedExpired(t *testing.T) {
	pruned := &statestore.PrunedError{}
	f := newFixture(t, func(config *Config) { config.Store.(*fixture).expiryErr = pruned })
	results := f.submitOperations(newTransfer(1, 5, f.getExpiryMs(5)))
	f.commitBatches(10)
	requireError(t, pruned, f.waitForResults(results)[0].Err)
	if expiries, err := f.ReadExpiries(0, 10); len(expiries) != 0 || err != nil {
		t.Fatalf("expiries %+v and the error %v, expected none", expiries, err)
	}
	requireResults(t, f.submitOperations(newTransfer(2, 5, 0)), outbox.StatusPending)
}
