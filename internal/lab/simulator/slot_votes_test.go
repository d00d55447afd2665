package simulator

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/lab/byzantine"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func newTenSignerConfig(duration time.Duration, faults ...Fault) Config {
	config := newWANConfig(10, 10, 10, duration, faults...)
	config.TransfersPerSecond = 20
	return config
}

func checkLatencyLimit(t *testing.T, result Result, perMille int, from, limit time.Duration) {
	t.Helper()
	if actual := result.GetLatency(perMille, from, forever); actual == 0 || actual > limit {
		t.Errorf("latency at %d per mille from %s on is %s, expected at most %s", perMille, from, actual, limit)
	}
}

func TestOneGenesisServesBothNetworksWithoutANominator(t *testing.T) {
	t.Parallel()
	for network, limit := range map[string]time.Duration{"wan": 1200 * time.Millisecond, "harsh": 2800 * time.Millisecond} {
		config := newTenSignerConfig(30 * time.Second)
		config.GetRoundTripTime = GetNamedNetwork(network)
		result := runOrFail(t, config)
		checkLatencyLimit(t, result, 990, 12*time.Second, limit)
		if result.TieBreakViewCount > 0 {
			t.Errorf("%s: signers followed a nominator %d times, expected never", network, result.TieBreakViewCount)
		}
	}
}

func TestSignerWithALostLogSoonCompletesQuorums(t *testing.T) {
	t.Parallel()
	config := newTenSignerConfig(25*time.Second,
		Fault{Kind: FaultEmptyDisk, At: 5 * time.Second, Duration: time.Second, Members: listMemberRange(9, 1)},
		Fault{Kind: FaultPowerLoss, At: 13 * time.Second, Duration: forever, Members: listMemberRange(0, 3)})
	checkLatencyLimit(t, runOrFail(t, config), 1000, 18*time.Second, 2500*time.Millisecond)
}

func TestActivationRefusesNoTransfer(t *testing.T) {
	t.Parallel()
	for _, version := range liveVersions[1:] {
		config := newTenSignerConfig(20*time.Second, Fault{Kind: FaultEpochChange, At: 8 * time.Second, Change: &governance.Change{ProtocolVersion: version}})
		result := runVersion(t, version-1, config)
		if refusalCount := countBetween(result.RefusalTimes, 5*time.Second, forever); result.FinalEpoch != 1 || refusalCount > 0 {
			t.Errorf("version %d: the final epoch is %d with %d refusals, expected epoch 1 and none", version, result.FinalEpoch, refusalCount)
		}
		checkLatencyLimit(t, result, 1000, 5*time.Second, 3*time.Second)
		checkLatencyLimit(t, result, 990, 12*time.Second, 1200*time.Millisecond)
	}
}

func TestSlotVotesResumeAfterASplit(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const splitAt, healedAt = 5 * time.Second, 65 * time.Second
	config := newTenSignerConfig(100*time.Second, Fault{Kind: FaultPartition, At: splitAt, Duration: healedAt - splitAt, Members: listMemberRange(0, 4)})
	result := runOrFail(t, config)
	checkStall(t, result, splitAt, healedAt)
	if countBetween(result.CommitTimes, healedAt, healedAt+5*time.Second) == 0 {
		t.Error("finality did not resume within 5 s")
	}
	checkLatencyLimit(t, result, 990, healedAt+30*time.Second, 1200*time.Millisecond)
}

func TestIdleNetworkSkipsMostRounds(t *testing.T) {
	t.Parallel()
	config := newTenSignerConfig(45 * time.Second)
	config.TransfersPerSecond = 0
	result := runOrFail(t, config)
	if count := countBetween(result.CommitTimes, 5*time.Second, 45*time.Second); count < 16 || count > 24 || result.TieBreakViewCount > 0 {
		t.Errorf("40 s had %d checkpoints and %d nominators, expected about 20 and none", count, result.TieBreakViewCount)
	}
}

func TestNoAttackDelaysSlotVotesBeyondTheRequiredTime(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, attack := range byzantine.Attacks {
		t.Run(attack, func(t *testing.T) {
			t.Parallel()
			config, err := Scenario{
				Name: "byzantine", Network: "wan", Behaviors: []string{attack}, MemberCount: 25, ProducerCount: 25, SignerCount: 25,
				TransfersPerSecond: 8000, Duration: 30 * time.Second,
			}.NewConfig(1)
			if err != nil {
				t.Fatal(err)
			}
			checkLatencyLimit(t, runOrFail(t, config), 1000, faultStart-onsetDuration, 12*time.Second)
		})
	}
}
