package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// runWithinPromisedLatency runs config, and requires no refusal and a p99 below 12 s in each 10 s interval.
func runWithinPromisedLatency(t *testing.T, config Config) Result {
	result := runOrFail(t, config)
	require.NoError(t, checkPromisedLatency(config, result))
	return result
}

func checkPromisedLatency(config Config, result Result) error {
	const interval, maxLatency = 10 * time.Second, 12 * time.Second
	if count := result.CountScenarioRefusals(); count > 0 {
		return fmt.Errorf("seed %d has %d refusals, expected none", config.Seed, count)
	}
	for start := time.Duration(0); start < config.Duration; start += interval {
		if latency := result.GetLatency(990, start, start+interval); latency >= maxLatency {
			return fmt.Errorf("the p99 from %s in seed %d is %s, expected less than %s", start, config.Seed, latency, maxLatency)
		}
	}
	return nil
}

// checkSettledLatency runs seed of scenario on harsh. It also bounds the p99 from 20 s after the fault on by maxSettledLatency.
func checkSettledLatency(t *testing.T, scenario Scenario, version uint32, seed uint64, maxSettledLatency time.Duration) error {
	scenario.Network, scenario.Duration = "harsh", 40*time.Second
	scenario.ProducerCount, scenario.SignerCount = scenario.MemberCount, scenario.MemberCount
	config, err := scenario.NewConfig(seed)
	require.NoError(t, err)
	result := runVersion(t, version, config)
	if latency := result.GetLatency(990, faultStart+20*time.Second, forever); latency >= maxSettledLatency {
		return fmt.Errorf("the settled p99 in seed %d is %s, expected less than %s", seed, latency, maxSettledLatency)
	}
	return checkPromisedLatency(config, result)
}

// requirePromisedLatency applies checkSettledLatency to three seeds and furtherSeeds, in each of liveVersions.
func requirePromisedLatency(t *testing.T, scenario Scenario, maxSettledLatency time.Duration, furtherSeeds ...uint64) {
	for _, version := range liveVersions {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			for _, seed := range append([]uint64{0, 1, 2}, furtherSeeds...) {
				require.NoError(t, checkSettledLatency(t, scenario, version, seed, maxSettledLatency))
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

var faultyThirdScenarios = []Scenario{
	{Name: "crash", TransfersPerSecond: 20_000},
	{Name: "byzantine", Behaviors: []string{"evasive-flip"}, TransfersPerSecond: 8000},
	{Name: "byzantine", Behaviors: []string{"unreported-large"}, TransfersPerSecond: 8000},
}

func TestPacketLossBesideAFaultyThirdKeepsThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, scenario := range faultyThirdScenarios {
		t.Run(fmt.Sprint(scenario.Name, scenario.Behaviors), func(t *testing.T) {
			t.Parallel()
			scenario.MemberCount, scenario.LossPercent = 10, 1
			test := func(t *testing.T, scenario Scenario) { requirePromisedLatency(t, scenario, 9*time.Second) }
			if scenario.Name == "crash" {
				runOnEachTransport(t, scenario, test)
			} else {
				test(t, scenario) // TestAttacksOnTCPStillMissTheirLimits has the other transport.
			}
		})
	}
}

var withheldBlocksScenario = Scenario{Name: "byzantine", Behaviors: []string{"unreported-large"}, MemberCount: 10, TransfersPerSecond: 20_000}

func TestBlocksThatOneRegionLacksKeepThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const slowSeed = 14 // Release 0.4.0 settled at 7.6 s with it.
	runOnEachTransport(t, withheldBlocksScenario, func(t *testing.T, scenario Scenario) { requirePromisedLatency(t, scenario, 4*time.Second, slowSeed) })
}

func TestBlocksThatOneRegionLacksStillSettleSlowlyInSomeSeeds(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	var err error
	for seed := uint64(15); seed < 215 && err == nil; seed++ { // Few seeds show it, and any change of the schedule selects others.
		err = checkSettledLatency(t, withheldBlocksScenario, protocoltest.GetDefaultVersion(), seed, 4*time.Second)
	}
	t.Log(err)
	testtier.RequireKnownIssue(t, "withheld-blocks-do-not-settle", err != nil)
}

const manyProducerSeedCount = 6

var manyProducerScenarios = []Scenario{
	{Behaviors: []string{"large"}, MemberCount: 50, LossPercent: 1, Duration: 20 * time.Second},
	{Behaviors: []string{"false-region-large"}, MemberCount: 30, LossPercent: 1, Duration: 30 * time.Second},
	{Behaviors: []string{"false-region-large"}, MemberCount: 30, Duration: 30 * time.Second},
}

func TestAttacksOnManyProducersKeepThePromisedLatencyFromTheirOnset(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, scenario := range manyProducerScenarios {
		scenario.Name, scenario.Network, scenario.TransfersPerSecond = "byzantine", "harsh", 8000
		scenario.ProducerCount, scenario.SignerCount = scenario.MemberCount, scenario.MemberCount
		for seed := range uint64(manyProducerSeedCount) {
			t.Run(fmt.Sprintf("%s with %g%% loss, seed %d", scenario.Behaviors[0], scenario.LossPercent, seed), func(t *testing.T) {
				t.Parallel()
				test := func(t *testing.T, scenario Scenario) {
					config, err := scenario.NewConfig(seed)
					require.NoError(t, err)
					runWithinPromisedLatency(t, config)
				}
				if scenario.LossPercent == 0 {
					runOnEachTransport(t, scenario, test)
				} else {
					test(t, scenario) // TestAttacksOnTCPStillMissTheirLimits has the other transport.
				}
			})
		}
	}
}
