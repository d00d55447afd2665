package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestOneBlockPerSlotHoldsAFullBatchAt50BlocksPerSecond(t *testing.T) {
	for version, expectedCount := range map[uint32]int{protocol.Version2: 10, protocol.Version3: 1} {
		genesis := protocoltest.NewFixture(10, 10, 4).Genesis
		genesis.Configuration.ProtocolVersion, genesis.Configuration.Parameters.ProducersPerSlot = version, 10
		network := protocol.NewNetwork(genesis)
		blocks, validCount := dag.New(consensus.NewDAGConfig(network)), 0
		for _, producer := range network.GetCurrentEpoch().GetSlotProducers(1) {
			_, err := blocks.Insert(&protocol.Header{
				Hash: protocol.Hash{1, byte(producer)}, Producer: producer, Slot: 1, Anchor: protocol.Anchor{Block: network.GenesisHash}, Parents: []protocol.Hash{network.GenesisHash},
				BodySizeBytes: protocol.MaxBatchSizeBytes, OperationCount: protocol.MaxBatchOperationCount,
			})
			if err == nil {
				validCount++
			} else {
				require.ErrorIs(t, err, dag.ErrInvalid)
			}
		}
		require.Equal(t, expectedCount, validCount, "version %d", version)
	}
}
