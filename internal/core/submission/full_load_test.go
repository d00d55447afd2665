package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const linkRateBytesPerSecond = 12_500_000

// measuredUplinkPeers has the round trips of its harness, and an idle uplink of bytesPerSecond.
type measuredUplinkPeers struct {
	*harness
	bytesPerSecond int
}

func (p measuredUplinkPeers) GetUplink() protocol.Uplink {
	return protocol.Uplink{BytesPerSecond: p.bytesPerSecond}
}

// newLoadedHarness returns a harness whose mean block takes loadShare of GetLinkBlockBytes.
func newLoadedHarness(loadShare float64) *harness {
	h := newHarnessFrom(protocoltest.NewFixture(60, 50, 60).Genesis) // A subscriber ignores the load of the links.
	peers := measuredUplinkPeers{h, linkRateBytesPerSecond}
	h.router.config.Peers = peers
	blockBytes := loadShare * GetLinkBlockBytes(h.network, h.router.epoch, peers.GetUplink())
	h.router.load.meanShare = int(blockBytes) * wholeShare / h.router.getGrownLimits().SizeBytes
	h.router.Advance(h.now)
	return h
}

func listFanOuts(h *harness, sizeBytes int) (fanOuts []int) {
	for failureCount := range 6 {
		failed := &dispatch{failureCount: failureCount, usage: usage{SizeBytes: sizeBytes}, handles: []batchHandle{{trackedBatch: &trackedBatch{}}}}
		fanOuts = append(fanOuts, h.router.selectFanOut(h.now, failed))
	}
	return fanOuts
}

func TestRepeatedFailuresGetCopiesUnlessTheLinkIsFull(t *testing.T) {
	growing, single := []int{1, 1, 2, 3, 4, 4}, []int{1, 1, 1, 1, 1, 1}
	require.Equal(t, growing, listFanOuts(newLoadedHarness(0.1), 2*maxCopiedSizeBytes), "a large message")
	require.Equal(t, growing, listFanOuts(newLoadedHarness(0.6), 1000), "tight links")
	require.Equal(t, single, listFanOuts(newLoadedHarness(0.8), 1000), "full links")
	require.Equal(t, single, listFanOuts(newHarness(), 2*maxCopiedSizeBytes), "a large message on an unmeasured uplink")
}

func TestUncitedBlockCausesAResendUnlessTheLinkIsFull(t *testing.T) {
	for loadShare, expectedCount := range map[float64]int{0.6: 1, 0.8: 0} {
		h := newLoadedHarness(loadShare)
		h.submitTransfers(1, 400)
		h.router.Advance(h.now)
		message := h.router.Advance(h.router.GetDeadline())[0].Message.(*BatchMessage)
		addBlock := func(slot protocol.Slot, producer protocol.MemberIndex, batches []*protocol.Batch, parents ...protocol.Hash) protocol.Hash {
			block := protocol.SignBlock(h.network.GenesisHash, fakeSigner{}, protocol.Header{Producer: producer, Slot: slot, Parents: parents}, batches)
			h.router.HandleBlock(h.network.GetSlotTime(slot), block)
			return block.Hash
		}
		addBlock(message.Slot, 0, message.Batches)
		sibling := addBlock(message.Slot, 1, nil)
		for producer := range protocol.MemberIndex(2) {
			addBlock(message.Slot+minCitationSlotCount, producer, nil, sibling)
		}
		require.True(t, h.router.links.isTight)
		require.EqualValues(t, expectedCount, h.router.GetStatistics().BypassedBatchCount, "load share %v", loadShare)
	}
}

func TestUnconfirmedOverloadLimitsAStepOnlyAtFirstOrWhileFinalityLags(t *testing.T) {
	const costPerSecond = 4 * defaultMinCapacity
	for name, test := range map[string]struct {
		overloadAge, checkpointAge time.Duration
		isConfirmed, isLimited     bool
	}{
		"before blocks can confirm it": {time.Second, 5 * time.Second, false, true},
		"afterwards":                   {3 * time.Second, 5 * time.Second, false, false},
		"with an old checkpoint":       {3 * time.Second, 8 * time.Second, false, true},
		"confirmed":                    {3 * time.Second, 5 * time.Second, true, true},
	} {
		h := newHarness()
		r, now := h.router, h.network.GetSlotTime(0).Add(test.checkpointAge)
		r.allowance.LimitedUntil = now.Add(limitHoldTime)
		r.window = admissionWindow{
			admissionRate: costPerSecond, addedCost: costPerSecond * allowanceUpdateInterval.Seconds(), updatedAt: now.Add(-allowanceUpdateInterval),
			isConfirmed: test.isConfirmed, startedAt: now.Add(-test.overloadAge),
		}
		r.updateAllowance(now)
		require.Equal(t, test.isLimited, r.allowance.CostPerSecond < costPerSecond, name)
	}
}
