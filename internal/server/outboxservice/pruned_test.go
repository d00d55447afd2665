package outboxservice

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// newUnindexedFixture returns a fixture whose store lacks every ID before slot 1 while its hasGap is set, and counts its look-ups.
func newUnindexedFixture(t *testing.T, adjustments ...func(*Config)) (*fixture, *atomic.Int64) {
	var lookupCount atomic.Int64
	return newFixture(t, append(adjustments, func(config *Config) {
		f := config.Store.(*fixture)
		f.adjustResolution = func(resolution *ledger.IDResolution) {
			if lookupCount.Add(1); f.hasGap.Load() {
				resolution.Missing, resolution.FirstKnownPosition, resolution.FirstKnownSlot = ledger.ErrPruned, 1, 1
			}
		}
	})...), &lookupCount
}

func (f *fixture) newExpiringTransfers(count uint64) (transfers []protocol.Operation) {
	for number := range count {
		transfers = append(transfers, newTransfer(number+1, 5, f.getExpiryMs(5)))
	}
	return transfers
}

func TestAttemptOutsideTheIndexIsNotReportedExpired(t *testing.T) {
	f, _ := newUnindexedFixture(t)
	transfers := f.newExpiringTransfers(3)
	for index := range transfers {
		transfers[index].Member = 2
	}
	results := f.submitSigned(transfers...)
	f.hasGap.Store(true)
	f.commitBatches(10)
	requireResults(t, f.waitForResults(results), ledger.ErrPruned, ledger.ErrPruned, ledger.ErrPruned)
	if expiries, err := f.ReadExpiries(0, 10); len(expiries) != 0 || err != nil {
		t.Fatalf("expiries %+v and the error %v, expected none", expiries, err)
	}
	require.Len(t, f.unknownOutcomeWrites, 1)
	require.Len(t, f.unknownOutcomeWrites[0], len(results))
	f.requireEmpty()
}

func TestRecordsThatAwaitABackfillCostNoWriteAndNoRepeatedLookup(t *testing.T) {
	f, lookupCount := newUnindexedFixture(t)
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

func TestNodeWithoutOlderIDsAdmitsOnlyIDsDatedAfterItsGap(t *testing.T) {
	submitIDs := func(f *fixture, member protocol.MemberIndex) (results []outbox.Result) {
		f.hasGap.Store(true)
		f.commitBatches(2)
		transfer, minTimeMs := protocoltest.NewTransfer(1, member, 1, 5, f.getExpiryMs(50)), f.getExpiryMs(1)+f.config.Network.Timing.MaxLifetimeMs
		for _, transfer.ID = range []protocol.OperationID{
			transfer.ID, protocol.SetIDTime(transfer.ID, minTimeMs-1), protocol.SetIDTime(transfer.ID, minTimeMs),
		} {
			results = append(results, f.SubmitBatch(t.Context(), f.signAtHead(protocoltest.GetSigner(member, "payment"), transfer), outbox.SubmitOptions{})...)
		}
		return results
	}
	f, _ := newUnindexedFixture(t)
	requireResults(t, submitIDs(f, 0), outbox.ErrHistoryGap, outbox.ErrHistoryGap, outbox.StatusPending)
	requireResults(t, submitIDs(f, 2), ledger.ErrPruned, ledger.ErrPruned, outbox.StatusPending)
	f, _ = newUnindexedFixture(t, selectVersion3)
	requireResults(t, submitIDs(f, 0), outbox.ErrHistoryGap, outbox.ErrHistoryGap, outbox.ErrHistoryGap)
	requireResults(t, submitIDs(f, 2), ledger.ErrPruned, outbox.ErrUndetermined, outbox.ErrUndetermined)
}

func TestIDDatedBeyondTheMaximumLifetimeIsRefused(t *testing.T) {
	f := newFixture(t)
	transfer := newTransfer(1, 5, f.getExpiryMs(50))
	transfer.ID = protocol.SetIDTime(transfer.ID, f.getExpiryMs(0)+2*f.config.Network.Timing.MaxLifetimeMs)
	requireResults(t, append(f.submitOperations(transfer), f.submitSigned(transfer)...), outbox.ErrIDAhead, outbox.ErrIDAhead)
	f.requireEmpty()
}
