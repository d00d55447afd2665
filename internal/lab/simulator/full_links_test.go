package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func runOnLinks(t *testing.T, scenario Scenario) (Config, Result) {
	testtier.RequireFull(t)
	t.Parallel()
	scenario.MemberCount, scenario.ProducerCount, scenario.SignerCount = 25, 25, 25
	scenario.ExecutionTimePerByte = MeasuredExecutionTimePerByte
	config, err := scenario.NewConfig(1)
	require.NoError(t, err)
	return config, runOrFail(t, config)
}

func TestLinksOfFiveTimesThePayloadCarryIt(t *testing.T) {
	_, result := runOnLinks(t, Scenario{Name: "steady", TransfersPerSecond: 8000, LinkMbit: 200, Duration: 20 * time.Second})
	require.Zero(t, result.CountScenarioRefusals())
	require.Less(t, result.GetScenarioLatency(990), 2500*time.Millisecond)
	bytesPerSecond := float64(result.Costs.SizeBytes) / result.RunningTime.Seconds()
	require.Less(t, bytesPerSecond/(8000*transferSizeBytes), 2.0, "bytes received per payload byte")
}

func TestOverloadedLinksCauseRefusalsAndNoCollapse(t *testing.T) {
	// The step to four times this rate is about twice what the links carry.
	config, result := runOnLinks(t, Scenario{Name: "link-overload", TransfersPerSecond: 1100, LinkMbit: 25, Duration: 45 * time.Second})
	start, end := config.Overload.At, config.Overload.At+config.Overload.Duration
	require.Positive(t, countBetween(result.RefusalTimes, start, end), "refusals during the overload")
	require.Zero(t, countBetween(result.RefusalTimes, end+10*time.Second, forever), "refusals afterwards")
	require.Less(t, result.GetLatency(990, start, end), 12*time.Second)
	accepted := slices.DeleteFunc(result.Samples, func(sample Sample) bool { return sample.SubmittedAt < start || sample.SubmittedAt >= end })
	offeredCount := float64(overloadFactor*config.TransfersPerSecond) * config.Overload.Duration.Seconds()
	require.Greater(t, float64(len(accepted))/offeredCount, 0.7/2, "the accepted share")
}
