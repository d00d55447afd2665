package submission

import (
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

type competitionResult struct {
	resentPercent, includedPercent int // Of the offered bytes and operations.
	wasLimited                     bool
}

// runCompetingRouters has seven members offer loadPercent of the blocks' capacity, with 200 ms until they
// see a block.
func runCompetingRouters(loadPercent int) competitionResult {
	const memberCount, slotCount, blockOperationCount = 7, 150, 500
	genesis := protocoltest.NewFixture(60, 50, 50).Genesis
	genesis.Configuration.Parameters.MaxBlockOperations = blockOperationCount
	h := newHarnessFrom(genesis)
	network := h.network
	var routers []*Router
	for member := range protocol.MemberIndex(memberCount) {
		config := RouterConfig{Network: network, Self: member, PaymentSigner: fakeSigner{genesis.Configuration.Members[member].Keys.Payment}, Peers: h}
		// The assumed capacity is then close to that of the blocks.
		config.MinCapacity = 2 * float64(GetCost(blockOperationCount, 0))
		routers = append(routers, NewRouter(config, network.GetSlotTime(1), network.GetGenesisCheckpoint()))
	}
	var blocks []*protocol.Block
	for slot := protocol.Slot(2); slot < slotCount; slot++ {
		for _, router := range routers {
			for range h.random.IntN(1 + 2*2*blockOperationCount*loadPercent/100/memberCount) {
				router.AddOperation(new(h.newTransfer(router.config.Self, 0)))
			}
			for h.now = network.GetSlotTime(slot - 1); h.now.Before(network.GetSlotTime(slot)); h.now = h.now.Add(5 * time.Millisecond) {
				for _, envelope := range router.Advance(h.now) {
					h.queues[envelope.Recipients[0]].HandleMessage(h.now, router.config.Self, protocol.AssumeVerified(envelope.Message))
				}
			}
			for _, block := range blocks {
				router.HandleBlock(h.now, block)
			}
			router.HandleCommit(h.now, []*ledger.Diff{newAppliedDiff(slot-1, blocks)})
		}
		blocks = nil
		for _, producer := range network.GetCurrentEpoch().GetSlotProducers(slot) {
			batches := h.queues[producer].TakeBatches(slot, getBlockLimits(network))
			blocks = append(blocks, protocol.SignBlock(network.GenesisHash, fakeSigner{}, protocol.Header{Producer: producer, Slot: slot}, batches))
			h.includedCount += int(blocks[len(blocks)-1].OperationCount)
		}
	}
	var sentBytes, resentBytes uint64
	for _, router := range routers {
		sentBytes, resentBytes = sentBytes+router.statistics.SentBytes, resentBytes+router.statistics.ResentBytes
	}
	wasLimited := slices.ContainsFunc(routers, func(router *Router) bool { return !router.allowance.LimitedUntil.IsZero() })
	return competitionResult{int(100 * resentBytes / (sentBytes - resentBytes)), 100 * h.includedCount / h.operationCount, wasLimited}
}

func TestFullBlocksCauseFewResends(t *testing.T) {
	if actual := runCompetingRouters(85); actual.resentPercent > 10 || actual.includedPercent < 97 {
		t.Errorf("expected at most 10%% resent and at least 97%% included, actual %+v", actual)
	}
}

func TestFullBlocksLimitAdmissionOnlyBeyondTheirCapacity(t *testing.T) {
	for loadPercent, expected := range map[int]bool{70: false, 150: true} {
		if actual := runCompetingRouters(loadPercent).wasLimited; actual != expected {
			t.Errorf("%d%% load: expected a limit = %t, actual %t", loadPercent, expected, actual)
		}
	}
}

func TestFairShareCutsTheHighestLoadsFirst(t *testing.T) {
	loads := []float64{100, 0, 600, 300}
	for totalLimit, expected := range map[float64]float64{1250: 750, 1000: 600, 750: 350, 500: 200, 375: 137.5} {
		if actual := computeFairShare(loads, totalLimit); actual != expected {
			t.Errorf("total limit %v: expected a share of %v, actual %v", totalLimit, expected, actual)
		}
	}
}

func TestReportsOfAThirdDoNotRaiseTheQueueDelay(t *testing.T) {
	h := newHarness()
	reportQueueDelay := func(producer protocol.MemberIndex) time.Duration {
		h.now = h.now.Add(allowanceUpdateInterval)
		h.router.HandleBlock(h.now, &protocol.Block{Header: &protocol.Header{Producer: producer, Slot: h.network.GetSlotAt(h.now), QueueDelayMs: 1000}})
		h.router.Advance(h.now)
		return h.router.GetAllowance().QueueDelay
	}
	for count := range protocol.MemberIndex(64) {
		if actual := reportQueueDelay(count % 16); actual != 0 {
			t.Fatalf("%d reports of 16 of 50 producers: expected no queue delay, actual %s", count+1, actual)
		}
	}
	if actual := reportQueueDelay(16); actual != time.Second {
		t.Errorf("reports of 17 producers: expected a queue delay of 1s, actual %s", actual)
	}
}
