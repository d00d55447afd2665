package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestOnlyAnHonestProducerCanReportSaturation(t *testing.T) {
	for reporterCount, expected := range map[protocol.MemberIndex]bool{16: false, 17: true} {
		h := newHarness()
		for producer := range reporterCount {
			for slot := range protocol.Slot(3) {
				header := protocol.Header{Producer: producer, Slot: 7 + slot, QueueDelayMs: SaturatedQueueDelayMs}
				h.router.HandleBlock(h.now, &protocol.Block{Header: &header})
			}
		}
		h.router.Advance(h.now)
		require.Equal(t, expected, h.router.links.isSaturated, "%d of 50 producers report it", reporterCount)
	}
}

func TestResendsOnTightLinksWaitLongerAndHaveNoCopies(t *testing.T) {
	planResend := func(hasLinkDelay bool) (time.Time, int) {
		h := newHarness()
		h.router.SetConditions(Conditions{Schedule: protocol.Schedule{IsCoordinated: true}, HasLinkDelay: hasLinkDelay})
		h.router.Advance(h.now)
		return h.router.getOverdueTime(h.now, attempt{target: target{slot: 20}}), h.router.selectFanOut(h.now, &dispatch{failureCount: 1})
	}
	regularTime, regularFanOut := planResend(false)
	tightTime, tightFanOut := planResend(true)
	require.Equal(t, []int{maxLossFanOut, 1}, []int{regularFanOut, tightFanOut})
	require.Greater(t, tightTime, regularTime)
}
