package submission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// secondaryNode is a node of member 5 in newQuotaQueueFixture.
const secondaryNode = 8

// quotaBytesPerSecond is the refill for a weight of 1 at the minimum capacity.
const quotaBytesPerSecond = 300 << 10

func newQuotaQueueFixture(t testing.TB) *queueFixture {
	genesis := protocoltest.NewFixture(8, 4, 4).Genesis
	members := &genesis.Configuration.Members
	(*members)[5].QuotaWeight, genesis.Configuration.Parameters.CapacityPerSecond = 1, protocol.MinCapacityPerSecond
	*members = append(*members, new((*members)[5].NewSecondary(1, "127.0.0.1:1", protocol.PublicKey{1}, protocol.PublicKey{2})))
	network := protocol.NewNetwork(genesis)
	return &queueFixture{Queue: NewQueue(network, 0), t: t, limits: getBlockLimits(network)}
}

// offerBatch returns the decoded response to a batch for slot 100, or nil.
func (f *queueFixture) offerBatch(from protocol.MemberIndex, batch *protocol.Batch) *QuotaMessage {
	responses := f.HandleMessage(f.network.GetSlotTime(100), from, protocol.AssumeVerified(&BatchMessage{Slot: 100, Batches: []*protocol.Batch{batch}}))
	if len(responses) == 0 {
		return nil
	}
	decoded, err := DecodeMessage(responses[0].Message.GetType(), responses[0].Message.AppendTo(nil))
	if err != nil || responses[0].Recipients[0] != from {
		f.t.Fatalf("expected a response to node %d, actual %+v and the error %v", from, responses, err)
	}
	return decoded.(*QuotaMessage)
}

func TestQuotaAppliesToTheSendingMemberAcrossItsNodes(t *testing.T) {
	f := newQuotaQueueFixture(t)
	first, second := f.newBatch(6, 6, 100), f.newBatch(6, 6, 100)
	f.quotas.chargeBytes(f.network.GetSlotTime(100), 5, quotaBurstBytes-len(first.Encoded))
	expected := QuotaMessage{Slot: 100, Delay: (quotaReserveBytes * time.Second / (quotaBytesPerSecond / 4)).Truncate(time.Millisecond)}
	if actual := f.offerBatch(5, first); actual == nil || *actual != expected || len(f.TakeBatches(100, f.limits)) != 1 {
		t.Fatalf("expected an included batch and %+v, actual %+v", expected, actual)
	}
	expected.IsRefused = true
	if actual := f.offerBatch(secondaryNode, second); actual == nil || *actual != expected || f.GetStatistics().BatchCount != 0 {
		t.Fatalf("expected no queued batch and %+v, actual %+v", expected, actual)
	}
	if actual := f.offerBatch(6, second); actual != nil || f.GetStatistics().BatchCount != 1 {
		t.Errorf("expected the signer's own quota to be unused, actual %+v", actual)
	}
}

func TestRejectedOperationsCostEightTimesTheirBytes(t *testing.T) {
	for outcome, expectedFactor := range map[protocol.Outcome]int{protocol.OutcomeApplied: 1, protocol.OutcomeDuplicate: 1, protocol.OutcomeZeroAmount: 8} {
		f := newQuotaQueueFixture(t)
		batch := f.newBatch(6, 6, 100)
		f.offerBatch(secondaryNode, batch)
		diff := newAppliedDiff(100, []*protocol.Block{protocol.SignBlock(f.network.GenesisHash, fakeSigner{}, protocol.Header{Slot: 100}, f.TakeBatches(100, f.limits))})
		diff.Outcomes = slices.Repeat([]protocol.Outcome{outcome}, 100)
		f.HandleCommit(f.network.GetSlotTime(100), []*ledger.Diff{diff})
		if expected, actual := expectedFactor*len(batch.Encoded), int(f.quotas.buckets[5].usedBytes); actual != expected {
			t.Errorf("outcome %d: expected a charge of %d bytes, actual %d", outcome, expected, actual)
		}
	}
}

