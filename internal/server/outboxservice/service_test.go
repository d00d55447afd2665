package outboxservice

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestRepeatsAndConflicts(t *testing.T) {
	f, refusal := newFixture(t), errors.New("refused")
	results := f.submitOperations(newTransfer(1, 5, 0), newTransfer(1, 5, f.getExpiryMs(99)), newTransfer(1, 6, 0), newTransfer(2, 0, 0))
	requireResults(t, results, outbox.StatusPending, outbox.StatusPending, outbox.ErrConflict, outbox.StatusPending)
	requireResults(t, f.Submit(t.Context(), []protocol.Operation{newTransfer(1, 5, 0), newTransfer(3, 5, 0)}, outbox.SubmitOptions{Refusal: refusal}), outbox.StatusPending, refusal)
	batch := receiveValue(t, f.sent)
	if expected := f.getExpiryMs(0) + f.head.Configuration.Parameters.DefaultLifetimeMs; len(batch.Operations) != 2 || batch.Operations[0].ExpiresAtMs != expected {
		t.Fatalf("expected 2 operations that expire at %d, actual %+v", expected, batch.Operations)
	}
	requireError(t, nil, f.config.Network.Verify(batch))
	f.commitBatches(1, f.signBatch(protocoltest.NewTransfer(1, 2, 1, 5, 1)), batch, f.signBatch(newTransfer(9, 1, 1)))
	requireResults(t, f.waitForResults(results), outbox.StatusFinal, outbox.StatusFinal, outbox.ErrConflict, outbox.StatusRejected)
	if results[0].Position != 1 || results[3].Position != 2 || results[3].Outcome != protocol.OutcomeZeroAmount {
		t.Fatalf("expected positions 1 and 2, actual %+v", results)
	}
	requireResults(t, f.submitOperations(newTransfer(1, 5, 1), newTransfer(1, 6, 0), newTransfer(3, 5, 0)), outbox.StatusFinal, outbox.ErrConflict, outbox.StatusPending)
}

func TestInvalidOperationsAreRefusedIndividually(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.GetTime = func() time.Time { return config.Network.GetSlotTime(100) } })
	f.commitBatches(100)
	badName, governance, exchange := newTransfer(4, 1, 0), newTransfer(5, 1, 0), newTransfer(6, 1, 0)
	badName.DebitAccount, governance.Kind = []byte("a b"), protocol.KindGovernance
	exchange.Kind, exchange.Payload = protocol.KindExchange, (&protocol.CounterLeg{Key: f.config.PaymentSigner.GetPublicKey()}).AppendTo(nil)
	maxExpiryMs := f.getExpiryMs(100) + f.config.Network.Timing.MaxLifetimeMs
	requireResults(t, f.submitOperations(newTransfer(1, 1, f.getExpiryMs(99)), newTransfer(2, 1, maxExpiryMs+1), newTransfer(3, 1, -5), badName,
		governance, exchange, protocoltest.NewTransfer(7, 1, 0, 1, 0), newTransfer(1, 2, maxExpiryMs)),
		outbox.ErrInvalidExpiry, outbox.ErrInvalidExpiry, outbox.ErrInvalidExpiry, outbox.ErrInvalidOperation, outbox.ErrUnauthorized, outbox.ErrInvalidOperation, outbox.ErrUnauthorized, outbox.StatusPending)
	f.HandleBlock(&protocol.Block{Header: &protocol.Header{Slot: 1_000_000}})
	requireResults(t, f.submitOperations(newTransfer(8, 1, 0)), outbox.ErrOverloaded)

	keyless := newFixture(t, func(config *Config) { config.PaymentSigner = nil })
	requireResults(t, keyless.submitOperations(newTransfer(1, 1, 0)), outbox.ErrNoPaymentKey)
	requireResults(t, keyless.submitSigned(newTransfer(1, 1, keyless.getExpiryMs(9))), outbox.StatusPending)
}

func TestWaiterGetsConflictIfOtherContentConsumesID(t *testing.T) {
	f := newFixture(t)
	results := f.submitOperations(newTransfer(1, 5, 0), newTransfer(2, 5, 0))
	f.commitBatches(1, f.signBatch(newTransfer(1, 6, f.getExpiryMs(9)), newTransfer(2, 5, f.getExpiryMs(9))))
	requireResults(t, f.waitForResults(results), outbox.ErrConflict, outbox.StatusFinal)
}

