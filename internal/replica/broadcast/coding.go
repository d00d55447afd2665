package broadcast

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// headerShardInterval is the distance between the shards that carry the header.
const headerShardInterval = 3

// encoders holds a constructor per data shard count. The inversion cache is off, because it grows
// with every new pattern of missing shards.
var encoders = func() (constructors [maxDataShardCount + 1]func() (reedsolomon.Encoder, error)) {
	for dataShardCount := range constructors {
		constructors[dataShardCount] = sync.OnceValues(func() (reedsolomon.Encoder, error) {
			return reedsolomon.New(dataShardCount, dataShardCount, reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
		})
	}
	return constructors
}()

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

func encodeShards(block *protocol.Block, commitment Commitment) ([][]byte, error) {
	encoder, err := encoders[commitment.DataShardCount]()
	if err != nil {
		return nil, err
	}
	// Split puts the parity shards in the spare capacity.
	shards, err := encoder.Split(block.AppendTo(make([]byte, 0, commitment.getShardCount()*commitment.getShardSize())))
	if err != nil {
		return nil, err
	}
	return shards, encoder.Encode(shards)
}

// buildShardMessages sets the root of commitment, and returns one unsigned message per shard.
func buildShardMessages(commitment Commitment, shards [][]byte) ([]*ShardMessage, error) {
	var storedHashes []tlog.Hash
	hashReader := tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
		hashes := make([]tlog.Hash, len(indexes))
		for position, index := range indexes {
			hashes[position] = storedHashes[index]
		}
		return hashes, nil
	})
	for index, shard := range shards {
		hashes, err := tlog.StoredHashes(int64(index), shard, hashReader)
		if err != nil {
			return nil, err
		}
		storedHashes = append(storedHashes, hashes...)
	}
	root, err := tlog.TreeHash(int64(len(shards)), hashReader)
	if err != nil {
		return nil, err
	}
	commitment.Root = protocol.Hash(root)
	messages := make([]*ShardMessage, len(shards))
	for index, shard := range shards {
		proof, err := tlog.ProveRecord(int64(len(shards)), int64(index), hashReader)
		if err != nil {
			return nil, err
		}
		messages[index] = &ShardMessage{Commitment: commitment, Index: index, Proof: convertHashes[protocol.Hash](proof), Data: shard}
	}
	return messages, nil
}

func convertHashes[To, From ~[32]byte](hashes []From) []To {
	converted := make([]To, len(hashes))
	for index, hash := range hashes {
		converted[index] = To(hash)
	}
	return converted
}

func (reedSolomonCoder) VerifyShard(m *ShardMessage) error {
	err := tlog.CheckRecord(convertHashes[tlog.Hash](m.Proof), int64(m.getShardCount()), tlog.Hash(m.Root), int64(m.Index), tlog.RecordHash(m.Data))
	if err != nil {
		return fmt.Errorf("shard %d of block %s: %w", m.Index, m.Block, err)
	}
	return nil
}

func (reedSolomonCoder) ReconstructBlock(commitment *Commitment, shards [][]byte) (*protocol.Block, error) {
	encoder, err := encoders[commitment.DataShardCount]()
	if err != nil {
		return nil, err
	}
	shardSize := commitment.getShardSize()
	encodedBlock := make([]byte, commitment.DataShardCount*shardSize)
	for index := range commitment.DataShardCount {
		// An empty slice with capacity makes the decoder write the missing shard in place.
		shards[index] = append(encodedBlock[index*shardSize:index*shardSize:(index+1)*shardSize], shards[index]...)
	}
	if err := encoder.ReconstructData(shards); err != nil {
		return nil, err
	}
	return protocol.DecodeBlock(encodedBlock[:commitment.SizeBytes])
}
