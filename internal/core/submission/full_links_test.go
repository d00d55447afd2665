package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestSaturationNeedsMostProducersOrAThirdAndOwnEvidence(t *testing.T) {
	for _, test := range []struct {
		reporterCount          protocol.MemberIndex
		hasLinkDelay, expected bool
	}{{16, true, false}, {17, true, true}, {17, false, false}, {25, false, false}, {26, false, true}} {
		h := newHarness()
		h.router.SetConditions(Conditions{HasLinkDelay: test.hasLinkDelay})
		for producer := range test.reporterCount {
			for slot := range protocol.Slot(3) {
				header := protocol.Header{Producer: producer, Slot: 7 + slot, QueueDelayMs: SaturatedQueueDelayMs}
				h.router.HandleBlock(h.now, &protocol.Block{Header: &header})
			}
		}
		h.router.Advance(h.now)
		require.Equal(t, test.expected, h.router.links.isSaturated, "%+v with 50 producers", test)
	}
}

func TestResendsOnTightLinksWaitLongerAndHaveNoCopies(t *testing.T) {
	planResend := func(hasLinkDelay bool) (time.Time, int) {
		h := newHarness()
		h.router.SetConditions(Conditions{HasLinkDelay: hasLinkDelay})
		h.router.Advance(h.now)
		return h.router.getOverdueTime(attempt{target: target{slot: 20}}), h.router.selectFanOut(h.now, &dispatch{failureCount: 1})
	}
	regularTime, regularFanOut := planResend(false)
	tightTime, tightFanOut := planResend(true)
	require.Equal(t, []int{resendFanOut, 1}, []int{regularFanOut, tightFanOut})
	require.Greater(t, tightTime, regularTime)
}

func TestSmallBlockHoldsTheOldestBatchAndEqualShares(t *testing.T) {
	f := newQueueFixture(t)
	oldest := f.newBatch(4, 4, 500)
	f.deliverBatches(99, 100, 4, oldest, f.newBatch(4, 4, 500))
	var recent *protocol.Batch
	for range 20 {
		recent = f.newBatch(5, 5, 10)
		recent.Reference.Slot = 90
		f.deliverBatches(99, 100, 5, recent)
	}
	batches, hasOmitted := f.TakeBatchesUpTo(100, f.limits, 10*measureBatch(recent).SizeBytes)
	require.True(t, hasOmitted)
	require.Same(t, oldest, batches[0])
	require.Len(t, batches, 1+5, "half of the target remains for equal shares, however large the oldest batch is")
}

func TestLimitLastsWhileOmittedBatchesWait(t *testing.T) {
	h := newHarness()
	reportDelay := func(slot protocol.Slot, queueDelayMs uint16) {
		for producer := range protocol.MemberIndex(50) {
			h.router.HandleBlock(h.now, &protocol.Block{Header: &protocol.Header{Producer: producer, Slot: slot, QueueDelayMs: queueDelayMs}})
		}
	}
	isLimitedAfter := func(duration time.Duration) bool {
		for endTime := h.now.Add(duration); h.now.Before(endTime); h.now = h.now.Add(allowanceUpdateInterval) {
			h.router.updateAllowance(h.now)
		}
		return h.now.Before(h.router.allowance.LimitedUntil)
	}
	h.router.allowance.LimitedUntil = h.now.Add(limitHoldTime)
	h.router.resends = []*dispatch{{roundCount: 1, handles: []batchHandle{{trackedBatch: &trackedBatch{trackedAt: h.now}}}}}
	reportDelay(8, SaturatedQueueDelayMs)
	require.True(t, isLimitedAfter(2*limitHoldTime), "producers report full links")
	reportDelay(9, 0)
	require.True(t, isLimitedAfter(maxDrainTime), "an omitted batch waits")
	require.False(t, isLimitedAfter(limitHoldTime), "omissions alone must not keep the limit")
}
