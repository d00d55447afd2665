package outbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverloadByLargeTransfersWithinTheRequiredRateKeepsThePromisedLatency(t *testing.T) {
	for _, capacity := range []int{5000, 5500, 6500} {
		t.Run(fmt.Sprint("capacity ", capacity), func(t *testing.T) {
			run := networkModel{capacity: capacity, memoBytes: 1800}.runModel(t)
			require.NotEmpty(t, run.refusals)
			require.Less(t, run.latencies[len(run.latencies)-1], 12*time.Second)
		})
	}
}

func TestDelayedFinalityOfLargeTransfersCausesNoRefusal(t *testing.T) {
	require.Empty(t, networkModel{finalityDelay: 4 * time.Second, fillerRate: 10_000, memoBytes: 1800}.runModel(t).refusals)
}
