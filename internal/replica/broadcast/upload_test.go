package broadcast

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestSmallRegionsGetShardsOnlyIfWholeCopiesTakeTooLong(t *testing.T) {
	for sizeBytes, expectedCopyCount := range map[int]int{400_000: 24, 1_500_000: 8} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(t, 25, 0)
			for _, node := range network.nodes {
				node.SetBlockGrowth(100)
			}
			block := network.publishBlock(sizeBytes)
			network.advanceTime(time.Second)
			network.expectDelivery(block)
			if actual := network.nodes[block.Producer].sentBytes / int(block.BodySizeBytes); actual != expectedCopyCount {
				t.Errorf("the producer uploaded %d copies of %d bytes, expected %d", actual, sizeBytes, expectedCopyCount)
			}
		})
	}
}

func TestSmallRegionsGetNoShardsBeforeVersion4(t *testing.T) {
	epoch := protocol.NewNetwork(protocoltest.NewVersion3Fixture(25, 25, 25).Genesis).GetCurrentEpoch()
	if new(Broadcaster).shardsSmallRegions(epoch, 2<<20) {
		t.Error("a version 3 epoch gets shards that release 0.3.0 refuses")
	}
}
