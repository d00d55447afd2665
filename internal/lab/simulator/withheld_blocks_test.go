package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestFinalityResumesWhenOnlyLateProducersAreLeft(t *testing.T) {
	t.Parallel()
	const crashTime = 10 * time.Second
	config := newWANConfig(16, 7, 16, 35*time.Second,
		Fault{Kind: FaultPause, At: 4 * time.Second, Duration: 2 * time.Second, Members: listMemberRange(0, 2)},
		Fault{Kind: FaultPowerLoss, At: crashTime, Duration: forever, Members: listMemberRange(2, 5)})
	result := runOrFail(t, config)
	require.Less(t, result.GetLatency(1000, crashTime+10*time.Second, forever), 3*time.Second)
	require.Zero(t, countBetween(result.RefusalTimes, crashTime+12*time.Second, forever))
}

func TestFalseLagNoticesAndWithheldBlocksCostLittleAfterTheirOnset(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	scenario := Scenario{Name: "byzantine", Behaviors: []string{"false-reports-large"}, Duration: 30 * time.Second}
	result := runOrFail(t, newScenarioConfig(t, scenario, protocoltest.GetDefaultVersion()))
	require.Less(t, result.GetLatency(990, faultStart+10*time.Second, forever), 3*time.Second)
}

func TestFalseInventoriesAndWithheldBlocksCauseNoRefusal(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	config, err := Scenario{
		Name: "byzantine", Network: "harsh", Behaviors: []string{"false-inventory-large"}, Duration: 30 * time.Second,
		MemberCount: 25, ProducerCount: 25, SignerCount: 25, TransfersPerSecond: 8000,
	}.NewConfig(1)
	require.NoError(t, err)
	result := runOrFail(t, config)
	require.Zero(t, result.CountScenarioRefusals())
	require.Less(t, result.GetScenarioLatency(990), 12*time.Second)
}
