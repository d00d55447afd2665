package snapshot

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

func TestDamagedKeyChunksAreReplacedBesideAByzantinePeer(t *testing.T) {
	cluster := newTestCluster(t)
	signers := cluster.startSigners(22)
	cluster.rewriters.Store(signers[1].Self, func(message protocol.Message) protocol.Message {
		if chunk, isChunk := message.(*ChunkResponse); isChunk {
			return &ChunkResponse{Hash: chunk.Hash, Data: []byte("false")}
		}
		return message
	})
	node := signers[0]
	for _, height := range []int{24, 28} { // Each pass finds new damage.
		content, err := node.Directory.readManifest(node.GetSnapshots()[1])
		require.NoError(t, err)
		altered, missing := content.keys[len(content.keys)-1].hash, content.keys[len(content.keys)-2].hash
		require.NoError(t, durablefile.Replace(node.fs, node.Directory.getChunkPath(altered), func(vfs.File) error { return nil }))
		require.NoError(t, node.fs.Remove(node.Directory.getChunkPath(missing)))
		cluster.extendChain(4)
		for _, signer := range signers {
			cluster.commitUpTo(signer, height)
		}

		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		var service sync.WaitGroup
		service.Go(func() { _ = node.Run(ctx) })
		isRepaired := func() bool { return node.Directory.hasChunk(altered) && node.Directory.hasChunk(missing) }
		for !isRepaired() && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
		service.Wait()
		requireEqual(t, "both chunks are intact", true, isRepaired())
		for len(node.scrub.remaining) > 0 {
			require.NoError(t, node.scrubKeyChunks(t.Context()))
		}
	}
}
