package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// runWithinPromisedLatency runs config, and requires no refusal and a p99 below 12 s in each 10 s interval.
func runWithinPromisedLatency(t *testing.T, config Config) Result {
	const interval, maxLatency = 10 * time.Second, 12 * time.Second
	result := runOrFail(t, config)
	require.Zero(t, result.CountScenarioRefusals(), "refusals in seed %d", config.Seed)
	for start := time.Duration(0); start < config.Duration; start += interval {
		require.Less(t, result.GetLatency(990, start, start+interval), maxLatency, "p99 from %s in seed %d", start, config.Seed)
	}
	return result
}

// requirePromisedLatency runs three seeds of scenario on harsh, in each of liveVersions. maxSettledLatency bounds
// the p99 from 20 s after the fault on.
func requirePromisedLatency(t *testing.T, scenario Scenario, maxSettledLatency time.Duration) {
	scenario.Network, scenario.Duration = "harsh", 40*time.Second
	scenario.ProducerCount, scenario.SignerCount = scenario.MemberCount, scenario.MemberCount
	for _, version := range liveVersions {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			for seed := range uint64(3) {
				config, err := scenario.NewConfig(seed)
				require.NoError(t, err)
				config.ProtocolVersion = version
				result := runWithinPromisedLatency(t, config)
				require.Less(t, result.GetLatency(990, faultStart+20*time.Second, forever), maxSettledLatency, "settled p99 in seed %d", seed)
			}
		})
	}
}

// runOnEachTransport calls test in parallel with scenario on datagrams and on TCP alone.
func runOnEachTransport(t *testing.T, scenario Scenario, test func(t *testing.T, scenario Scenario)) {
	for name, isTCPOnly := range map[string]bool{"datagrams": false, "TCP": true} {
		variant := scenario
		variant.IsTCPOnly = isTCPOnly
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, variant)
		})
	}
}

func TestPacketLossBesideAFaultyThirdKeepsThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, scenario := range []Scenario{
		{Name: "crash", TransfersPerSecond: 20_000},
		{Name: "byzantine", Behaviors: []string{"evasive-flip"}, TransfersPerSecond: 8000},
		{Name: "byzantine", Behaviors: []string{"unreported-large"}, TransfersPerSecond: 8000},
	} {
		t.Run(fmt.Sprint(scenario.Name, scenario.Behaviors), func(t *testing.T) {
			t.Parallel()
			scenario.MemberCount, scenario.LossPercent = 10, 1
			test := func(t *testing.T, scenario Scenario) { requirePromisedLatency(t, scenario, 9*time.Second) }
			if scenario.Name == "crash" {
				runOnEachTransport(t, scenario, test)
			} else {
				test(t, scenario) // On TCP, attacks are the known issue blocked-udp-with-loss.
			}
		})
	}
}

func TestBlocksThatOneRegionLacksKeepThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	scenario := Scenario{Name: "byzantine", Behaviors: []string{"unreported-large"}, MemberCount: 10, TransfersPerSecond: 20_000}
	runOnEachTransport(t, scenario, func(t *testing.T, scenario Scenario) { requirePromisedLatency(t, scenario, 4*time.Second) })
}

func TestAttacksOnManyProducersKeepThePromisedLatencyFromTheirOnset(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const seedCount = 6
	for _, scenario := range []Scenario{
		{Behaviors: []string{"large"}, MemberCount: 50, LossPercent: 1, Duration: 20 * time.Second},
		{Behaviors: []string{"false-region-large"}, MemberCount: 30, LossPercent: 1, Duration: 30 * time.Second},
		{Behaviors: []string{"false-region-large"}, MemberCount: 30, Duration: 30 * time.Second},
	} {
		scenario.Name, scenario.Network, scenario.TransfersPerSecond = "byzantine", "harsh", 8000
		scenario.ProducerCount, scenario.SignerCount = scenario.MemberCount, scenario.MemberCount
		for seed := range uint64(seedCount) {
			t.Run(fmt.Sprintf("%s with %g%% loss, seed %d", scenario.Behaviors[0], scenario.LossPercent, seed), func(t *testing.T) {
				t.Parallel()
				config, err := scenario.NewConfig(seed)
				require.NoError(t, err)
				runWithinPromisedLatency(t, config)
			})
		}
	}
}
