package outboxservice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// The sender backs off for every attempt that it has sent.
func TestFirstHandoffOfEachAttemptIsAdopted(t *testing.T) {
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
		primary, handedOff := newFixture(t), map[protocol.OperationID]bool{}
		time.Sleep(rotationSlot * primary.config.Network.GetSlotDuration())
		primary.commitBatches(rotationSlot)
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
					primary.commitBatches(1, primary.receiveExpiry())
				}
			}
			time.Sleep(time.Second)
		}
		require.Len(t, handedOff, attemptCount)
	})
}

func TestReplacedNodeNamesTheRepeatAtAnotherNode(t *testing.T) {
	f := newFixture(t)
	stranded := newTransfer(1, 5, 0)
	requireResults(t, f.submitOperations(stranded), outbox.StatusPending)
	_, err := f.TakeHandoffBatches(true)
	require.NoError(t, err)
	requireResults(t, append(f.lookUpOperation(stranded), f.submitOperations(stranded, newTransfer(2, 5, 0))...),
		outbox.ErrNodeRemoved, outbox.ErrNodeRemoved, outbox.ErrNodeRemoved)
	f.commitBatches(1) // Only a listed node gets commits.
	requireResults(t, f.lookUpOperation(stranded), outbox.StatusPending)
}

func TestIsolatedNodeOfSeveralNamesTheRepeatAtAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		diff := f.buildDiff(1)
		diff.Configuration = new(*diff.Configuration)
		secondary := diff.Configuration.Members[0].NewSecondary(1, "127.0.0.1:1", protocol.PublicKey{1}, protocol.PublicKey{2})
		diff.Configuration.Members = append(diff.Configuration.Members.Clone(), new(secondary))
		stranded := newTransfer(1, 5, 0)
		requireResults(t, f.submitOperations(stranded), outbox.StatusPending)
		requireError(t, nil, f.stopService())
		f.storeDiff(diff)
		time.Sleep(8 * 24 * time.Hour)
		f.startService()
		requireResults(t, f.lookUpOperation(stranded), outbox.ErrNodeIsolated)
	})
}
