package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestBusyRouterCopiesResendsUnderPacketLossUnlessAdmissionIsLimited(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasPacketLoss, isLimited, isConfirmed bool
		expectedCounts                        []int
	}{
		"no loss":          {expectedCounts: []int{1, 1, 1, 1}},
		"loss":             {hasPacketLoss: true, expectedCounts: []int{1, 4, 4, 4}},
		"Byzantine filler": {hasPacketLoss: true, isLimited: true, expectedCounts: []int{1, 4, 4, 4}},
		"overload":         {hasPacketLoss: true, isLimited: true, isConfirmed: true, expectedCounts: []int{1, 1, 1, 1}},
	} {
		h := newVersion2Harness()
		h.router.SetConditions(Conditions{Schedule: protocol.Schedule{HasPacketLoss: testCase.hasPacketLoss, IsCoordinated: testCase.hasPacketLoss}, QueueDelay: 2 * busyQueueDelay})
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

func TestCoordinatingRouterResendsABatchWhoseBlockMostLaterBlocksBypass(t *testing.T) {
	for _, isCited := range []bool{false, true} {
		h := newVersion2Harness()
		h.router.SetConditions(Conditions{Schedule: protocol.Schedule{IsCoordinated: true}})
		h.submitTransfers(1, 400)
		h.router.Advance(h.now)
		message := h.router.Advance(h.router.GetDeadline())[0].Message.(*BatchMessage)
		addBlock := func(slot protocol.Slot, producer protocol.MemberIndex, batches []*protocol.Batch, parents ...protocol.Hash) protocol.Hash {
			block := protocol.SignBlock(h.network.GenesisHash, fakeSigner{}, protocol.Header{Producer: producer, Slot: slot, Parents: parents}, batches)
			h.router.HandleBlock(h.network.GetSlotTime(slot), block)
			return block.Hash
		}
		included, parent := addBlock(message.Slot, 0, message.Batches), protocol.Hash{}
		lastSlot := message.Slot + h.network.Timing.CountSlots(citationDelay.Milliseconds())
		for producer := range protocol.MemberIndex(2) {
			addBlock(lastSlot-1, producer, nil)
		}
		require.Zero(t, h.router.GetStatistics().BypassedBatchCount, "before citationDelay")
		if isCited {
			parent = addBlock(lastSlot-1, 2, nil, included)
		}
		for producer := range protocol.MemberIndex(2) {
			addBlock(lastSlot, producer, nil, parent)
		}
		require.Equal(t, isCited, len(h.router.Advance(h.network.GetSlotTime(lastSlot))) == 0)
	}
}
