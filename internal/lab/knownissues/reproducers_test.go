package knownissues

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/simulator"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// faultStart is the end of the warm-up of a simulator.Scenario.
	faultStart = 10 * time.Second
	// quorumReturnTime is when the signers of newQuorumRestartConfig start again.
	quorumReturnTime = 50 * time.Second

	maxFinalityLatency = 12 * time.Second
	maxResumptionTime  = 5 * time.Second
)

// reproducers has the names of the rows in README.md.
var reproducers = map[string]reproducer{
	"blocked-udp-with-loss": {
		seedCount: 12, findViolation: findSlowInterval,
		newConfig: selectAttack("boundary-echoed", simulator.Scenario{MemberCount: 25, LossPercent: 1, IsTCPOnly: true}),
	},
	"large-attack-fills-slow-links": {
		seedCount: 6, findViolation: findSlowInterval,
		newConfig: selectAttack("echoed-threshold", simulator.Scenario{MemberCount: 20, LossPercent: 5, LinkMbit: 150}),
	},
	"lying-signers-hold-most-producers": {
		seedCount: 12, findViolation: findSlowInterval,
		newConfig: selectAttack("false-region-voting-large", simulator.Scenario{MemberCount: 22, ProducerCount: 11, AttacksFromProducers: true, LossPercent: 5}),
	},
	"resumption-on-long-paths": {seedCount: 3, newConfig: newQuorumRestartConfig, findViolation: findSlowResumption},
}

// newHarshConfig completes scenario with 300 ms between regions, and by default gives every member both roles.
func newHarshConfig(t *testing.T, seed uint64, scenario simulator.Scenario) simulator.Config {
	scenario.Name, scenario.Network = cmp.Or(scenario.Name, "steady"), labnet.NetworkHarsh
	scenario.SignerCount = cmp.Or(scenario.SignerCount, scenario.MemberCount)
	scenario.ProducerCount, scenario.TransfersPerSecond = cmp.Or(scenario.ProducerCount, scenario.SignerCount), cmp.Or(scenario.TransfersPerSecond, 8000)
	scenario.LinkMbit, scenario.Duration = cmp.Or(scenario.LinkMbit, 1000), cmp.Or(scenario.Duration, 20*time.Second)
	scenario.ExecutionTimePerByte = simulator.MeasuredExecutionTimePerByte
	config, err := scenario.NewConfig(seed)
	require.NoError(t, err)
	config.MeasuresOrdering = false
	return config
}

func selectAttack(behavior string, scenario simulator.Scenario) func(*testing.T, uint64) simulator.Config {
	scenario.Name, scenario.Behaviors = "byzantine", []string{behavior}
	return func(t *testing.T, seed uint64) simulator.Config { return newHarshConfig(t, seed, scenario) }
}

// newQuorumRestartConfig stops all ten signers, and starts seven again. Three of those had stopped 30 s before the others.
func newQuorumRestartConfig(t *testing.T, seed uint64) simulator.Config {
	const outageStart = quorumReturnTime - 10*time.Second
	config := newHarshConfig(t, seed, simulator.Scenario{MemberCount: 10, TransfersPerSecond: 1000, Duration: 70 * time.Second})
	config.Faults = []simulator.Fault{
		{Kind: simulator.FaultPowerLoss, At: faultStart, Duration: quorumReturnTime - faultStart, Members: []protocol.MemberIndex{0, 1, 2}},
		{Kind: simulator.FaultPowerLoss, At: outageStart, Duration: time.Hour, Members: []protocol.MemberIndex{3, 4, 5}},
		{Kind: simulator.FaultPowerLoss, At: outageStart, Duration: quorumReturnTime - outageStart, Members: []protocol.MemberIndex{6, 7, 8, 9}},
	}
	return config
}

// findSlowInterval describes the first 10 s whose p99 exceeds maxFinalityLatency.
func findSlowInterval(config simulator.Config, result simulator.Result) string {
	const interval = 10 * time.Second
	for start := time.Duration(0); start < config.Duration; start += interval {
		if latency := result.GetLatency(990, start, start+interval); latency > maxFinalityLatency {
			return fmt.Sprintf("the p99 from %s on is %s, and the limit is %s", start, latency, maxFinalityLatency)
		}
	}
	return ""
}

func findSlowResumption(_ simulator.Config, result simulator.Result) string {
	index, _ := slices.BinarySearch(result.CommitTimes, quorumReturnTime)
	if delay := result.CommitTimes[index] - quorumReturnTime; delay > maxResumptionTime {
		return fmt.Sprintf("finality resumes after %s, and the limit is %s", delay, maxResumptionTime)
	}
	return ""
}
