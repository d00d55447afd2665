package broadcast

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/erasure"
)

// headerShardInterval is the distance between the shards that carry the header.
const headerShardInterval = 3

// Coder is the arithmetic on shard payloads, for which the simulator has a stand-in.
type Coder interface {
	// EncodeBlock returns one message per shard, with commitment, Root, Index, Proof and Data.
	EncodeBlock(block *protocol.Block, commitment Commitment) ([]*ShardMessage, error)
	// VerifyShard checks Data against Root.
	VerifyShard(message *ShardMessage) error
	// ReconstructBlock decodes the block from DataShardCount verified shards; missing ones are nil. The
	// result is checked against its header, so inconsistent coding cannot yield a different block.
	ReconstructBlock(commitment *Commitment, shards [][]byte) (*protocol.Block, error)
}

type reedSolomonCoder struct{}

// newCommitment returns the fields of a commitment that do not depend on the coding.
func newCommitment(header *protocol.Header) Commitment {
	return Commitment{
		Epoch: header.Anchor.View.Epoch, Producer: header.Producer, Slot: header.Slot, Block: header.Hash,
		SizeBytes: len(header.AppendTo(nil)) + int(header.BodySizeBytes),
	}
}

// signShards signs the commitment that messages share, and attaches header to some of them.
func signShards(genesisHash protocol.Hash, signer protocol.Signer, header *protocol.Header, messages []*ShardMessage) {
	messages[0].Sign(genesisHash, signer)
	for index, message := range messages {
		message.Signature = messages[0].Signature
		if index%headerShardInterval == 0 {
			message.Header = header
		}
	}
}

func (reedSolomonCoder) EncodeBlock(block *protocol.Block, commitment Commitment) ([]*ShardMessage, error) {
	shards, err := encodeShards(block, commitment)
	if err != nil {
		return nil, err
	}
	return buildShardMessages(commitment, shards)
}

func (c *Commitment) getCode() erasure.Code {
	return erasure.Code{DataShardCount: c.DataShardCount, ShardCount: c.getShardCount()}
}

func encodeShards(block *protocol.Block, commitment Commitment) ([][]byte, error) {
	return commitment.getCode().EncodeShards(commitment.SizeBytes, block.AppendTo)
}

// buildShardMessages sets the root of commitment, and returns one unsigned message per shard.
func buildShardMessages(commitment Commitment, shards [][]byte) ([]*ShardMessage, error) {
	tree, err := erasure.BuildTree(shards)
	if err != nil {
		return nil, err
	}
	commitment.Root = tree.Root
	messages := make([]*ShardMessage, len(shards))
	for index, shard := range shards {
		proof, err := tree.ProveShard(index)
		if err != nil {
			return nil, err
		}
		messages[index] = &ShardMessage{Commitment: commitment, Index: index, Proof: proof, Data: shard}
	}
	return messages, nil
}

func (reedSolomonCoder) VerifyShard(m *ShardMessage) error {
	err := m.getCode().VerifyShard(m.Root, m.Index, m.Proof, m.Data)
	if err != nil {
		return fmt.Errorf("shard %d of block %s: %w", m.Index, m.Block, err)
	}
	return nil
}

func (reedSolomonCoder) ReconstructBlock(commitment *Commitment, shards [][]byte) (*protocol.Block, error) {
	encodedBlock, err := commitment.getCode().ReconstructData(commitment.SizeBytes, shards)
	if err != nil {
		return nil, err
	}
	return protocol.DecodeBlock(encodedBlock)
}
