package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestBusyRouterCopiesResendsUnderPacketLossUnlessAdmissionIsLimited(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasPacketLoss, isLimited bool
		expectedCounts           []int
	}{
		"no loss":  {expectedCounts: []int{1, 1, 1, 1}},
		"loss":     {hasPacketLoss: true, expectedCounts: []int{1, 2, 3, 3}},
		"overload": {hasPacketLoss: true, isLimited: true, expectedCounts: []int{1, 1, 1, 1}},
	} {
		h := newVersion2Harness()
		h.router.SetConditions(Conditions{Schedule: protocol.Schedule{HasPacketLoss: testCase.hasPacketLoss, IsCoordinated: testCase.hasPacketLoss}, QueueDelay: 2 * busyQueueDelay})
		if testCase.isLimited {
			h.router.allowance.LimitedUntil = h.now.Add(time.Minute)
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
