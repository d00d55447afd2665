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
func runAttackOnHarsh(t *testing.T, behavior string, scenario Scenario, seeds ...uint64) {
	scenario.Name, scenario.Behaviors, scenario.Network, scenario.SignerCount = "byzantine", []string{behavior}, labnet.NetworkHarsh, scenario.MemberCount
	scenario.TransfersPerSecond, scenario.LinkMbit, scenario.ExecutionTimePerByte = 8000, 1000, MeasuredExecutionTimePerByte
	for _, seed := range seeds {
		t.Run(fmt.Sprintf("%s on %d nodes, seed %d", behavior, scenario.MemberCount, seed), func(t *testing.T) {
			t.Parallel()
			config, err := scenario.NewConfig(seed)
			require.NoError(t, err)
			config.MeasuresOrdering = false
			runWithinPromisedLatency(t, config)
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

func TestEquivocationFloodKeepsThePromisedLatency(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	runAttackOnHarsh(t, "equivocation-flood", Scenario{MemberCount: 20, ProducerCount: 20, LossPercent: 5, Duration: 25 * time.Second}, 30003, 30010, 30012, 30020, 30031)
}
