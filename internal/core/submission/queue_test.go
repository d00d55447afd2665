package submission

import (
	"bytes"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func signBatch(t testing.TB, network *protocol.Network, signer protocol.Signer, operations ...protocol.Operation) *protocol.Batch {
	t.Helper()
	batch, err := protocol.SignBatch(network.GenesisHash, signer, protocol.Reference{Block: network.GenesisHash}, operations)
	if err != nil {
		t.Fatal(err)
	}
	return batch
}

type queueFixture struct {
	*Queue
	t           testing.TB
	limits      BlockLimits
	transferIDs uint64
}

func newQueueFixture(t testing.TB) *queueFixture {
	network := protocol.NewNetwork(protocoltest.NewFixture(8, 4, 4).Genesis)
	return &queueFixture{Queue: NewQueue(network, 0), t: t, limits: getBlockLimits(network)}
}

func (f *queueFixture) newBatch(member, keyOwner protocol.MemberIndex, operationCount int) *protocol.Batch {
	operations := make([]protocol.Operation, operationCount)
	for index := range operations {
		f.transferIDs++
		operations[index] = protocoltest.NewTransfer(f.transferIDs, member, 1, 1, 1)
	}
	return signBatch(f.t, f.network, protocoltest.GetSigner(keyOwner, "payment"), operations...)
}

func (f *queueFixture) deliverBatches(arrivalSlot, slot protocol.Slot, from protocol.MemberIndex, batches ...*protocol.Batch) {
	f.HandleMessage(f.network.GetSlotTime(arrivalSlot).Add(time.Millisecond), from, protocol.AssumeVerified(&BatchMessage{Slot: slot, Batches: batches}))
}

func TestFloodingSenderLosesOnlyItsOwnBatches(t *testing.T) {
	f := newQueueFixture(t)
	for range 60 {
		f.deliverBatches(99, 100, 4, f.newBatch(5, 5, 1000)) // Member 5's batches count against the sender.
	}
	for range 3 {
		f.deliverBatches(99, 100, 5, f.newBatch(6, 6, 1000))
	}
	f.deliverBatches(99, 100, 7, f.newBatch(7, 7, 1))
	if actual := f.GetStatistics(); actual.BatchCount != 40 || actual.OverflowCount != 24 {
		t.Fatalf("expected 40 queued and 24 dropped batches, actual %+v", actual)
	}
	counts := map[protocol.MemberIndex]int{}
	for _, batch := range f.TakeBatches(100, f.limits.scaleLimits(protocol.BlockLimitFactor, 1)) {
		counts[batch.Member] += len(batch.Operations)
	}
	if counts[5] != 6000 || counts[6] != 3000 || counts[7] != 1 {
		t.Fatalf("expected 6000, 3000 and 1 operations, actual %v", counts)
	}
	if actual := f.GetStatistics(); actual.BatchCount != 0 || actual.SizeBytes != 0 {
		t.Fatalf("expected the omitted batches to be discarded, actual %+v", actual)
	}
}

func TestQueueFiltersBatches(t *testing.T) {
	f := newQueueFixture(t)
	repeated, includedBefore, includedAfter := f.newBatch(4, 4, 1), f.newBatch(4, 4, 1), f.newBatch(4, 4, 1)
	early, skewed := f.newBatch(4, 4, 1), f.newBatch(4, 4, 1)
	f.HandleBlock(&protocol.Block{Header: &protocol.Header{Slot: 98}, Batches: []*protocol.Batch{includedBefore}})
	f.deliverBatches(99, 100, 4, repeated, includedBefore, includedAfter, f.newBatch(4, 5, 1))
	f.deliverBatches(99, 100, 5, repeated)
	f.deliverBatches(99, 99, 4, f.newBatch(4, 4, 1)) // Its sender resends it.
	f.deliverBatches(99, 110, 4, early)
	f.deliverBatches(99, 50, 4, skewed)
	f.HandleBlock(&protocol.Block{Header: &protocol.Header{Slot: 99}, Batches: []*protocol.Batch{includedAfter}})
	f.DropMergedBatches(isAlwaysMerged)
	if actual := f.TakeBatches(100, f.limits); len(actual) != 3 || actual[0] != repeated || actual[1] != early || actual[2] != skewed {
		t.Fatalf("expected the repeated, early and skewed batches, actual %d batches", len(actual))
	}
	f.HandleBlock(&protocol.Block{Header: &protocol.Header{Slot: 100}, Batches: []*protocol.Batch{repeated}})
	f.deliverBatches(100, 101, 5, repeated)
	f.DropMergedBatches(isAlwaysMerged)
	expected := QueueStatistics{TakenCount: 3, DuplicateCount: 4, UnauthorizedCount: 1, StaleCount: 1}
	if actual := f.GetStatistics(); actual != expected {
		t.Fatalf("expected %+v, actual %+v", expected, actual)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	fixture := newQueueFixture(f)
	f.Add((&BatchMessage{Slot: 7, Batches: []*protocol.Batch{fixture.newBatch(4, 4, 2), fixture.newBatch(5, 5, 1)}}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if message, err := DecodeMessage(BatchMessageType, payload); err == nil && !bytes.Equal(message.AppendTo(nil), payload) {
			t.Fatal("the encoding is not canonical")
		}
	})
}
