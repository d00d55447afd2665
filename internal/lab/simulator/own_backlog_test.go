package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// requireRefusalsWithoutCollapse runs an overload of transfers with large memos, of which capacityPerSecond can become final.
func requireRefusalsWithoutCollapse(t *testing.T, config Config, capacityPerSecond int) {
	start, end := config.Overload.At, config.Overload.At+config.Overload.Duration
	config.MemoSizeBytes = overloadMemoSizeBytes
	result := runOrFail(t, config)
	acceptedCount := 0
	for _, sample := range result.Samples {
		if sample.SubmittedAt >= start && sample.SubmittedAt < end {
			acceptedCount++
		}
	}
	t.Logf("%d accepted with a p99 of %s, and %d refused", acceptedCount, result.GetLatency(990, start, end), len(result.RefusalTimes))
	require.Less(t, result.GetLatency(990, start, end), 12*time.Second)
	require.Positive(t, countBetween(result.RefusalTimes, start, end), "refusals during the overload")
	require.Zero(t, countBetween(result.RefusalTimes, end+5*time.Second, forever), "refusals afterwards")
	require.Greater(t, float64(acceptedCount), 0.8*float64(capacityPerSecond)*config.Overload.Duration.Seconds())
}

func TestMemberThatFillsItsUplinkGetsRefusals(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	config := newWANConfig(6, 5, 5, 45*time.Second)
	config.PlainLinkMbit = 10
	config.Overload = Overload{At: 5 * time.Second, Duration: 30 * time.Second, Members: []protocol.MemberIndex{5}, TransfersPerSecond: 1200}
	requireRefusalsWithoutCollapse(t, config, 550)
}

func TestProducerThatFillsItsUplinkGetsRefusals(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	members := []protocol.MemberIndex{4}
	slowLink := Fault{Kind: FaultDegradation, Duration: forever, Members: members}
	slowLink.Degradation.MbitPerSecond = 10
	config := newWANConfig(5, 5, 5, 45*time.Second, slowLink)
	config.Overload = Overload{At: 5 * time.Second, Duration: 30 * time.Second, Members: members, TransfersPerSecond: 900}
	requireRefusalsWithoutCollapse(t, config, 200)
}

func newHalfOfProducersDownConfig(version uint32) Config {
	config := newWANConfig(7, 4, 7, 35*time.Second, Fault{Kind: FaultPowerLoss, At: time.Second, Duration: forever, Members: []protocol.MemberIndex{0, 1}})
	config.ProtocolVersion = version
	config.Overload = Overload{At: 5 * time.Second, Duration: 20 * time.Second, Members: listMemberRange(2, 5), TransfersPerSecond: 8000}
	return config
}

func TestBlocksOfHalfOfTheProducersCauseRefusals(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	requireRefusalsWithoutCollapse(t, newHalfOfProducersDownConfig(protocol.Version4), 3000)
}

func TestBlocksOfHalfOfTheProducersCarryTheFullLoadOnVersion5(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	config := newHalfOfProducersDownConfig(protocol.Version5)
	config.MemoSizeBytes = overloadMemoSizeBytes
	config.AdjustGenesis = raiseQuotaWeights
	result := runWithinPromisedLatency(t, config)
	t.Logf("the p99 is %s", result.GetLatency(990, 0, forever))
	require.Zero(t, countBetween(result.RefusalTimes, config.Overload.At, forever), "refusals")
}

func newQuarterOfProducersConfig(transfersPerSecond int) Config {
	config := newWANConfig(10, 4, 10, 25*time.Second, Fault{Kind: FaultPowerLoss, At: time.Second, Duration: forever, Members: listMemberRange(0, 3)})
	config.Overload = Overload{At: 5 * time.Second, Duration: 15 * time.Second, Members: listMemberRange(3, 7), TransfersPerSecond: transfersPerSecond}
	config.MemoSizeBytes, config.AdjustGenesis = overloadMemoSizeBytes, raiseQuotaWeights
	return config
}

func TestBlocksOfAQuarterOfTheProducersGrowOnVersion5(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	config := newQuarterOfProducersConfig(3000)
	config.ProtocolVersion = protocol.Version5
	result := runOrFail(t, config)
	require.Zero(t, countBetween(result.RefusalTimes, config.Overload.At, forever), "refusals")
	require.Less(t, result.GetLatency(1000, 0, forever), 12*time.Second)
}

func TestBlocksOfAQuarterOfTheProducersStillMissThePromise(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	config := newQuarterOfProducersConfig(8000)
	result := runOrFail(t, config)
	latency, refusalCount := result.GetLatency(1000, 0, forever), countBetween(result.RefusalTimes, config.Overload.At, forever)
	t.Logf("the slowest transfer took %s, and %d were refused", latency, refusalCount)
	testtier.RequireKnownIssue(t, "few-live-producers-exceed-limit", latency > 12*time.Second || refusalCount > 0)
}

// raiseQuotaWeights compensates for the ledger's rejection of most simulated transfers, which multiplies their cost in the byte quota.
func raiseQuotaWeights(genesis *protocol.Genesis) {
	for member := range genesis.Configuration.Members {
		genesis.Configuration.Members[member].QuotaWeight = 8 * protocol.DefaultQuotaWeight
	}
}
