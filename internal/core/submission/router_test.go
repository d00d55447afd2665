package submission

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// requireDrained lets the router finish, and checks that it delivered everything and kept nothing.
func requireDrained(t *testing.T, h *harness) RouterStatistics {
	t.Helper()
	h.runFor(time.Minute)
	statistics := h.router.GetStatistics()
	if len(h.submitTimes) > 0 || statistics.TrackedBatchCount > 0 || !h.router.GetDeadline().IsZero() {
		t.Fatalf("expected an idle router, actual %d undelivered operations and %+v", len(h.submitTimes), statistics)
	}
	t.Logf("p50 %v, p99 %v, max %v, %d operations, %d batches, included copies %d%%, resent bytes %d%%", h.getLatency(50), h.getLatency(99),
		h.getLatency(100), h.operationCount, statistics.SignedBatchCount, 100*h.includedCount/h.operationCount,
		100*statistics.ResentBytes/(statistics.SentBytes-statistics.ResentBytes))
	return statistics
}

// The latencies are simulated, so their limits do not depend on the machine.
func TestRoutingLatency(t *testing.T) {
	const busyInterval, quietInterval = 20 * time.Millisecond, 20 * time.Second
	for _, testCase := range []struct {
		name                       string
		fault                      producerFault
		interval, duration         time.Duration
		clockOffset, maxTimerDelay time.Duration
		maxP99                     time.Duration
	}{
		{name: "healthy", interval: busyInterval, duration: 3 * time.Minute, maxP99: 400 * time.Millisecond},
		{name: "late timer", maxTimerDelay: 60 * time.Millisecond, interval: time.Second, duration: 10 * time.Minute, maxP99: 700 * time.Millisecond},
		{name: "clock 300 ms behind", clockOffset: -300 * time.Millisecond, interval: busyInterval, duration: 3 * time.Minute, maxP99: 2 * time.Second},
		{name: "clock 3 s behind", clockOffset: -3 * time.Second, interval: busyInterval, duration: time.Minute, maxP99: 4 * time.Second},
		{name: "clock 2 s ahead", clockOffset: 2 * time.Second, interval: busyInterval, duration: time.Minute, maxP99: 3 * time.Second},
		{name: "silent, busy member", fault: faultSilent, interval: busyInterval, duration: 3 * time.Minute, maxP99: 1500 * time.Millisecond},
		{name: "silent, quiet member", fault: faultSilent, interval: quietInterval, duration: 25 * time.Minute, maxP99: time.Second},
		{name: "censoring, busy member", fault: faultCensoring, interval: busyInterval, duration: 3 * time.Minute, maxP99: 1500 * time.Millisecond},
		{name: "censoring, quiet member", fault: faultCensoring, interval: quietInterval, duration: 25 * time.Minute, maxP99: 1500 * time.Millisecond},
		{name: "private blocks", fault: faultPrivate, interval: busyInterval, duration: 3 * time.Minute, maxP99: 5 * time.Second},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			h := newHarness()
			h.clockOffset, h.maxTimerDelay = testCase.clockOffset, testCase.maxTimerDelay
			h.setFaults(testCase.fault)
			h.runLoad(testCase.interval, testCase.duration)
			statistics := requireDrained(t, h)
			if actual := h.getLatency(99); actual > testCase.maxP99 {
				t.Errorf("expected p99 at most %v, actual %v", testCase.maxP99, actual)
			}
			if slotCount := uint64(h.network.GetSlotAt(h.now)); statistics.SignedBatchCount > slotCount {
				t.Errorf("expected at most one batch in each of %d slots, actual %d", slotCount, statistics.SignedBatchCount)
			}
		})
	}
}

// maxFileLatencies limits the latency of a file of 20,000 transfers, by memo size in bytes.
var maxFileLatencies = map[int]time.Duration{450: 1500 * time.Millisecond, 2000: 3 * time.Second}

// submitLargeFile drains a file and one later transfer. It returns an error if either is late.
func submitLargeFile(t *testing.T, h *harness, memoSizeBytes int) error {
	h.submitTransfers(20_000, memoSizeBytes)
	h.runFor(time.Millisecond)
	later := h.newTransfer(routingMember, 0)
	h.router.AddOperation(&later)
	h.runFor(500 * time.Millisecond)
	_, isWaiting := h.submitTimes[later.ID]
	require.Zero(t, requireDrained(t, h).ResentBytes, "memo size %d", memoSizeBytes)
	if isWaiting {
		return fmt.Errorf("memo size %d: the later transfer waited for the file", memoSizeBytes)
	}
	if maxLatency := maxFileLatencies[memoSizeBytes]; h.getLatency(100) > maxLatency {
		return fmt.Errorf("memo size %d: expected at most %v, actual %v", memoSizeBytes, maxLatency, h.getLatency(100))
	}
	return nil
}

func TestLargeFileIsSpreadAndDoesNotDelayLaterTransfers(t *testing.T) {
	for memoSizeBytes := range maxFileLatencies {
		// The blocks of the harness do not grow, so their base limits are those that a file reaches by growth.
		genesis := protocoltest.NewFixture(60, 50, 50).Genesis
		genesis.Configuration.Parameters.MaxBlockBytes *= genesis.Configuration.GetBaseSizeDivisor()
		genesis.Configuration.Parameters.MaxBlockOperations *= protocol.BlockLimitFactor
		require.NoError(t, submitLargeFile(t, newHarnessFrom(genesis), memoSizeBytes))
	}
}

