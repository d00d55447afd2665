package broadcast

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestBlockAboveItsProducersRelayLimitIsNeitherRelayedNorPulled(t *testing.T) {
	for name, testCase := range map[string]struct {
		producerOffset protocol.MemberIndex
		excessBytes    int
		isRelayed      bool
	}{"at the limit": {0, 0, true}, "above the limit": {0, 1, false}, "above the limit of another producer": {1, 1, true}} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(t, 60, 0)
			block := network.buildBlock(0, 100_000)
			limitBytes := newCommitment(block.Header).SizeBytes - testCase.excessBytes
			for _, node := range network.nodes {
				node.SetRelayLimits(map[protocol.MemberIndex]int{block.Producer + testCase.producerOffset: limitBytes})
			}
			network.sendFromProducer(block)
			network.advanceTime(shardLifetime)
			if testCase.isRelayed {
				require.Empty(t, network.listMissing(block), name)
				return
			}
			require.Len(t, network.listMissing(block), len(network.nodes)-1, name)
			for _, member := range network.listMissing(block) {
				require.Empty(t, network.nodes[member].sentByType, "messages of member %d", member)
				require.Empty(t, network.nodes[member].announcements, "pulls of member %d", member)
			}
		})
	}
}
