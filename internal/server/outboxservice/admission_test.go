package outboxservice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestOverloadRefusesOnlyAHighLoadAndOnlyWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 1000
		f := newFixture(t, func(config *Config) { config.MinCapacity = 200_000 })
		time.Sleep(time.Second)
		// These blocks are not final, and exceed the window.
		batch := f.signBatch(newTransfers(5000, 100, 2000)...)
		for producer := range protocol.MemberIndex(4) {
			header := &protocol.Header{Producer: producer, Slot: f.config.Network.GetSlotAt(time.Now())}
			f.HandleBlock(&protocol.Block{Header: header, Batches: []*protocol.Batch{batch, batch, batch, batch}})
			time.Sleep(100 * time.Millisecond)
		}
		for number := range uint64(100) {
			time.Sleep(10 * time.Millisecond)
			requireResults(t, f.submitOperations(newTransfer(number, 5, 0)), outbox.StatusPending)
		}
		requireResults(t, f.submitOperations(newTransfers(1000, fileCount, 2000)...)[fileCount-1:], outbox.StatusPending)
		requireResults(t, f.submitOperations(newTransfer(100, 5, 0), newTransfer(1, 5, 0)), outbox.ErrOverloaded, outbox.StatusPending)
		requireResults(t, f.submitGovernance(0), outbox.StatusPending)
		f.commitBatches(f.config.Network.GetSlotAt(time.Now()) - f.GetHead().Checkpoint.Slot)
		for range 100 {
			f.HandleBlock(&protocol.Block{Header: &protocol.Header{Slot: f.GetHead().Checkpoint.Slot + 1}})
		}
		time.Sleep(3 * time.Second)
		requireResults(t, f.submitOperations(newTransfer(100, 5, 0)), outbox.StatusPending)
	})
}

func TestLowQuotaAtMostProducersRefusesPayments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for producer, expected := range []any{outbox.StatusPending, outbox.StatusPending, outbox.ErrOverloaded} {
			time.Sleep(time.Second)
			notice := submission.QuotaNotice{Producer: protocol.MemberIndex(producer), QuotaMessage: submission.QuotaMessage{Delay: 5 * time.Second}}
			f.HandleConditions(submission.Conditions{}, []submission.QuotaNotice{notice})
			synctest.Wait()
			requireResults(t, f.submitOperations(newTransfer(uint64(producer), 5, 0)), expected)
		}
		requireResults(t, f.submitGovernance(0), outbox.StatusPending)
		time.Sleep(5 * time.Second)
		requireResults(t, f.submitOperations(newTransfer(9, 5, 0)), outbox.StatusPending)
	})
}

func TestDecisionsDoNotUseThePeakRateAndNoRevocationIsRefusedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		const countAboveBurst = 41_000
		incoming, decisions := protocoltest.NewTransfer(1, 1, 0, 5, 0), make([]protocol.Operation, countAboveBurst)
		for index := range decisions {
			decisions[index] = protocoltest.NewLinked(uint64(2*countAboveBurst+index), protocol.KindAcceptance, protocol.NewOriginal(&incoming, 0), nil)
		}
		f.submitOperations(decisions...)
		require.NoError(t, f.CheckFairShare())
		f.submitOperations(newTransfers(1, countAboveBurst, 0)...)
		require.ErrorIs(t, f.CheckFairShare(), outbox.ErrOverloaded)
		requireResults(t, f.submitOperations(protocol.Operation{Kind: protocol.KindTokenRevocation, ID: protocol.OperationID{0xff}}), outbox.StatusPending)
	})
}
