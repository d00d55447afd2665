package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// runSeedsOnHarsh calls test in parallel with the first seedCount configurations of scenario, whose members are all signers.
func runSeedsOnHarsh(t *testing.T, versions []uint32, scenario Scenario, seedCount uint64, test func(t *testing.T, config Config)) {
	const maxProducerCount = 50
	scenario.Network, scenario.SignerCount, scenario.ProducerCount = "harsh", scenario.MemberCount, min(scenario.MemberCount, maxProducerCount)
	for seed := range seedCount {
		for _, version := range versions {
			t.Run(fmt.Sprintf("%s on %d nodes, version %d, seed %d", scenario.Behaviors, scenario.MemberCount, version, seed), func(t *testing.T) {
				t.Parallel()
				config, err := scenario.NewConfig(seed)
				require.NoError(t, err)
				config.ProtocolVersion = version
				test(t, config)
			})
		}
	}
}

// finalityPause stops finality for long enough to start the coordination of 25 nodes.
var finalityPause = Fault{Kind: FaultPause, At: faultStart, Duration: 3 * time.Second, Members: listMemberRange(16, 9)}

func TestCoordinationEndsAfterAPause(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	scenario := Scenario{Name: "steady", MemberCount: 25, TransfersPerSecond: 15, Duration: 45 * time.Second}
	runSeedsOnHarsh(t, liveVersions, scenario, 3, func(t *testing.T, config Config) {
		config.Faults = []Fault{finalityPause}
		result := runOrFail(t, config)
		resumeTime := faultStart + finalityPause.Duration
		for _, member := range listMemberRange(0, config.MemberCount) {
			require.GreaterOrEqual(t, result.LastOverdueTimes[member], resumeTime, "member %d did not coordinate after the pause", member)
			require.Less(t, result.LastOverdueTimes[member], resumeTime+10*time.Second, "member %d kept coordinating", member)
		}
		checkLatencyLimit(t, result, 990, resumeTime+10*time.Second, 2500*time.Millisecond)
	})
}

var packetLossAttacks = []struct {
	behavior    string
	memberCount int
	duration    time.Duration
	seedCount   uint64
}{
	{"false-region-large", 100, 20 * time.Second, 1},
	{"false-region", 20, 30 * time.Second, 3},
	{"false-region-voting", 20, 30 * time.Second, 3},
	{"false-region-voting", 25, 20 * time.Second, 3},
	{"false-region-voting-large", 20, 20 * time.Second, 1},
	{"boundary-echoed", 25, 20 * time.Second, 1},
	{"timely-unmerged", 25, 20 * time.Second, 3},
	{"withhold-shards", 25, 20 * time.Second, 3},
}

func TestAttacksUnderPacketLossKeepThePromisedLatencyAtEverySize(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, testCase := range packetLossAttacks {
		scenario := Scenario{
			Name: "byzantine", Behaviors: []string{testCase.behavior}, MemberCount: testCase.memberCount, TransfersPerSecond: 8000, LossPercent: 1, Duration: testCase.duration,
		}
		runSeedsOnHarsh(t, liveVersions, scenario, testCase.seedCount, func(t *testing.T, config Config) { runWithinPromisedLatency(t, config) })
	}
}

func TestByzantineRegionAmongFewProducersKeepsThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, behavior := range []string{"false-region-large", "false-region-voting-large"} {
		scenario := Scenario{Name: "byzantine", Behaviors: []string{behavior}, MemberCount: 20, TransfersPerSecond: 8000, Duration: 30 * time.Second}
		runOnEachTransport(t, scenario, func(t *testing.T, scenario Scenario) {
			runSeedsOnHarsh(t, liveVersions, scenario, 3, func(t *testing.T, config Config) { runWithinPromisedLatency(t, config) })
		})
	}
}

// In these schedules, Byzantine producers lead many of the rounds that may change the chain. Each once took over 16 s.
func TestEchoedPreferencesKeepNoTwoChainsAlive(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, seed := range []uint64{1, 6} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			config, err := Scenario{
				Name: "byzantine", Network: "harsh", Behaviors: []string{"echoed-regional"}, MemberCount: 50, ProducerCount: 50, SignerCount: 50,
				TransfersPerSecond: 8000, LossPercent: 1, LinkMbit: 1000, ExecutionTimePerByte: MeasuredExecutionTimePerByte, Duration: 25 * time.Second,
			}.NewConfig(seed)
			require.NoError(t, err)
			runWithinPromisedLatency(t, config)
		})
	}
}
