package simulator

import (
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

func TestLiarsBesideAFullLoadOfLargeMemosStillMissThePromise(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const signerCount, faultyCount = 22, 7
	isShown := false
	for seed := uint64(2); seed < 10 && !isShown; seed++ { // About two seeds in three show it.
		config := newWANConfig(signerCount, signerCount, signerCount, 35*time.Second)
		config.Seed, config.GetRoundTripTime, config.LinkMbit, config.LossPercent = seed, GetNamedNetwork(labnet.NetworkHarsh), 1000, 1
		config.ExecutionTimePerByte, config.MemoSizeBytes, config.AdjustGenesis = MeasuredExecutionTimePerByte, overloadMemoSizeBytes, raiseQuotaWeights
		config.Overload = Overload{At: 5 * time.Second, Duration: 22 * time.Second, Members: listMemberRange(faultyCount, signerCount-faultyCount), TransfersPerSecond: 7900}
		require.NoError(t, config.SetAttack(Attack{Members: listMemberRange(0, faultyCount), Behaviors: []string{"boundary-listed"}, At: faultStart}))
		result := runOrFail(t, config)
		latency, refusalCount := result.GetLatency(1000, 0, forever), countBetween(result.RefusalTimes, faultStart, forever)
		t.Logf("with seed %d, the slowest transfer took %s, and %d were refused", seed, latency, refusalCount)
		isShown = latency > 12*time.Second || refusalCount > 0
	}
	testtier.RequireKnownIssue(t, "liars-delay-large-transfers", isShown)
}
