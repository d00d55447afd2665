package simulator

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// runSeedsWithLinks calls test in parallel for seedCount seeds of scenario, with links of 1 Gbit/s and the measured execution time.
// By default it is steady on harsh at 8,000 transfers/s, and every member has both roles.
func runSeedsWithLinks(t *testing.T, scenario Scenario, firstSeed, seedCount uint64, test func(t *testing.T, config Config)) {
	scenario.Name, scenario.Network = cmp.Or(scenario.Name, "steady"), cmp.Or(scenario.Network, labnet.NetworkHarsh)
	scenario.SignerCount, scenario.ProducerCount = scenario.MemberCount, cmp.Or(scenario.ProducerCount, scenario.MemberCount)
	scenario.TransfersPerSecond, scenario.LinkMbit = cmp.Or(scenario.TransfersPerSecond, 8000), cmp.Or(scenario.LinkMbit, 1000)
	scenario.ExecutionTimePerByte = MeasuredExecutionTimePerByte
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(scenario.Name, scenario.Behaviors, " on ", scenario.Network, ", seed ", seed), func(t *testing.T) {
			t.Parallel()
			config, err := scenario.NewConfig(seed)
			require.NoError(t, err)
			config.MeasuresOrdering = false
			test(t, config)
		})
	}
}

// requireEveryTransferWithinPromise is runWithinPromisedLatency, and also bounds the slowest transfer.
func requireEveryTransferWithinPromise(t *testing.T, config Config) {
	result := runWithinPromisedLatency(t, config)
	t.Logf("the slowest transfer took %s", result.GetLatency(1000, 0, forever))
	requireLatency(t, result, 0, forever)
}

func TestProducerWithOneLinkKeepsThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runSeedsWithLinks(t, Scenario{MemberCount: 30, TransfersPerSecond: 100, Duration: 20 * time.Second}, 0, 3, func(t *testing.T, config Config) {
		config.Faults = []Fault{{
			Kind: FaultPartition, At: faultStart, Duration: config.Duration - faultStart, Members: []protocol.MemberIndex{0}, ReachablePeers: []protocol.MemberIndex{2},
		}}
		requireEveryTransferWithinPromise(t, config)
	})
}

func TestStepOfEveryDelayKeepsThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	for _, network := range []string{labnet.NetworkWAN, labnet.NetworkHarsh} {
		runSeedsWithLinks(t, Scenario{Network: network, MemberCount: 10, TransfersPerSecond: 1000, Duration: 30 * time.Second}, 0, 3, func(t *testing.T, config Config) {
			// Each end of a path adds its delay, so every one-way delay rises by 700 ms.
			config.Faults = []Fault{{Kind: FaultDegradation, At: faultStart, Duration: forever, Members: listMemberRange(0, config.MemberCount), Degradation: labnet.Degradation{DelayMs: 350}}}
			requireEveryTransferWithinPromise(t, config)
		})
	}
}

func TestSignerThatBridgedAPartitionDelaysNoResumption(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const healTime = 130 * time.Second
	runSeedsWithLinks(t, Scenario{MemberCount: 10, TransfersPerSecond: 20, Duration: healTime + 20*time.Second}, 0, 3, func(t *testing.T, config Config) {
		// Member 9 reaches all others, and so sees the votes of a quorum in every turn. The quorum needs it after the heal.
		config.Faults = []Fault{
			{Kind: FaultPowerLoss, At: faultStart / 2, Duration: forever, Members: listMemberRange(0, 3)},
			{Kind: FaultPartition, At: faultStart, Duration: healTime - faultStart, Members: listMemberRange(3, 3), ReachablePeers: listMemberRange(9, 1)},
		}
		result := runOrFail(t, config)
		t.Logf("the slowest transfer after the heal took %s", result.GetLatency(1000, healTime, forever))
		require.Positive(t, countBetween(result.CommitTimes, healTime, healTime+12*time.Second), "checkpoints after the heal")
		requireLatency(t, result, healTime, forever)
	})
}
