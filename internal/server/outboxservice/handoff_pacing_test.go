package outboxservice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The recipient takes only 256 attempts of a retired key at once, and the sender backs off for every attempt that it has sent.
func TestFirstHandoffOfEachAttemptIsAdoptedAfterAChangeOfThePaymentKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const attemptCount, maxRoundCount = 600, 5
		secondary := newFixture(t)
		transfers := newTransfers(1, attemptCount, 0)
		for index := range transfers {
			transfers[index].ExpiresAtMs = secondary.getExpiryMs(rotationSlot - 1)
		}
		for _, result := range secondary.submitOperations(transfers...) {
			require.NoError(t, result.Err)
		}
		primary, handedOff := newRotatedFixture(t), map[protocol.OperationID]bool{}
		for range maxRoundCount {
			batches, err := secondary.TakeHandoffBatches(true)
			require.NoError(t, err)
			for _, batch := range batches {
				require.Equal(t, len(batch.Operations), primary.countAdopted(batch))
				for index := range batch.Operations {
					handedOff[batch.Operations[index].ID] = true
				}
				primary.commitBatches(1)
				for deadline := time.Now().Add(testTimeout); primary.CountPending() > 0; requireBeforeDeadline(t, deadline) {
					primary.commitBatches(1, primary.receiveMarker())
				}
			}
			time.Sleep(time.Second)
		}
		require.Len(t, handedOff, attemptCount)
	})
}
