package outboxservice

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func newTransfers(firstNumber uint64, count, memoSizeBytes int) []protocol.Operation {
	operations := make([]protocol.Operation, count)
	for index := range operations {
		operations[index] = newTransfer(firstNumber+uint64(index), 5, 0)
		operations[index].Memo = make([]byte, memoSizeBytes)
	}
	return operations
}

// commitSent commits what the router sends until the ledger has ledgerSize entries.
func (f *fixture) commitSent(ledgerSize int) {
	for deadline := time.Now().Add(testTimeout); f.GetHead().Checkpoint.LedgerSize < uint64(ledgerSize); requireBeforeDeadline(f.t, deadline) {
		f.commitBatches(1, receiveValue(f.t, f.sent))
	}
}

func TestPowerLossKeepsEverythingAcknowledged(t *testing.T) {
	f := newFixture(t)
	f.submitOperations(newTransfer(0, 5, 0))
	finalBatch := receiveValue(t, f.sent)
	f.storeDiff(f.buildDiff(1, finalBatch))
	acknowledged := make(chan protocol.OperationKey, 1000)
	var workers sync.WaitGroup
	for worker := range uint64(8) {
		workers.Go(func() {
			for number := worker*100 + 1; number <= worker*100+100; number++ {
				operation := newTransfer(number, 5, f.getExpiryMs(9999))
				if worker%2 == 0 {
					if f.submitOperations(operation)[0].Err == nil {
						acknowledged <- operation.GetKey()
					}
				} else if operation.Member = 2; f.submitSigned(operation)[0].Err == nil {
					acknowledged <- operation.GetKey()
				}
			}
		})
	}
	expected := map[protocol.OperationKey]bool{}
	for len(expected) < 200 {
		expected[receiveValue(t, acknowledged)] = true
	}
	f.config.FS = f.fs.CrashClone(vfs.CrashCloneCfg{})
	requireError(t, nil, f.stopService())
	workers.Wait()
	f.startService()
	for deadline := time.Now().Add(testTimeout); len(expected) > 0; requireBeforeDeadline(t, deadline) {
		for _, operation := range receiveValue(t, f.sent).Operations {
			if delete(expected, operation.GetKey()); operation.Hash == finalBatch.Operations[0].Hash {
				t.Fatal("a final operation was resent")
			}
		}
	}
}

func TestNothingIsSentOrAcknowledgedBeforeSync(t *testing.T) {
	var isFailing atomic.Bool
	syncStarted, syncReleased := make(chan struct{}, 1), make(chan struct{})
	f := newFixture(t, func(config *Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind != errorfs.OpFileSync && operation.Kind != errorfs.OpFileSyncData) || !isFailing.CompareAndSwap(true, false) {
				return nil
			}
			syncStarted <- struct{}{}
			<-syncReleased
			return errorfs.ErrInjected
		}))
	})
	isFailing.Store(true)
	results := make(chan []outbox.Result)
	go func() { results <- f.submitOperations(newTransfer(1, 5, 0)) }()
	receiveValue(t, syncStarted)
	ctx, cancel := context.WithTimeout(t.Context(), 10*f.config.Network.GetSlotDuration())
	defer cancel()
	repeat := f.Submit(ctx, []protocol.Operation{newTransfer(1, 5, 0)}, outbox.SubmitOptions{})
	close(syncReleased)
	requireResults(t, slices.Concat(repeat, receiveValue(t, results), f.submitOperations(newTransfer(2, 5, 0))), outbox.ErrInterrupted, outbox.ErrInterrupted, outbox.ErrInterrupted)
	if err := f.stopService(); !errors.Is(err, errorfs.ErrInjected) || len(f.sent) > 0 {
		t.Fatalf("expected the fsync error and no message, actual %v and %d batches", err, len(f.sent))
	}
}

func TestLogIsTruncatedOnlyBehindPendingOperations(t *testing.T) {
	// A segment can exceed its size by one record, and another record must follow.
	const transferCount = (segmentSizeBytes + 512<<10) / 2000
	f := newFixture(t)
	submitAndCommit := func(round int) {
		f.submitOperations(newTransfers(uint64(round*transferCount), transferCount, 2000)...)
		for deadline := time.Now().Add(testTimeout); f.GetHead().Checkpoint.LedgerSize < uint64((round+1)*transferCount+round); requireBeforeDeadline(t, deadline) { // Round 1 follows one marker.
			if batch := receiveValue(t, f.sent); batch.Member == 0 {
				f.commitBatches(1, batch)
			}
		}
	}
	// A power loss could undo a wrong deletion, so the service stops cleanly, after its last truncation.
	restartService := func() {
		requireError(t, nil, f.stopService())
		f.startService()
	}
	pending := protocoltest.NewTransfer(1, 2, 1, 5, f.getExpiryMs(5000))
	f.submitSigned(pending)
	submitAndCommit(0)
	restartService()
	if state, isFound, _ := f.GetState(pending.GetKey()); !isFound || state.Status != outbox.StatusPending {
		t.Fatalf("expected the first operation to stay pending, actual %+v", state)
	}
	f.commitBatches(5000)
	restartService() // An attempt that waits for its marker keeps its segment too.
	f.commitBatches(1, f.signMarker(pending))
	submitAndCommit(1)
	requireError(t, nil, f.stopService())
	if names, err := f.fs.List("outbox/log"); err != nil || len(names) != 1 {
		t.Fatalf("expected only the last segment, actual %v and error %v", names, err)
	}
	f.startService()
	if state, _, _ := f.GetState(pending.GetKey()); state.Status != outbox.StatusExpired {
		t.Fatalf("expected the expiry to outlast its segment, actual %+v", state)
	}
}

// BenchmarkTransferLifecycle reports the time of one 500-byte transfer from Submit to its result.
// It includes the wait for the last slot, and the fixture's store and in-memory disk.
func BenchmarkTransferLifecycle(b *testing.B) {
	const transferCount = 20_000
	f, round := newFixture(b), 0
	var submitTime time.Duration
	for ; b.Loop(); round++ {
		operations, startTime := newTransfers(uint64(round*transferCount), transferCount, 450), time.Now()
		results := f.submitOperations(operations...)
		submitTime += time.Since(startTime)
		f.commitSent((round + 1) * transferCount)
		f.waitForResults(results)
		clear(f.entries)
	}
	b.ReportMetric(float64(submitTime.Nanoseconds())/float64(round*transferCount), "submit-ns/transfer")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(round*transferCount), "ns/transfer")
}
