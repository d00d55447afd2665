package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// overloadCapacity is the transfers per second that a slow node of newOverloadConfig executes.
const overloadCapacity = 200

// startupTime covers the first checkpoint, before which nodes refuse transfers.
const startupTime = 4 * time.Second

// newOverloadConfig has 16 signers and producers. For 30 s, the four other members raise the load to twice the capacity.
func newOverloadConfig(slowCount int) Config {
	return Config{
		MemberCount: 20, ProducerCount: 16, SignerCount: 16, GetRoundTripTime: GetNamedNetwork(labnet.NetworkWAN),
		Duration: 48 * time.Second, RecoveryTimeout: 60 * time.Second, TransfersPerSecond: 50, OperationSizeBytes: 20_000,
		Overload: Overload{
			At: 8 * time.Second, Duration: 30 * time.Second, Members: listMemberRange(16, 4), TransfersPerSecond: 2*overloadCapacity - 50,
			SlowMembers: listMemberRange(0, slowCount), Slowdown: 25,
		},
	}
}

func TestOverloadIsRefusedAtItsSource(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		slowCount               int
		maxFirstRefusal, maxP99 time.Duration
	}{
		"all nodes are slow":   {20, 2 * time.Second, 6 * time.Second},
		"the senders are fast": {16, 2 * time.Second, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			if test.slowCount < 20 {
				testtier.RequireFull(t)
			}
			t.Parallel()
			config := newOverloadConfig(test.slowCount)
			result, err := Run(config)
			if err != nil || len(result.RefusalTimes) == 0 {
				t.Fatalf("expected refusals, actual %d and the error %v", len(result.RefusalTimes), err)
			}
			start, end := config.Overload.At, config.Overload.At+config.Overload.Duration
			var finalTimes []time.Duration
			for _, sample := range result.Samples {
				finalTimes = append(finalTimes, sample.SubmittedAt+sample.Latency)
			}
			const pipelineTime = 2 * time.Second
			throughputPercent := 100 * countBetween(finalTimes, start+pipelineTime, end+pipelineTime) / (overloadCapacity * int(config.Overload.Duration/time.Second))
			startupCount := countBetween(result.RefusalTimes, 0, startupTime)
			otherCount := len(slices.DeleteFunc(result.RefusedMembers[startupCount:], func(member protocol.MemberIndex) bool { return member >= 16 }))
			firstRefusal, lastRefusal := result.RefusalTimes[startupCount]-start, slices.Max(result.RefusalTimes)-end
			p99, laterP99 := result.GetLatency(990, start, end), result.GetLatency(990, end+3*time.Second, forever)
			t.Logf("refusals from %s after the start until %s after the end, %d of other members; p99 %s, afterwards %s; %d%% of the capacity",
				firstRefusal, lastRefusal, otherCount, p99, laterP99, throughputPercent)
			if firstRefusal > test.maxFirstRefusal || lastRefusal > time.Second || otherCount > 0 || p99 > test.maxP99 || laterP99 > 3*time.Second || throughputPercent < 75 {
				t.Errorf("expected refusals within %s, only at the source and only during the overload; p99 within %s, afterwards 3s; 75%% of the capacity", test.maxFirstRefusal, test.maxP99)
			}
		})
	}
}

func TestSaturatedThirdCausesNoRefusalElsewhere(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	// The base rate stands for 8,000 transfers/s. Each step ends at twice the slow members' capacity, and within the governed one.
	for name, test := range map[string]struct{ baseRate, capacityPerSecond int }{
		"step to 32,000 at the default capacity":  {baseRate: 100},
		"step to 64,000 at a capacity of 100,000": {baseRate: 50, capacityPerSecond: 100_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if refused := listRefusalsBesideASaturatedThird(t, 0, test.baseRate, test.capacityPerSecond); len(refused) > 0 {
				t.Errorf("expected refusals at most at the slow members, actual ones at %v", refused)
			}
		})
	}
}

func TestSaturatedThirdCausesNoRefusalInTheSeedsThatFailedInRelease040(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, seed := range []uint64{65, 67, 69} {
		if refused := listRefusalsBesideASaturatedThird(t, seed, 100, 0); len(refused) > 0 {
			t.Errorf("seed %d: expected refusals at most at the slow members, actual ones at %v", seed, refused)
		}
	}
}

func TestStepBesideASaturatedThirdStillCausesAFalseOverload(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	isShown := false
	for seed := uint64(59); seed < 259 && !isShown; seed++ { // About one seed in 25 shows it.
		isShown = len(listRefusalsBesideASaturatedThird(t, seed, 100, 0)) > 0
	}
	testtier.RequireKnownIssue(t, "false-overload-beside-slow-third", isShown)
}

// listRefusalsBesideASaturatedThird returns the member of each refusal, after a step of the load, whose node is not slow.
func listRefusalsBesideASaturatedThird(t *testing.T, seed uint64, baseRate, capacityPerSecond int) []protocol.MemberIndex {
	const slowCount = 5
	config := newOverloadConfig(slowCount)
	config.Seed, config.Duration, config.Overload.At, config.Overload.Duration = seed, 12*time.Second, startupTime, 8*time.Second
	config.TransfersPerSecond, config.Overload.TransfersPerSecond = baseRate, 2*overloadCapacity-baseRate
	config.AdjustGenesis = func(genesis *protocol.Genesis) {
		genesis.Configuration.Parameters.CapacityPerSecond = capacityPerSecond
	}
	result := runOrFail(t, config)
	refused := result.RefusedMembers[countBetween(result.RefusalTimes, 0, config.Overload.At):]
	return slices.DeleteFunc(refused, func(member protocol.MemberIndex) bool { return member < slowCount })
}
