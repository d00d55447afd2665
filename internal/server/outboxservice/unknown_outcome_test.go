package outboxservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestExpiredAttemptThatAGapMayHoldIsNeitherPendingNorAbsent(t *testing.T) {
	lifetimeInGap, _ := newUnindexedFixture(t)
	for _, f := range []*fixture{newFixture(t), lifetimeInGap} {
		transfer := newTransfer(1, 5, f.getExpiryMs(5))
		f.submitOperations(transfer)
		f.hasGap.Store(true)
		f.commitBatches(10)
		requireResults(t, append(f.lookUpOperation(transfer), f.submitOperations(transfer)...), outbox.ErrOutcomeUnknown, outbox.ErrOutcomeUnknown)
		f.restartAfterPowerLoss()
		requireResults(t, f.lookUpOperation(transfer), outbox.ErrOutcomeUnknown)
		f.hasGap.Store(false)
		f.commitBatches(1)
		f.commitBatches(1, f.receiveExpiry())
		requireResults(t, f.lookUpOperation(transfer), outbox.StatusExpired)
	}
}

func TestAttemptsThatAwaitHistoryDoNotPreventLogTruncation(t *testing.T) {
	const transferCount, roundCount = (segmentSizeBytes + 512<<10) / 2000, 4
	f, _ := newUnindexedFixture(t)
	awaiting := f.newExpiringTransfers(3)
	f.submitOperations(awaiting[0])
	f.submitSigned(awaiting[1:]...)
	f.hasGap.Store(true)
	f.commitBatches(10)
	minIDTimeMs := f.getExpiryMs(1) + f.config.Network.Timing.MaxLifetimeMs
	for round := range uint64(roundCount) {
		f.restartAfterPowerLoss() // It also resets the peak rate.
		transfers := newTransfers((round+1)*transferCount, transferCount, 2000)
		for index := range transfers {
			transfers[index].ID, transfers[index].ExpiresAtMs = protocol.SetIDTime(transfers[index].ID, minIDTimeMs), minIDTimeMs
		}
		require.NoError(t, f.submitOperations(transfers...)[0].Err)
		for deadline := time.Now().Add(testTimeout); len(f.ListPendingTransfers()) > len(awaiting); requireBeforeDeadline(t, deadline) {
			if batch := receiveValue(t, f.sent); batch.Operations[0].ExpiresAtMs == minIDTimeMs {
				f.commitBatches(1, batch)
			}
		}
	}
	require.NoError(t, f.stopService())
	names, err := f.fs.List("outbox/log")
	require.NoError(t, err)
	f.startService()
	require.Less(t, len(names), roundCount)
	for _, transfer := range awaiting {
		requireResults(t, f.lookUpOperation(transfer), outbox.ErrOutcomeUnknown)
	}
}
