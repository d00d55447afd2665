package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestFarTooSlowExecutionOfLargeMemosStillMissesThePromise(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	config := newLargeMemoConfig(0, 7, 0, 25*time.Second)
	config.GetRoundTripTime, config.ExecutionTimePerByte, config.RecoveryTimeout = GetNamedNetwork(labnet.NetworkWAN), 90*time.Nanosecond, 3*time.Minute
	result := runOrFail(t, config)
	latency := result.GetLatency(1000, 0, forever)
	t.Logf("the slowest accepted transfer took %s", latency)
	testtier.RequireKnownIssue(t, "unconfirmed-overload-exceeds-limit", latency > 12*time.Second)
}

// Member 0 executes half of the load, which all other nodes carry.
func TestSoleSlowNodeStillCausesRefusalsAndMissesThePromise(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	result := runOrFail(t, newOverloadConfig(1))
	isRefused := slices.Contains(result.RefusedMembers[countBetween(result.RefusalTimes, 0, startupTime):], 0)
	latency := result.GetLatency(1000, 0, forever)
	t.Logf("the slowest accepted transfer took %s", latency)
	testtier.RequireKnownIssue(t, "overloaded-member-refuses", isRefused || latency > 12*time.Second)
}

func TestRestartedNodeStillCausesRefusals(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const downtime = 5 * time.Second
	config := newWANConfig(7, 7, 7, 25*time.Second, Fault{Kind: FaultPowerLoss, At: faultStart, Duration: downtime, Members: listMemberRange(0, 1)})
	config.TransfersPerSecond = 200
	result := runOrFail(t, config)
	require.Zero(t, countBetween(result.RefusalTimes, startupTime, faultStart+downtime), "refusals before the restart")
	testtier.RequireKnownIssue(t, "restart-and-upgrade-refusals", countBetween(result.RefusalTimes, faultStart+downtime, forever) > 0)
}

// On real packets, 45 Mbit/s suffice to show this.
func TestSignerOnASlowLinkStillCausesRefusalsOrMissesThePromise(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	scenario := Scenario{Name: "steady", MemberCount: 10, SignerCount: 10, ProducerCount: 10, TransfersPerSecond: 8000, LinkMbit: 1000, Duration: 50 * time.Second}
	config, err := scenario.NewConfig(0)
	require.NoError(t, err)
	config.RecoveryTimeout = 2 * time.Minute
	config.Faults = []Fault{{Kind: FaultDegradation, At: faultStart, Duration: scenario.Duration, Members: listMemberRange(0, 1), Degradation: labnet.Degradation{MbitPerSecond: 30}}}
	result := runOrFail(t, config)
	latency, refusalCount := result.GetLatency(1000, 0, forever), countBetween(result.RefusalTimes, faultStart, forever)
	t.Logf("the slowest transfer took %s, and %d were refused", latency, refusalCount)
	testtier.RequireKnownIssue(t, "slow-link-node-refuses", latency > 12*time.Second || refusalCount > 0)
}
