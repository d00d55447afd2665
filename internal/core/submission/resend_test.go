package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestBusyRouterCopiesResendsUnlessAnOverloadIsConfirmed(t *testing.T) {
	for name, testCase := range map[string]struct {
		isLimited, isConfirmed bool
		expectedCounts         []int
	}{
		"no limit":         {expectedCounts: []int{1, 4, 4, 4}},
		"Byzantine filler": {isLimited: true, expectedCounts: []int{1, 4, 4, 4}},
		"overload":         {isLimited: true, isConfirmed: true, expectedCounts: []int{1, 1, 1, 1}},
	} {
		h := newHarness()
		h.router.SetConditions(Conditions{QueueDelay: 60 * time.Millisecond})
		if testCase.isLimited {
			h.router.allowance.LimitedUntil, h.router.window.isConfirmed = h.now.Add(time.Minute), testCase.isConfirmed
		}
		h.submitTransfers(1, 400)
		h.router.Advance(h.now)
		var actualCounts []int
		for len(actualCounts) < len(testCase.expectedCounts) { // No block arrives, so each round fails.
			if envelopes := h.router.Advance(h.router.GetDeadline()); len(envelopes) > 0 {
				actualCounts = append(actualCounts, len(envelopes))
			}
		}
		require.Equal(t, testCase.expectedCounts, actualCounts, name)
	}
}

func TestRouterResendsABatchWhoseBlockMostLaterBlocksBypass(t *testing.T) {
	for _, cited := range []string{"its block", "a sibling", "no recent block"} {
		h := newHarness()
		h.submitTransfers(1, 400)
		h.router.Advance(h.now)
		message := h.router.Advance(h.router.GetDeadline())[0].Message.(*BatchMessage)
		addBlock := func(slot protocol.Slot, producer protocol.MemberIndex, batches []*protocol.Batch, parents ...protocol.Hash) protocol.Hash {
			block := protocol.SignBlock(h.network.GenesisHash, fakeSigner{}, protocol.Header{Producer: producer, Slot: slot, Parents: parents}, batches)
			h.router.HandleBlock(h.network.GetSlotTime(slot), block)
			return block.Hash
		}
		parents := map[string]protocol.Hash{"its block": addBlock(message.Slot, 0, message.Batches), "a sibling": addBlock(message.Slot, 1, nil)}
		lastSlot := message.Slot + minCitationSlotCount
		for producer := range protocol.MemberIndex(2) {
			addBlock(lastSlot-1, producer, nil, parents[cited])
		}
		require.Zero(t, h.router.GetStatistics().BypassedBatchCount, "before citationDelay")
		for producer := range protocol.MemberIndex(2) {
			addBlock(lastSlot, producer, nil, parents[cited])
		}
		require.Equal(t, cited == "a sibling", len(h.router.Advance(h.network.GetSlotTime(lastSlot))) > 0, "later blocks cite %s", cited)
	}
}

func TestBypassedBatchDoesNotReturnToItsNearProducer(t *testing.T) {
	h := newHarnessFrom(protocoltest.NewFixture(60, 5, 5).Genesis)
	h.router.config.Peers, h.faults[0] = nearFaultyPeers{h}, faultPrivate
	operations := make([]protocol.Operation, 200)
	for index := range operations {
		operations[index] = h.newTransfer(routingMember, 2000)
	}
	h.router.AddRows(operations, nil)
	require.EqualValues(t, 1, requireDrained(t, h).BypassedBatchCount)
}