// The blocks of an idle ledger grow once those of 26 producers are final, which takes longer than maxFileLatencies.
func TestLargeFileStillMissesItsLimitsAtTheBaseBlockLimit(t *testing.T) {
	isShown := false
	for memoSizeBytes := range maxFileLatencies {
		h := newHarness()
		isShown = submitLargeFile(t, h, memoSizeBytes) != nil || isShown
		require.Less(t, h.getLatency(100)+finalityDelay, 12*time.Second, "memo size %d", memoSizeBytes)
	}
	testtier.RequireKnownIssue(t, "large-file-starts-at-base-limit", isShown)
}

func TestStallDoesNotMultiplyTraffic(t *testing.T) {
	for _, fault := range []producerFault{faultNone, faultCensoring} {
		h := newHarness()
		h.isStalled = true
		for producer := range protocol.MemberIndex(50) {
			h.faults[producer] = fault
		}
		for range 50 {
			h.submitTransfers(200, 450)
			h.runFor(200 * time.Millisecond)
		}
		h.runFor(2 * time.Second)
		sentBytes := h.router.GetStatistics().SentBytes
		h.runFor(10 * time.Minute)
		expected := uint64(0)
		if fault == faultCensoring {
			expected = 610 * stalledBytesPerSecond
		}
		if actual := h.router.GetStatistics().SentBytes - sentBytes; actual > expected {
			t.Errorf("fault %d: expected at most %d bytes during the stall, actual %d", fault, expected, actual)
		}
		h.isStalled = false
		clear(h.faults)
		requireDrained(t, h)
	}
}

func TestClientBatchesShareMessagesAndStayUnchanged(t *testing.T) {
	h := newHarness()
	signer, batches := fakeSigner{protocoltest.GetSigner(3, "payment").GetPublicKey()}, map[*protocol.Batch]bool{}
	for range 300 {
		batch := signBatch(t, h.network, signer, h.newTransfer(3, 0))
		batches[batch] = true
		h.router.AddBatch(batch)
		h.router.AddBatch(batch)
	}
	h.router.Advance(h.now)
	for _, expectedCount := range []int{1, 4, 4, 4} { // No block arrives, so each round fails.
		var envelopes []protocol.Envelope
		for len(envelopes) == 0 {
			envelopes = h.router.Advance(h.router.GetDeadline())
		}
		if len(envelopes) != expectedCount {
			t.Fatalf("expected %d messages, actual %d", expectedCount, len(envelopes))
		}
		actual := map[*protocol.Batch]bool{}
		for _, batch := range envelopes[0].Message.(*BatchMessage).Batches {
			actual[batch] = true
		}
		if !reflect.DeepEqual(actual, batches) {
			t.Fatalf("expected the %d submitted batches, actual %d", len(batches), len(actual))
		}
	}
}

func TestRouterFollowsEpochAndSignsAgainWithNewReference(t *testing.T) {
	h := newHarness()
	takeMessage := func() (protocol.MemberIndex, *protocol.Batch) {
		h.router.Advance(h.now)
		h.now = h.router.GetDeadline()
		envelope := h.router.Advance(h.now)[0]
		return envelope.Recipients[0], envelope.Message.(*BatchMessage).Batches[0]
	}
	h.submitTransfers(1, 0)
	_, first := takeMessage()
	next := protocoltest.NewFixture(60, 0, 50).Genesis.Configuration
	next.Number, next.Members[55].IsProducer, next.Parameters.ProducersPerSlot = 1, true, 1
	h.network.AddEpoch(&next)
	checkpoint := protocol.Checkpoint{Slot: 10, Block: protocol.Hash{1}}
	h.router.HandleCommit(h.now, []*ledger.Diff{{
		Summary: &ledger.Summary{Checkpoint: checkpoint}, Blocks: []*protocol.Block{{Header: &protocol.Header{}, Batches: []*protocol.Batch{first}}},
		Outcomes: []protocol.Outcome{protocol.OutcomeLifetimeExceeded},
	}})
	producer, second := takeMessage()
	if producer != 55 || second.Reference.Block != checkpoint.Block || second.Operations[0].Hash != first.Operations[0].Hash {
		t.Fatalf("expected the same operation for producer 55 citing slot 10, actual producer %d and %+v", producer, second.Reference)
	}
}

func TestExpiredBatchIsReleased(t *testing.T) {
	h := newHarness()
	for producer := range protocol.MemberIndex(50) {
		h.faults[producer] = faultCensoring
	}
	h.router.AddOperation(new(protocoltest.NewTransfer(1, routingMember, 1, 1, h.now.Add(5*time.Second).UnixMilli())))
	h.runFor(15 * time.Second)
	if actual := h.router.GetStatistics(); actual.SignedBatchCount != 1 || actual.TrackedBatchCount != 0 {
		t.Fatalf("expected one signed and released batch, actual %+v", actual)
	}
}

func TestSingleTransferReachesABlockWhenTheClockIsBehind(t *testing.T) {
	const maxLatency = 15 * time.Second
	for clockLag := 100 * time.Millisecond; clockLag <= 1500*time.Millisecond; clockLag += 100 * time.Millisecond {
		h := newHarness()
		h.clockOffset = -clockLag
		h.submitTransfers(1, 0)
		h.runFor(maxLatency)
		if h.includedCount == 0 {
			t.Errorf("clock lag %s: no block includes the transfer after %s", clockLag, maxLatency)
		}
	}
}
