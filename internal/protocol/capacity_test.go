package protocol_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/canonicaljson"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestCapacityIsAParameterOfVersion4(t *testing.T) {
	genesis := protocoltest.NewFixture(4, 4, 4).Genesis
	parameters := &genesis.Configuration.Parameters
	require.NotContains(t, string(canonicaljson.Encode(parameters, protocol.Version4)), "capacity_per_second")

	parameters.CapacityPerSecond = 150_000
	require.NoError(t, genesis.Validate())
	encoded := string(canonicaljson.Encode(parameters, protocol.Version4))
	require.Contains(t, encoded, `,"capacity_per_second":150000`)
	expected, err := json.Marshal(parameters)
	require.NoError(t, err)
	require.Equal(t, string(expected), encoded)

	parameters.CapacityPerSecond = 300_000
	require.ErrorContains(t, genesis.Validate(), "raise producers_per_slot")
	parameters.ProducersPerSlot, parameters.K = 3, 40
	require.NoError(t, genesis.Validate())
	parameters.MaxBlockBytes = 1 << 20
	require.ErrorContains(t, genesis.Validate(), "raise max_block_bytes")
	parameters.CapacityPerSecond = protocol.MinCapacityPerSecond - 1
	require.ErrorContains(t, genesis.Validate(), "capacity_per_second is 9999")

	genesis.Configuration.ProtocolVersion = protocol.Version3
	require.ErrorContains(t, genesis.Validate(), "protocol_version 3 does not have")
	require.ErrorContains(t, genesis.Configuration.Validate(genesis.Timing), "capacity_per_second needs protocol version 4")
}

// These values are rules of version 4. A difference means that this build would fork the ledger.
func TestLimitsDeriveFromTheCapacity(t *testing.T) {
	for capacity, expected := range map[int]struct {
		highest                                       protocol.BlockLimits
		supermajorityCount, nominalPercent, quotaRate int
	}{
		0:       {protocol.BlockLimits{SizeBytes: 8 << 20, OperationCount: 20_000, SignatureCount: 2048}, 0, 0, 15_000},
		10_000:  {protocol.BlockLimits{SizeBytes: 1_677_721, OperationCount: 5000, SignatureCount: 2048}, 0, 0, 3000},
		150_000: {protocol.BlockLimits{SizeBytes: 16 << 20, OperationCount: 60_000, SignatureCount: 6144}, 5, 723, 45_000},
	} {
		genesis := protocoltest.NewFixture(7, 7, 7).Genesis
		genesis.Configuration.Parameters.CapacityPerSecond = capacity
		require.NoError(t, genesis.Validate())
		epoch := protocol.NewNetwork(genesis).GetCurrentEpoch()
		require.Equal(t, expected.highest, epoch.GetHighestBlockLimits(genesis.Timing))
		require.Equal(t, protocol.GrowthRule{
			BaseLimits:  protocol.BlockLimits{SizeBytes: 1_398_102, OperationCount: 5000, SignatureCount: expected.highest.SignatureCount},
			QuorumCount: 4, MinQuorumCount: 3, WindowSlots: 28, SupermajorityCount: expected.supermajorityCount, NominalPercent: expected.nominalPercent,
		}, epoch.GetGrowthRule(genesis.Timing))
		require.Equal(t, expected.quotaRate, epoch.GetQuotaRate(protocol.DefaultQuotaWeight))
		require.Equal(t, expected.quotaRate, epoch.GetPeakRate(0))
	}
}