func TestRouterAvoidsProducersThatRefuseIt(t *testing.T) {
	for exhaustedCount, expected := range map[protocol.MemberIndex]bool{16: false, 40: true} {
		h := newHarness()
		for producer := range exhaustedCount {
			h.queues[producer].quotas.chargeBytes(h.now, routingMember, 2*quotaBurstBytes)
		}
		h.runLoad(20*time.Millisecond, 20*time.Second)
		if actual := h.now.Before(h.router.GetAllowance().OverQuotaUntil); actual != expected {
			t.Errorf("%d exhausted buckets: expected over quota = %t, actual %t", exhaustedCount, expected, actual)
		}
		requireDrained(t, h)
		if h.includedCount*100 > h.operationCount*105 {
			t.Errorf("%d exhausted buckets: %d operations have %d copies in blocks", exhaustedCount, h.operationCount, h.includedCount)
		}
	}
}

func TestRouterOverItsQuotaSendsLittleMoreThanProducersAdmit(t *testing.T) {
	const duration = time.Minute
	genesis := protocoltest.NewFixture(60, 50, 50).Genesis
	genesis.Configuration.Members[routingMember].QuotaWeight, genesis.Configuration.Parameters.CapacityPerSecond = 1, protocol.MinCapacityPerSecond
	h := newHarnessFrom(genesis)
	for _, queue := range h.queues {
		queue.quotas.chargeBytes(h.now, routingMember, quotaBurstBytes)
	}
	h.submitTransfers(15_000, 2000)
	h.runFor(10 * time.Second) // Each producer refuses once.
	sentBytes := h.router.GetStatistics().SentBytes
	h.runFor(duration)
	require.Less(t, float64(h.router.GetStatistics().SentBytes-sentBytes)/duration.Seconds(), 2.0*quotaBytesPerSecond)
	h.runFor(3 * duration) // The refill covers the 31 MB after 150 s, and the last batch of the maximum size 128 s later.
	require.Less(t, requireDrained(t, h).SentBytes-sentBytes, uint64(3*31_000_000))
}

func TestFalseRefusalsDelayNoMoreThanOmissions(t *testing.T) {
	measureLatency := func(fault producerFault) time.Duration {
		h := newHarness()
		h.setFaults(fault)
		h.runLoad(50*time.Millisecond, 3*time.Minute)
		requireDrained(t, h)
		t.Logf("fault %d: p90 %v, p99 %v", fault, h.getLatency(90), h.getLatency(99))
		return h.getLatency(99)
	}
	if expected, actual := measureLatency(faultCensoring), measureLatency(faultRefusing); actual > expected*11/10 {
		t.Errorf("expected a p99 within a tenth above %v, actual %v", expected, actual)
	}
}

// commitBatch reports a final block of producer at slot 100 with copyCount copies of batch, whose operations all have outcome.
func (f *queueFixture) commitBatch(producer protocol.MemberIndex, batch *protocol.Batch, copyCount int, outcome protocol.Outcome) {
	block := &protocol.Block{Header: &protocol.Header{Slot: 100, Producer: producer}, Batches: slices.Repeat([]*protocol.Batch{batch}, copyCount)}
	diff := newAppliedDiff(100, []*protocol.Block{block})
	diff.Outcomes = slices.Repeat([]protocol.Outcome{outcome}, copyCount*len(batch.Operations))
	f.HandleCommit(f.network.GetSlotTime(100), []*ledger.Diff{diff})
}

func TestDebtorsCannotDrainTheQuotaOfTheirCreditor(t *testing.T) {
	for outcome, expectedFactor := range map[protocol.Outcome]int{protocol.OutcomeApplied: 0, protocol.OutcomeDuplicate: 1, protocol.OutcomeNotReserved: 8} {
		for _, kind := range []protocol.OperationKind{protocol.KindAcceptance, protocol.KindRefusal} {
			f, transfer := newQuotaQueueFixture(t), protocoltest.NewTransfer(1, 6, 5, 1, 1)
			batch := signBatch(t, f.network, protocoltest.GetSigner(5, "payment"), protocoltest.NewLinked(2, kind, protocol.NewOriginal(&transfer, 0), nil))
			f.offerBatch(5, batch)
			require.Len(t, f.TakeBatches(100, f.limits), 1)
			f.commitBatch(0, batch, 1, outcome)
			require.Equal(t, expectedFactor*len(batch.Encoded), int(f.quotas.buckets[5].usedBytes), "%s with outcome %d", kind, outcome)
			require.Equal(t, outcome.IsRejection(), f.quotas.peaks[5].UsedBytes > 0)
		}
	}
}

