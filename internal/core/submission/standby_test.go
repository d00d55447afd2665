package submission

import (
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestStandbyCopiesCoverPrivateBlocksAndAddNoDuplicates(t *testing.T) {
	for fault, maxP99 := range map[producerFault]time.Duration{faultNone: 400 * time.Millisecond, faultPrivate: 1200 * time.Millisecond} {
		h := newVersion2Harness()
		h.setFaults(fault)
		h.runLoad(20*time.Millisecond, 2*time.Minute)
		statistics := requireDrained(t, h)
		if actual := h.getLatency(99); actual > maxP99 || statistics.StandbyBytes == 0 {
			t.Errorf("fault %d: expected standby copies and p99 at most %s, actual %d bytes and %s", fault, maxP99, statistics.StandbyBytes, actual)
		}
		if fault == faultNone && h.includedCount != h.operationCount {
			t.Errorf("expected %d operations in blocks, actual %d", h.operationCount, h.includedCount)
		}
	}
}

func TestStandbyCopyNeedsItsSlotAndAnIdleProducer(t *testing.T) {
	f := newVersion2QueueFixture(t)
	for _, test := range []struct {
		slot          protocol.Slot
		queueDelay    time.Duration
		expectedCount int
	}{{100, 0, 0}, {102, 2 * busyQueueDelay, 0}, {102, 0, 1}} {
		message := &BatchMessage{Slot: 102, Batches: []*protocol.Batch{f.newBatch(5, 5, 1)}, IsStandby: true}
		decoded, err := DecodeMessage(message.GetType(), message.AppendTo(nil))
		if err != nil {
			t.Fatal(err)
		}
		f.SetQueueDelay(test.queueDelay)
		f.HandleMessage(f.network.GetSlotTime(99), 5, protocol.AssumeVerified(decoded))
		if actual := len(f.TakeBatches(test.slot, f.limits)); actual != test.expectedCount {
			t.Errorf("%+v: actual count %d", test, actual)
		}
	}
}

func TestRouterSendsForTheStartOfTheRound(t *testing.T) {
	h := newVersion2Harness()
	h.router.SetConditions(Conditions{Schedule: protocol.Schedule{Strides: [4]uint8{4, 4, 4, 4}}})
	h.submitTransfers(1, 0)
	h.router.Advance(h.network.GetSlotTime(13))
	sendDeadline := h.router.GetSendDeadline()
	if actual := h.network.GetSlotAt(sendDeadline); actual != 14 {
		t.Fatalf("expected the send deadline in slot 14, actual slot %d", actual)
	}
	var actualRounds []protocol.Slot
	for _, envelope := range h.router.Advance(sendDeadline) {
		actualRounds = append(actualRounds, envelope.Message.(*BatchMessage).Slot/4)
	}
	if expected := []protocol.Slot{3, 5, 6}; !slices.Equal(actualRounds, expected) {
		t.Errorf("expected messages for the rounds %v, actual %v", expected, actualRounds)
	}
}
