package outboxservice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func (f *fixture) signWithoutAuthority(operations ...protocol.Operation) *protocol.Batch {
	batch, err := protocol.SignBatch(f.config.Network.GenesisHash, protocoltest.GetSigner(0, "other"), protocol.Reference{}, operations)
	require.NoError(f.t, err)
	return batch
}

func TestBatchWithoutAuthorityIsNotQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		transfer := newTransfer(1, 5, f.getExpiryMs(1))
		time.Sleep(time.Second)
		require.True(t, f.machine.IsForwarded(f.signBatch(transfer)))
		require.False(t, f.machine.IsForwarded(f.signWithoutAuthority(transfer)))
	})
}

func TestBatchWithoutAuthorityLeavesAPendingAttemptAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		transfer := newTransfer(1, 5, f.getExpiryMs(3))
		results := make(chan []outbox.Result, 1)
		go func() {
			results <- f.Submit(t.Context(), []protocol.Operation{transfer}, outbox.SubmitOptions{WaitTimeout: time.Minute})
		}()
		receiveValue(t, f.sent)
		requireError(t, outbox.ErrUnauthorized, f.SubmitBatch(t.Context(), f.signWithoutAuthority(newTransfer(1, 5, f.getExpiryMs(100))), outbox.SubmitOptions{})[0].Err)
		f.commitBatches(5)
		f.commitBatches(1, f.receiveExpiry())
		requireResults(t, receiveValue(t, results), outbox.StatusExpired)
	})
}

func TestReplayingPeerNeitherFillsACommitNorDisplacesAnotherPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operationCount = 100
		f := newFixture(t)
		time.Sleep(time.Second)
		signExpired := func(firstNumber, count int) *protocol.Batch {
			transfers := make([]protocol.Operation, count)
			for index := range transfers {
				transfers[index] = newTransfer(uint64(firstNumber+index), 5, f.getExpiryMs(1))
			}
			return f.signBatch(transfers...)
		}
		for index := range 100 {
			f.HandleBatches(2, []*protocol.Batch{signExpired(2+index*operationCount, operationCount)})
		}
		honest := signExpired(1, 1)
		f.HandleBatches(1, []*protocol.Batch{honest})
		taken := f.forwarded.TakeBatches()
		require.Contains(t, taken, honest)
		require.LessOrEqual(t, len(taken), 1+protocol.MaxBatchOperationCount/operationCount)
	})
}