func TestProducersEnforceThePeakRateOfTheSigningMember(t *testing.T) {
	const operationCount, copyCount = 1000, producerPeakBurstBytes/MinPeakCostBytes/1000 + 1
	f := newQuotaQueueFixture(t)
	batch := f.newBatch(6, 6, operationCount)
	f.commitBatch(1, batch, copyCount, protocol.OutcomeDuplicate)
	require.Nil(t, f.offerBatch(6, f.newBatch(6, 6, 1)), "after replays")

	f.commitBatch(1, batch, copyCount, protocol.OutcomeApplied)
	for sender, expectedDelay := range map[protocol.MemberIndex]time.Duration{6: refusalDelay, 7: 0} {
		require.Equal(t, &QuotaMessage{Slot: 100, IsRefused: true, Delay: expectedDelay}, f.offerBatch(sender, f.newBatch(6, 6, 1)))
	}
	action := protocol.Operation{Kind: protocol.KindGovernance, Member: 6, Payload: []byte(`{"type":"revoke_payment_key"}`)}
	require.Nil(t, f.offerBatch(6, signBatch(t, f.network, protocoltest.GetSigner(6, "administration"), action)))
	require.Nil(t, f.offerBatch(7, f.newBatch(7, 7, 1)))
	require.Equal(t, 3, f.GetStatistics().BatchCount)

	f.deliverBatches(101, 102, 6, f.newBatch(6, 6, 1))
	require.Equal(t, 4, f.GetStatistics().BatchCount, "after the rate has covered the excess")
}

func TestRejectedRowsOfABufferedBatchAreChargedOnce(t *testing.T) {
	const self, other = 0, 1
	for name, test := range map[string]struct {
		producers      []protocol.MemberIndex // Of the copies of the early batch.
		isSameDiff     bool
		expectedFactor int
	}{
		"resumed by the same chain block": {[]protocol.MemberIndex{self}, true, rejectionCostFactor},
		"resumed after 20 s":              {[]protocol.MemberIndex{self, other}, false, rejectionCostFactor},
		"copy of a buffered batch":        {[]protocol.MemberIndex{other, self}, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			chain := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4))
			queue := NewQueue(chain.Network, self)
			signRow := func(index uint32) *protocol.Batch {
				unfunded := protocoltest.NewTransfer(uint64(index+1), 2, 3, 1<<62, 0)
				return chain.SignInSequence(protocoltest.GetSigner(2, "payment"), protocol.Sequence{Index: index}, unfunded)
			}
			first, early := signRow(0), signRow(1)
			queue.quotas.chargeBytes(chain.Network.StartTime.Add(time.Hour), 2, 0) // No refill precedes that time.
			commitBlock := func(producer protocol.MemberIndex, slotCount protocol.Slot, batches ...*protocol.Batch) {
				diff := chain.CommitBlock(slotCount, batches...)
				diff.Blocks[0].Producer = producer
				if producer == self {
					queue.quotas.chargeInclusion(diff.Checkpoint.Slot, 2, early)
				}
				queue.HandleCommit(chain.Network.StartTime, []*ledger.Diff{diff})
			}
			if test.isSameDiff {
				commitBlock(self, 1, early, first)
			} else {
				for _, producer := range test.producers {
					commitBlock(producer, 1, early)
				}
				commitBlock(other, chain.Network.Timing.CountSlots(20_000))
				commitBlock(other, 1, first)
			}
			require.Equal(t, test.expectedFactor*len(early.Encoded), int(queue.quotas.buckets[2].usedBytes))
		})
	}
}
