package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// Each subtest repeats the attacks of one test of packet loss on TCP, with that test's seeds and limits, up to the first violation.
func TestAttacksOnTCPStillMissTheirLimits(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for name, findViolation := range map[string]func(*testing.T) error{
		"beside a faulty third": findTCPViolationBesideAFaultyThird,
		"at every size":         findTCPViolationAtAnySize,
		"on many producers":     findTCPViolationOnManyProducers,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := findViolation(t)
			t.Log(err)
			testtier.RequireKnownIssue(t, "blocked-udp-with-loss", err != nil)
		})
	}
}

func findTCPViolationBesideAFaultyThird(t *testing.T) error {
	for _, version := range slices.Backward(liveVersions) {
		for _, scenario := range slices.Backward(faultyThirdScenarios) {
			scenario.MemberCount, scenario.LossPercent, scenario.IsTCPOnly = 10, 1, true
			for seed := range uint64(3) {
				if err := checkSettledLatency(t, scenario, version, seed, 9*time.Second); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func findTCPViolationAtAnySize(t *testing.T) error {
	for _, attack := range slices.Backward(packetLossAttacks) { // The first takes the longest.
		scenario := Scenario{Behaviors: []string{attack.behavior}, MemberCount: attack.memberCount, LossPercent: 1, Duration: attack.duration}
		if err := findTCPViolation(t, scenario, attack.seedCount); err != nil {
			return err
		}
	}
	return nil
}

func findTCPViolationOnManyProducers(t *testing.T) error {
	for _, scenario := range slices.Backward(manyProducerScenarios) {
		if scenario.LossPercent == 0 {
			continue // The regular test runs it on TCP.
		}
		if err := findTCPViolation(t, scenario, manyProducerSeedCount); err != nil {
			return err
		}
	}
	return nil
}

// findTCPViolation returns the first error of checkPromisedLatency in seedCount seeds of the attack in scenario, on harsh.
func findTCPViolation(t *testing.T, scenario Scenario, seedCount uint64) error {
	scenario.Name, scenario.Network, scenario.TransfersPerSecond, scenario.IsTCPOnly = "byzantine", "harsh", 8000, true
	scenario.SignerCount, scenario.ProducerCount = scenario.MemberCount, min(scenario.MemberCount, 50)
	for seed := range seedCount {
		config, err := scenario.NewConfig(seed)
		require.NoError(t, err)
		if err := checkPromisedLatency(config, runOrFail(t, config)); err != nil {
			return err
		}
	}
	return nil
}
