package broadcast

import (
	"testing"
	"testing/synctest"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestABlockAboveTheBaseLimitIsDeliveredOnlyAfterGrowth(t *testing.T) {
	for _, memberCount := range []int{5, 30} { // Whole blocks, and shards.
		for growthPercent, expected := range map[int]bool{0: false, protocol.MaxBlockGrowthPercent: true} {
			synctest.Test(t, func(t *testing.T) {
				network := newTestNetwork(t, memberCount, 0)
				for _, node := range network.nodes {
					node.config.Network.GetCurrentEpoch().Parameters.MaxBlockBytes = protocol.MaxBatchSizeBytes
					node.SetBlockGrowth(growthPercent)
				}
				block := network.publishBlock(protocol.MaxBatchSizeBytes * 5 / 4)
				network.advanceTime(shardLifetime)
				missingCount := len(network.listMissing(block))
				if (expected && missingCount > 0) || (!expected && missingCount < memberCount-1) {
					t.Errorf("%d members, growth %d%%: expected delivery = %t, but %d lack the block", memberCount, growthPercent, expected, missingCount)
				}
			})
		}
	}
}
