package submission

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestRouterSendsForTheStartOfTheRound(t *testing.T) {
	h := newHarness()
	h.router.SetConditions(Conditions{Schedule: protocol.Schedule{Strides: [4]uint8{4, 4, 4, 4}}})
	h.submitTransfers(1, 0)
	h.router.Advance(h.network.GetSlotTime(13))
	sendDeadline := h.router.GetSendDeadline()
	sendSlot, targetSlot := h.network.GetSlotAt(sendDeadline), h.router.Advance(sendDeadline)[0].Message.(*BatchMessage).Slot
	if sendSlot != 14 || targetSlot < 12 || targetSlot > 15 {
		t.Errorf("expected a message in slot 14 for the slots 12 to 15, actual in slot %d for slot %d", sendSlot, targetSlot)
	}
}

func TestIdleNetworkMakesNoProducerSuspect(t *testing.T) {
	h := newHarness()
	now := h.now.Add(time.Minute)
	h.router.Advance(now)
	for _, producer := range h.network.GetCurrentEpoch().Producers {
		if h.router.history.isSuspect(now, producer) {
			t.Fatalf("producer %d is suspect", producer)
		}
	}
}

func TestFileMakesNoOversizedBlock(t *testing.T) {
	h := newHarness()
	h.submitTransfers(20_000, 450)
	h.runFor(time.Millisecond)
	for reserved, actual := range h.router.reservations {
		if actual.SizeBytes > 1<<20 {
			t.Errorf("expected at most 1 MiB for %+v, actual %d bytes", reserved, actual.SizeBytes)
		}
	}
	requireDrained(t, h)
	if actual := h.getLatency(100); actual > 2*time.Second {
		t.Errorf("expected the file in blocks within 2s, actual %s", actual)
	}
}
