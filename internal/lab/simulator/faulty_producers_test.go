package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// runAttackOnHarsh runs scenario for each of seeds at 8,000 transfers/s, and requires the promised latency.
func newHarshAttackConfig(t *testing.T, behavior string, scenario Scenario, seed uint64) Config {
	scenario.Name, scenario.Behaviors, scenario.Network, scenario.SignerCount = "byzantine", []string{behavior}, labnet.NetworkHarsh, scenario.MemberCount
	scenario.TransfersPerSecond, scenario.LinkMbit, scenario.ExecutionTimePerByte = 8000, 1000, MeasuredExecutionTimePerByte
	config, err := scenario.NewConfig(seed)
	require.NoError(t, err)
	config.MeasuresOrdering = false
	return config
}

func runAttackOnHarsh(t *testing.T, behavior string, scenario Scenario, seeds ...uint64) {
	for _, seed := range seeds {
		t.Run(fmt.Sprintf("%s on %d nodes, seed %d", behavior, scenario.MemberCount, seed), func(t *testing.T) {
			t.Parallel()
			runWithinPromisedLatency(t, newHarshAttackConfig(t, behavior, scenario, seed))
		})
	}
}

func TestLyingSignersThatAreMostProducersKeepThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	scenario := Scenario{MemberCount: 22, ProducerCount: 11, AttacksFromProducers: true, LossPercent: 1, Duration: 30 * time.Second}
	for _, behavior := range []string{"two-majorities", "submitters", "unreported-large", "boundary-listed", "private-17"} {
		runAttackOnHarsh(t, behavior, scenario, 1, 2)
	}
}

func TestLateBlocksForSomeSignersKeepThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, behavior := range []string{"hidden-branch", "unmerged-batches"} {
		runAttackOnHarsh(t, behavior, Scenario{MemberCount: 22, ProducerCount: 11, AttacksFromProducers: true, Duration: 50 * time.Second}, 1, 2)
	}
}

var equivocationFloodScenario = Scenario{MemberCount: 20, ProducerCount: 20, LossPercent: 5, Duration: 25 * time.Second}

func TestEquivocationFloodKeepsThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runAttackOnHarsh(t, "equivocation-flood", equivocationFloodScenario, 30003, 30010, 30012, 30020, 30031)
}

// About one seed in 40 exceeds the limit, and any change of the schedule selects others. Release 0.4.0 had 7 in 30.
func TestEquivocationFloodStillExceedsTheLimitInFewSeeds(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const firstSeed, batchSeedCount, maxSeedCount, maxViolationCount = 30003, 40, 400, 3
	newConfig := func(seed uint64) Config {
		return newHarshAttackConfig(t, "equivocation-flood", equivocationFloodScenario, seed)
	}
	var violations []error
	for offset := uint64(0); offset < maxSeedCount && len(violations) == 0 && !t.Failed(); offset += batchSeedCount {
		RunSeeds(t.Context(), firstSeed+offset, batchSeedCount, newConfig, func(seed uint64, result Result, err error) {
			if err != nil {
				t.Error(err)
			} else if err := checkPromisedLatency(newConfig(seed), result); err != nil {
				violations = append(violations, err)
			}
		})
	}
	t.Log(violations)
	require.LessOrEqual(t, len(violations), maxViolationCount)
	testtier.RequireKnownIssue(t, "equivocation-flood-exceeds-limit", len(violations) > 0)
}

func TestHonestProducersOfHalfAsManyAsSignersKeepThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, scenario := range []Scenario{
		{Name: "crash-jitter", LossPercent: 1, Duration: time.Minute},
		{Name: "steady", LossPercent: 5, IsTCPOnly: true, Duration: 20 * time.Second},
	} {
		scenario.MemberCount, scenario.ProducerCount = 22, 11
		runSeedsWithLinks(t, scenario, 7700, 4, func(t *testing.T, config Config) { runWithinPromisedLatency(t, config) })
	}
}

func TestLiarsThatSplitPreferencesOrCensorNearbyKeepEveryTransferWithinThePromise(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, behavior := range []string{"two-majorities", "echoed-regional", "false-region-voting", "adapted"} {
		scenario := Scenario{Name: "byzantine", Behaviors: []string{behavior}, MemberCount: 22, LossPercent: 5, Duration: 30 * time.Second}
		runSeedsWithLinks(t, scenario, 0, 3, requireEveryTransferWithinPromise)
	}
}

func TestMixedLiarsAmongFiftySignersKeepEveryTransferWithinThePromise(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runSeedsWithLinks(t, Scenario{Name: "byzantine", MemberCount: 50, LossPercent: 1, Duration: 20 * time.Second}, 0, 2, requireEveryTransferWithinPromise)
}

func TestFillerOfAThirdCausesNoRefusalAfterAStepOfOneMember(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	scenario := Scenario{Name: "byzantine", Behaviors: []string{"full-blocks"}, Network: labnet.NetworkWAN, MemberCount: 10, Duration: 25 * time.Second}
	runSeedsWithLinks(t, scenario, 0, 2, func(t *testing.T, config Config) {
		config.TransfersPerSecond, config.OperationSizeBytes, config.MemoSizeBytes = 500, 0, transferSizeBytes
		config.Overload = Overload{At: 20 * time.Second, Duration: 10 * time.Second, Members: listMemberRange(9, 1), TransfersPerSecond: 1600}
		require.NoError(t, config.SetAttack(Attack{Members: listMemberRange(0, 3), Behaviors: scenario.Behaviors, At: faultStart}))
		runWithinPromisedLatency(t, config)
	})
}
