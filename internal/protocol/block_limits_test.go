package protocol_test

import (
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestBlockLimitsScaleWithTheBlockRate(t *testing.T) {
	full := protocol.BlockLimits{SizeBytes: 5 << 20, OperationCount: 15_000, SignatureCount: 2500}
	half := protocol.BlockLimits{SizeBytes: 5 << 19, OperationCount: 7500, SignatureCount: 2500}
	for name, test := range map[string]struct {
		version          uint32
		slotMs           int64
		producersPerSlot int
		expected         protocol.BlockLimits
	}{
		"version 1 at 50 blocks per second": {protocol.Version1, 1000, 50, full},
		"10 blocks per second":              {protocol.Version2, 200, 2, half},
		"1 block per second":                {protocol.Version2, 1000, 1, half},
		"25 blocks per second":              {protocol.Version2, 1000, 25, protocol.BlockLimits{SizeBytes: 1 << 20, OperationCount: 3000, SignatureCount: 1000}},
		"250 blocks per second":             {protocol.Version2, 200, 50, protocol.BlockLimits{SizeBytes: 512 << 10, OperationCount: 2000, SignatureCount: 256}},
	} {
		configuration := protocol.Configuration{ProtocolVersion: test.version, Parameters: protocol.Parameters{
			ProducersPerSlot: test.producersPerSlot, MaxBlockBytes: full.SizeBytes, MaxBlockOperations: full.OperationCount, MaxBlockSignatures: full.SignatureCount,
		}}
		if actual := configuration.GetBlockLimits(protocol.Timing{SlotMs: test.slotMs}); actual != test.expected {
			t.Errorf("%s: the limits are %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestVersion4LowersOnlyTheBaseSize(t *testing.T) {
	for version, expectedBaseBytes := range map[uint32]int{protocol.Version3: 2 << 20, protocol.Version4: 1_398_102} {
		configuration := protocol.Configuration{ProtocolVersion: version, Parameters: protocol.GetDefaultParameters()}
		for growthPercent, expected := range map[int]protocol.BlockLimits{
			0:                              {SizeBytes: expectedBaseBytes, OperationCount: 5000, SignatureCount: 2048},
			protocol.MaxBlockGrowthPercent: {SizeBytes: 8 << 20, OperationCount: 20_000, SignatureCount: 2048},
		} {
			if actual := configuration.GetGrownBlockLimits(protocol.GetDefaultTiming(), growthPercent); actual != expected {
				t.Errorf("version %d, growth %d%%: the limits are %+v, expected %+v", version, growthPercent, actual, expected)
			}
		}
	}
}

func TestHeaderAboveTheScaledLimitsIsInvalid(t *testing.T) {
	genesis := protocoltest.NewVersion2Fixture(4, 4, 4).Genesis
	genesis.Configuration.Parameters.ProducersPerSlot = 4
	network, parameters := protocol.NewNetwork(genesis), genesis.Configuration.Parameters
	const maxGrowthFactor = 2
	sizeBytes, operationCount := maxGrowthFactor*uint32(parameters.MaxBlockBytes/2), maxGrowthFactor*uint32(parameters.MaxBlockOperations/2)
	for expected, header := range map[string]protocol.Header{
		"":                     {BodySizeBytes: sizeBytes, OperationCount: operationCount},
		"max_block_bytes":      {BodySizeBytes: sizeBytes + 1},
		"max_block_operations": {OperationCount: operationCount + 1},
	} {
		header.Slot, header.PreferredStride, header.Parents = 1, 1, []protocol.Hash{network.GenesisHash}
		err := header.CollectSignatures(&protocol.SignatureChecks{Network: network})
		if (err == nil) != (expected == "") || (err != nil && !strings.Contains(err.Error(), expected)) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

// Released nodes reject a larger header, so accepting one would split a mixed network.
func TestBlocksOfVersion1NeverGrow(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewVersion1Fixture(4, 4, 4).Genesis)
	epoch := network.GetCurrentEpoch()
	parameters := epoch.Parameters
	expected := protocol.BlockLimits{SizeBytes: parameters.MaxBlockBytes, OperationCount: parameters.MaxBlockOperations, SignatureCount: parameters.MaxBlockSignatures}
	for _, actual := range []protocol.BlockLimits{epoch.GetGrownBlockLimits(network.Timing, protocol.MaxBlockGrowthPercent), epoch.GetGrowthRule(network.Timing).BaseLimits} {
		if actual != expected {
			t.Errorf("expected the limits %+v, actual %+v", expected, actual)
		}
	}
}
