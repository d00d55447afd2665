package broadcast

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestBlockMessagesAndShardsDecodeOnlyWhole(t *testing.T) {
	whole, filtered := protocoltest.NewMemoBlock(1, protocol.Hash{1})
	for _, block := range []*protocol.Block{whole, filtered} {
		_, err := (&BlockMessage{Header: block.Header, Body: block.AppendBody(nil)}).decodeBlock()
		require.Equal(t, block == whole, err == nil, "block message: %v", err)

		commitment := Commitment{SizeBytes: len(block.AppendTo(nil)), DataShardCount: 2}
		shards, err := encodeShards(block, commitment)
		require.NoError(t, err)
		_, err = reedSolomonCoder{}.ReconstructBlock(&commitment, shards)
		require.Equal(t, block == whole, err == nil, "shards: %v", err)
	}
}
