package protocol_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func newNetworkAtRate(slotMs int64, producersPerSlot int) *protocol.Network {
	genesis := protocoltest.NewVersion3Fixture(50, 50, 4).Genesis
	genesis.Timing.SlotMs, genesis.Configuration.Parameters.ProducersPerSlot = slotMs, producersPerSlot
	return protocol.NewNetwork(genesis)
}

// sumLimits adds up the limits of the blocks of one second, and counts those that hold any batch.
func sumLimits(network *protocol.Network) (sum protocol.BlockLimits, fullBatchCount int) {
	epoch := network.GetCurrentEpoch()
	for slot := range network.Timing.CountSlots(1000) {
		for _, producer := range epoch.GetSlotProducers(slot) {
			limits := epoch.GetSlotLimits(network.Timing, slot, producer, 0)
			sum = protocol.BlockLimits{SizeBytes: sum.SizeBytes + limits.SizeBytes, OperationCount: sum.OperationCount + limits.OperationCount, SignatureCount: sum.SignatureCount + limits.SignatureCount}
			if limits.SizeBytes >= protocol.MaxBatchSizeBytes && limits.OperationCount >= protocol.MaxBatchOperationCount && limits.SignatureCount >= 256 {
				fullBatchCount++
			}
		}
	}
	return sum, fullBatchCount
}

func TestLimitsPerSecondOfVersion3DoNotRiseWithTheBlockRate(t *testing.T) {
	reference, _ := sumLimits(newNetworkAtRate(200, 2))
	require.Equal(t, protocol.BlockLimits{SizeBytes: 20 << 20, OperationCount: 50_000, SignatureCount: 20_480}, reference)
	var vectors goldentest.Vectors
	for _, rate := range [][2]int{{200, 2}, {200, 5}, {200, 6}, {200, 10}, {1000, 50}, {50, 5}, {200, 25}} {
		network := newNetworkAtRate(int64(rate[0]), rate[1])
		sum, fullBatchCount := sumLimits(network)
		require.GreaterOrEqual(t, fullBatchCount, 5, "rate %v", rate)
		require.LessOrEqual(t, 5*sum.SizeBytes, 6*reference.SizeBytes, "rate %v", rate)
		require.LessOrEqual(t, 5*sum.OperationCount, 6*reference.OperationCount, "rate %v", rate)
		require.LessOrEqual(t, 5*sum.SignatureCount, 6*reference.SignatureCount, "rate %v", rate)
		rule := network.GetCurrentEpoch().GetGrowthRule(network.Timing)
		require.Zero(t, rule.SupermajorityCount)
		vectors.AddBytes(fmt.Sprintf("limits_%d_%d", rate[0], rate[1]), fmt.Appendf(nil, "%v %d {%v %d %d}", sum, fullBatchCount, rule.BaseLimits, rule.QuorumCount, rule.WindowSlots))
	}
	vectors.RequireFile(t, "testdata/version3_block_limit_vectors.txt")
}

func TestOnlyABlockWithBatchRoomMayExceedTheSignatureLimit(t *testing.T) {
	network := newNetworkAtRate(200, 25)
	epoch := network.GetCurrentEpoch()
	var batches []*protocol.Batch
	for number := range uint64(epoch.GetBlockLimits(network.Timing).SignatureCount + 1) {
		batch, err := protocol.SignBatch(network.GenesisHash, protocoltest.GetSigner(0, "payment"), protocol.Reference{}, []protocol.Operation{protocoltest.NewTransfer(number, 0, 1, 1, 1)})
		require.NoError(t, err)
		batches = append(batches, batch)
	}
	for index, producer := range epoch.GetSlotProducers(1)[:2] {
		header := protocol.Header{Producer: producer, Slot: 1, PreferredStride: 1, Parents: []protocol.Hash{network.GenesisHash}}
		err := protocol.SignBlock(network.GenesisHash, protocoltest.GetSigner(producer, "consensus"), header, batches).CollectSignatures(&protocol.SignatureChecks{Network: network})
		require.Equal(t, index == 0, err == nil, "error: %v", err)
	}
}
