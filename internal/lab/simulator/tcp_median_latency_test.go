package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// TestAttacksOnTCPStillMissTheirLimits passes at any latency above the limits, so this test bounds the median of the same runs.
func TestAttacksBesideAFaultyThirdOnTCPSettleInMostRuns(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	// The measured medians of the settled p99 are 7.1 and 9.2 s.
	for behavior, maxMedianLatency := range map[string]time.Duration{"unreported-large": 9 * time.Second, "evasive-flip": 12 * time.Second} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			scenario := Scenario{
				Name: "byzantine", Behaviors: []string{behavior}, Network: "harsh", MemberCount: 10, ProducerCount: 10, SignerCount: 10,
				TransfersPerSecond: 8000, LossPercent: 1, IsTCPOnly: true, Duration: 40 * time.Second,
			}
			var latencies []time.Duration
			var refusalCounts []int
			for _, version := range liveVersions {
				for seed := range uint64(3) {
					config, err := scenario.NewConfig(seed)
					require.NoError(t, err)
					result := runVersion(t, version, config)
					latencies = append(latencies, result.GetLatency(990, faultStart+20*time.Second, forever))
					refusalCounts = append(refusalCounts, result.CountScenarioRefusals())
				}
			}
			slices.Sort(latencies)
			slices.Sort(refusalCounts)
			require.Less(t, latencies[len(latencies)/2], maxMedianLatency, "the median of the settled p99 latencies %v", latencies)
			require.Zero(t, refusalCounts[len(refusalCounts)/2], "the median of the refusal counts %v", refusalCounts)
		})
	}
}
