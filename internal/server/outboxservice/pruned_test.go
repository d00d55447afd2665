package outboxservice

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// newUnindexedFixture returns a fixture whose store lacks every ID before slot 1 while its hasGap is set, and counts its look-ups.
func newUnindexedFixture(t *testing.T, acceptsUnverifiableIDs bool) (*fixture, *atomic.Int64) {
	var lookupCount atomic.Int64
	return newFixture(t, func(config *Config) {
		f := config.Store.(*fixture)
		config.AcceptsUnverifiableIDs = acceptsUnverifiableIDs
		f.adjustResolution = func(resolution *ledger.IDResolution) {
			if lookupCount.Add(1); f.hasGap.Load() {
				resolution.Missing, resolution.FirstKnownPosition, resolution.FirstKnownSlot = ledger.ErrPruned, 1, 1
			}
		}
	}), &lookupCount
}

func (f *fixture) newExpiringTransfers(count uint64) (transfers []protocol.Operation) {
	for number := range count {
		transfers = append(transfers, newTransfer(number+1, 5, f.getExpiryMs(5)))
	}
	return transfers
}

func TestAttemptOutsideTheIndexIsNotReportedExpired(t *testing.T) {
	f, _ := newUnindexedFixture(t, true)
	results := f.submitOperations(f.newExpiringTransfers(3)...)
	f.hasGap.Store(true)
	f.commitBatches(10)
	requireResults(t, f.waitForResults(results), ledger.ErrPruned, ledger.ErrPruned, ledger.ErrPruned)
	if expiries, err := f.ReadExpiries(0, 10); len(expiries) != 0 || err != nil {
		t.Fatalf("expiries %+v and the error %v, expected none", expiries, err)
	}
	require.Len(t, f.unknownOutcomeWrites, 1)
	require.Len(t, f.unknownOutcomeWrites[0], len(results))
	requireResults(t, f.submitOperations(newTransfer(9, 5, 0)), outbox.StatusPending)
}

func TestRecordsThatAwaitABackfillCostNoWriteAndNoRepeatedLookup(t *testing.T) {
	f, lookupCount := newUnindexedFixture(t, false)
	f.submitOperations(f.newExpiringTransfers(100)...)
	f.hasGap.Store(true)
	f.storeDiff(f.buildDiff(10))
	f.restartAfterPowerLoss()
	expectedCount := lookupCount.Load()
	for range 5 {
		f.commitBatches(1)
	}
	require.Equal(t, expectedCount, lookupCount.Load())
	require.Empty(t, f.unknownOutcomeWrites)
	require.Len(t, f.ListPendingTransfers(), 100)
}
