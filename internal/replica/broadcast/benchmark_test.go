package broadcast

import (
	"fmt"
	"testing"
)

// BenchmarkCoding measures the producer's encoding, and a receiver's proofs and reconstruction with a
// third of the data shards missing. The latter includes decoding the block.
func BenchmarkCoding(b *testing.B) {
	for _, sizeBytes := range []int{450_000, 1_700_000} {
		network := newTestNetwork(b, 400, 0)
		block := network.buildBlock(0, sizeBytes)
		b.Run(fmt.Sprintf("encode/size=%d", sizeBytes), func(b *testing.B) {
			for b.Loop() {
				network.buildShards(block, nil)
			}
		})
		messages := network.buildShards(block, nil)
		dataShardCount := messages[0].DataShardCount
		b.Run(fmt.Sprintf("decode/size=%d", sizeBytes), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				shards := make([][]byte, len(messages))
				for _, message := range messages[dataShardCount/3:][:dataShardCount] {
					if err := (reedSolomonCoder{}).VerifyShard(message); err != nil {
						b.Fatal(err)
					}
					shards[message.Index] = message.Data
				}
				if _, err := (reedSolomonCoder{}).ReconstructBlock(&messages[0].Commitment, shards); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
