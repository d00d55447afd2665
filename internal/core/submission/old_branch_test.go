package submission

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestOldBranchIsResentAtAMultipleOfItsOwnRate(t *testing.T) {
	const splitSlotCount = 300
	for _, transfersPerSlot := range []int{1, 100} {
		h := newHarness()
		slotDuration := h.network.GetSlotDuration()
		h.isStalled = true
		for producer := range protocol.MemberIndex(50) {
			h.faults[producer] = faultPrivate
		}
		for range splitSlotCount {
			h.submitTransfers(transfersPerSlot, 450)
			h.runFor(slotDuration)
		}
		h.runFor(2 * protocol.MaxFinalityLag)
		h.isStalled = false
		clear(h.faults)

		drainTime := time.Duration(float64(splitSlotCount*slotDuration) / GetBacklogSpeed(finalityDelay+slotDuration))
		h.runFor(finalityDelay + drainTime/2)
		if percent := 100 * h.includedCount / h.operationCount; percent < 40 || percent > 80 {
			t.Errorf("%d transfers per slot: expected 40 to 80%% to be resent after %s, actual %d%%", transfersPerSlot, drainTime/2, percent)
		}
		h.runFor(drainTime/2 + time.Second)
		if h.includedCount != h.operationCount {
			t.Errorf("%d transfers per slot: expected %d inclusions, actual %d", transfersPerSlot, h.operationCount, h.includedCount)
		}
	}
}

func TestDistanceAloneDoesNotSlowTheOldBranch(t *testing.T) {
	const splitSlotCount = 300
	h := newHarness()
	slotDuration := h.network.GetSlotDuration()
	h.isStalled, h.minRoundTripTime = true, 600*time.Millisecond
	for producer := range protocol.MemberIndex(50) {
		h.faults[producer] = faultPrivate
	}
	for range splitSlotCount {
		h.submitTransfers(1, 450)
		h.runFor(slotDuration)
	}
	h.runFor(2 * protocol.MaxFinalityLag)
	h.isStalled = false
	clear(h.faults)
	h.runFor(splitSlotCount * slotDuration / 3)
	if h.includedCount < h.operationCount {
		t.Errorf("expected %d inclusions after a third of the split's duration, actual %d", h.operationCount, h.includedCount)
	}
}