func TestMemosAreComparedAsPlaintext(t *testing.T) {
	f := newFixture(t)
	sealTransfer := func(debtor protocol.MemberIndex, plaintext string) protocol.Operation {
		operation, members := protocoltest.NewTransfer(1, debtor, 1, 5, f.getExpiryMs(99)), f.head.Configuration.Members
		var err error
		operation.Memo, err = memo.NewSealer(f.config.Network.GenesisHash).Seal(&operation, members[debtor].Keys.Memo, members[1].Keys.Memo, []byte(plaintext))
		requireError(t, nil, err)
		return operation
	}
	requireResults(t, f.submitOperations(sealTransfer(0, "a"), sealTransfer(0, "a"), sealTransfer(0, "b"), newTransfer(1, 5, 0)),
		outbox.StatusPending, outbox.StatusPending, outbox.ErrConflict, outbox.ErrConflict)
	foreign := f.submitSigned(sealTransfer(2, "a"))
	f.commitBatches(1, f.signBatch(sealTransfer(2, "b")))
	requireResults(t, f.waitForResults(foreign), outbox.ErrUnreadableMemo)
}

func TestTentativeStatusFollowsReorganizations(t *testing.T) {
	f := newFixture(t)
	results := f.submitOperations(newTransfer(1, 5, 0))
	own, foreign := receiveValue(t, f.sent), f.signBatch(protocoltest.NewTransfer(1, 2, 1, 5, 1))
	endedContext, cancel := context.WithCancel(t.Context())
	cancel()
	for _, step := range []struct {
		batches  []*protocol.Batch
		status   outbox.Status
		position uint64
	}{
		{[]*protocol.Batch{own}, outbox.StatusTentative, 0},
		{nil, outbox.StatusPending, 0},
		{[]*protocol.Batch{f.signBatch(newTransfer(1, 6, 1))}, outbox.StatusPending, 0},
		{[]*protocol.Batch{foreign, own}, outbox.StatusTentative, 1},
	} {
		f.HandleTentativeChain([]*ledger.Diff{f.buildDiff(1, step.batches...)})
		f.WaitUntilTerminal(endedContext, results, nil)
		state, _, err := f.GetState(own.Operations[0].GetKey())
		for _, actual := range []outbox.Result{results[0], f.submitOperations(newTransfer(1, 5, 0))[0], {State: state, Err: err}} {
			if actual.Err != nil || actual.Status != step.status || actual.Position != step.position {
				t.Fatalf("expected %v at %d, actual %+v", step.status, step.position, actual)
			}
		}
	}
	foreignKey := foreign.Operations[0].GetKey()
	state, _, err := f.WaitForKey(endedContext, foreignKey)
	requireResults(t, []outbox.Result{{State: state, Err: err}}, outbox.StatusTentative)
	waited := make(chan outbox.Result)
	go func() {
		state, _, err := f.WaitForKey(t.Context(), foreignKey)
		waited <- outbox.Result{State: state, Err: err}
	}()
	f.commitBatches(1, foreign, own)
	requireResults(t, append(f.waitForResults(results), receiveValue(t, waited)), outbox.StatusFinal, outbox.StatusFinal)
}

func TestExpiryIsProvenByCheckpointAndDurable(t *testing.T) {
	f := newFixture(t)
	results := f.submitOperations(newTransfer(1, 5, f.getExpiryMs(10)))
	f.commitBatches(10)
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), outbox.StatusPending)
	f.commitBatches(1)
	f.commitBatches(1, f.receiveExpiry())
	requireResults(t, f.waitForResults(results), outbox.StatusExpired)
	f.restartAfterPowerLoss()
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0), newTransfer(1, 5, f.getExpiryMs(10)), newTransfer(1, 6, 0), newTransfer(1, 5, f.getExpiryMs(20))),
		outbox.StatusExpired, outbox.StatusExpired, outbox.ErrConflict, outbox.StatusExpired)
	f.restartAfterPowerLoss()
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), outbox.StatusExpired)
}

func TestMissedCommitIsRecoveredFromStore(t *testing.T) {
	f := newFixture(t)
	results := f.submitOperations(newTransfer(1, 5, f.getExpiryMs(5)), newTransfer(2, 5, 0))
	f.storeDiff(f.buildDiff(1, receiveValue(t, f.sent)))
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), outbox.StatusFinal)
	f.commitBatches(10)
	requireResults(t, f.waitForResults(results), outbox.StatusFinal, outbox.StatusFinal)
}

