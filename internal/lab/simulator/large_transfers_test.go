package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestTransfersOf2KBKeepThePromisedLatencyOnTheAdvisedLinks(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const transfersPerSecond = 8000 * 2048 / transferSizeBytes // A scenario uses the rate only for the blocks' sizes.
	for _, name := range []string{"steady", "crash"} {
		scenario := Scenario{Name: name, MemberCount: 10, TransfersPerSecond: transfersPerSecond, LossPercent: 1, LinkMbit: 800, Duration: 20 * time.Second}
		runSeedsWithLinks(t, scenario, 0, 2, requireEveryTransferWithinPromise)
	}
}

// newLargeMemoConfig steps to the full load of large memos at 5 s, on harsh with the advised links. The first third of the signers sends none.
func newLargeMemoConfig(seed uint64, signerCount int, lossPercent float64, loadDuration time.Duration) Config {
	const stepTime = 5 * time.Second
	faultyCount := (signerCount - 1) / 3
	config := newWANConfig(signerCount, signerCount, signerCount, stepTime+loadDuration)
	config.Seed, config.GetRoundTripTime, config.LinkMbit, config.LossPercent = seed, GetNamedNetwork(labnet.NetworkHarsh), 1000, lossPercent
	config.ExecutionTimePerByte, config.MemoSizeBytes, config.AdjustGenesis = MeasuredExecutionTimePerByte, overloadMemoSizeBytes, raiseQuotaWeights
	config.Overload = Overload{At: stepTime, Duration: loadDuration, Members: listMemberRange(faultyCount, signerCount-faultyCount), TransfersPerSecond: 7900}
	return config
}

func newLargeMemoAttackConfig(t *testing.T, seed uint64, behavior string, lossPercent float64, loadDuration time.Duration) Config {
	config := newLargeMemoConfig(seed, 22, lossPercent, loadDuration)
	require.NoError(t, config.SetAttack(Attack{Members: listMemberRange(0, 7), Behaviors: []string{behavior}, At: faultStart}))
	return config
}

func TestLiarsBesideAFullLoadOfLargeMemosCauseNoRefusal(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, behavior := range []string{"boundary-listed", "submitters"} {
		for _, seed := range []uint64{2, 3} {
			t.Run(fmt.Sprint(behavior, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				requireEveryTransferWithinPromise(t, newLargeMemoAttackConfig(t, seed, behavior, 1, 22*time.Second))
			})
		}
	}
}

func TestCrashedThirdAfterAStepToAFullLoadOfLargeMemosKeepsThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	config := newLargeMemoConfig(0, 10, 1, 25*time.Second)
	config.Faults = []Fault{{Kind: FaultPowerLoss, At: faultStart, Duration: forever, Members: listMemberRange(0, 3)}}
	result := runOrFail(t, config)
	require.Less(t, result.GetLatency(1000, 0, forever), 12*time.Second)
	require.Zero(t, countBetween(result.RefusalTimes, config.Overload.At, forever), "refusals")
}

func TestLiarsBesideAFullLoadOfLargeMemosStillMissThePromise(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	isShown := false
	for seed := uint64(2); seed < 42 && !isShown; seed++ { // About one seed in four shows it.
		result := runOrFail(t, newLargeMemoAttackConfig(t, seed, "boundary-echoed", 5, 16*time.Second))
		latency, refusalCount := result.GetLatency(1000, 0, forever), countBetween(result.RefusalTimes, faultStart, forever)
		t.Logf("with seed %d, the slowest transfer took %s, and %d were refused", seed, latency, refusalCount)
		isShown = latency > 12*time.Second || refusalCount > 0
	}
	testtier.RequireKnownIssue(t, "liars-delay-large-transfers", isShown)
}

func TestLargeByzantineBlocksStillDelayASubscriberBelowTheAdvisedLink(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	measureLatency := func(linkMbit float64) time.Duration {
		config := newSubscriberConfig(8, 7, 45*time.Second)
		config.PlainLinkMbit, config.RecoveryTimeout = linkMbit, time.Minute
		require.NoError(t, config.SetAttack(Attack{Members: listMemberRange(0, 2), Behaviors: []string{"timely-large"}, At: 5 * time.Second, Duration: 35 * time.Second}))
		result := runOrFail(t, config)
		t.Logf("on %g Mbit/s, the slowest transfer took %s", linkMbit, result.GetLatency(1000, 0, forever))
		return result.GetLatency(1000, 0, forever)
	}
	require.Less(t, measureLatency(50), 12*time.Second)
	testtier.RequireKnownIssue(t, "subscriber-on-slow-link-falls-behind", measureLatency(20) > 12*time.Second)
}