func TestSubmitBatchChecks(t *testing.T) {
	f := newFixture(t)
	f.commitBatches(5)
	newForeign := func(number, amount uint64, slot protocol.Slot) protocol.Operation {
		return protocoltest.NewTransfer(number, 2, 1, amount, f.getExpiryMs(slot))
	}
	for expected, adjust := range map[error]func(*protocol.Batch){
		outbox.ErrUnauthorized:     func(batch *protocol.Batch) { batch.Key = f.config.PaymentSigner.GetPublicKey() },
		outbox.ErrUnknownReference: func(batch *protocol.Batch) { batch.Reference.Block = protocol.Hash{1} },
		outbox.ErrReferenceAhead:   func(batch *protocol.Batch) { batch.Reference.Slot = 6 },
	} {
		batch := f.signBatch(newForeign(1, 5, 10))
		adjust(batch)
		requireResults(t, f.SubmitBatch(t.Context(), batch, outbox.SubmitOptions{}), expected)
	}
	first := f.submitSigned(newForeign(1, 5, 10), newForeign(2, 5, 4), newForeign(3, 5, 1_000_000), newForeign(1, 5, 10))
	requireResults(t, first, outbox.StatusPending, outbox.StatusPending, outbox.ErrInvalidExpiry, outbox.StatusPending)
	// Sending either batch could apply the operation that gets a conflict.
	requireResults(t, f.submitSigned(newForeign(1, 6, 10), newForeign(4, 5, 10)), outbox.ErrConflict, outbox.ErrBatchRefused)
	requireResults(t, f.submitSigned(newForeign(4, 6, 10), newForeign(4, 5, 10)), outbox.ErrBatchRefused, outbox.ErrConflict)

	extension := f.signBatch(newForeign(1, 5, 30))
	requireResults(t, f.SubmitBatch(t.Context(), extension, outbox.SubmitOptions{}), outbox.StatusPending)
	f.restartAfterPowerLoss()
	f.commitBatches(10)
	second := f.SubmitBatch(t.Context(), extension, outbox.SubmitOptions{})
	requireResults(t, second, outbox.StatusPending)
	if _, isFound, _ := f.GetState(new(newForeign(3, 5, 0)).GetKey()); isFound {
		t.Fatal("a refused operation was restored")
	}
	f.commitBatches(1, extension)
	requireResults(t, f.waitForResults(second), outbox.StatusFinal)
	requireResults(t, f.submitSigned(newForeign(1, 6, 30), newForeign(4, 5, 30)), outbox.ErrConflict, outbox.StatusPending)
}

func TestConcurrentRepeatsRaceWithCommits(t *testing.T) {
	const workerCount, transferCount = 6, 60
	f := newFixture(t)
	var workers sync.WaitGroup
	var results [workerCount][]outbox.Result
	for worker := range workerCount {
		workers.Go(func() {
			for number := range uint64(transferCount) {
				results[worker] = append(results[worker], f.submitOperations(newTransfer(number, uint64(1+worker%2), 0))...)
			}
		})
	}
	for number := uint64(0); number < transferCount; number += 3 { // Another node's copies.
		f.commitBatches(1, f.signBatch(newTransfer(number, 1, f.getExpiryMs(999))))
	}
	hashes := map[protocol.OperationID]protocol.Hash{}
	for deadline := time.Now().Add(testTimeout); f.GetHead().Checkpoint.LedgerSize < transferCount; requireBeforeDeadline(t, deadline) {
		batch := receiveValue(t, f.sent)
		for _, operation := range batch.Operations {
			if hash, isFound := hashes[operation.ID]; isFound && hash != operation.Hash {
				t.Fatalf("two versions of %s were signed", operation.ID)
			}
			hashes[operation.ID] = operation.Hash
		}
		f.commitBatches(1, batch)
	}
	workers.Wait()
	for worker := range workerCount {
		for number, result := range f.waitForResults(results[worker]) {
			entry, _, _ := f.FindEntry(new(newTransfer(uint64(number), 0, 0)).GetKey())
			if entry.Operation.Amount != uint64(1+worker%2) {
				requireError(t, outbox.ErrConflict, result.Err)
			} else if result.Err == nil && (result.Status != outbox.StatusFinal || result.Position != entry.Position) {
				t.Fatalf("transfer %d: expected final at %d, actual %+v", number, entry.Position, result)
			}
		}
	}
}

func TestSizeLimitRefusesUntilOperationsResolve(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.MaxOperationCount = 2 })
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0), newTransfer(2, 5, 0), newTransfer(3, 5, 0), newTransfer(1, 5, 0)),
		outbox.StatusPending, outbox.StatusPending, outbox.ErrOverloaded, outbox.StatusPending)
	requireResults(t, f.submitSigned(newTransfer(3, 5, f.getExpiryMs(9))), outbox.ErrOverloaded)
	f.commitBatches(1, receiveValue(t, f.sent))
	requireResults(t, f.submitOperations(newTransfer(3, 6, 0)), outbox.StatusPending)
}
