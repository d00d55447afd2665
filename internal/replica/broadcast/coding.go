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

// encodeShards returns the shards of encodedBlock, with an unsigned commitment.
func encodeShards(header *protocol.Header, encodedBlock []byte, dataShardCount int) (Commitment, [][]byte, error) {
	commitment := Commitment{
		Epoch: header.Anchor.View.Epoch, Producer: header.Producer, Slot: header.Slot, Block: header.Hash,
		SizeBytes: len(encodedBlock), DataShardCount: dataShardCount,
	}
	encoder, err := encoders[dataShardCount]()
	if err != nil {
		return commitment, nil, err
	}
	// Split would use spare capacity for parity, and encodedBlock is shared between codings.
	shards, err := encoder.Split(encodedBlock[:len(encodedBlock):len(encodedBlock)])
	if err != nil {
		return commitment, nil, err
	}
	return commitment, shards, encoder.Encode(shards)
}

// buildShardMessages sets the root of commitment, signs it, and returns one message per shard.
func buildShardMessages(config *Config, header *protocol.Header, commitment Commitment, shards [][]byte) ([]*ShardMessage, error) {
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
	signer := config.Signer
	if epoch, err := config.Network.GetEpoch(commitment.Epoch); err == nil {
		signer = protocol.SelectSigner(signer, epoch.GetMemberKeys(config.Self).Consensus)
	}
	commitment.Sign(config.Network.GenesisHash, signer)
	messages := make([]*ShardMessage, len(shards))
	for index, shard := range shards {
		proof, err := tlog.ProveRecord(int64(len(shards)), int64(index), hashReader)
		if err != nil {
			return nil, err
		}
		messages[index] = &ShardMessage{Commitment: commitment, Index: index, Proof: convertHashes[protocol.Hash](proof), Data: shard}
		if index%headerShardInterval == 0 {
			messages[index].Header = header
		}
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

func (m *ShardMessage) verifyProof() error {
	err := tlog.CheckRecord(convertHashes[tlog.Hash](m.Proof), int64(m.getShardCount()), tlog.Hash(m.Root), int64(m.Index), tlog.RecordHash(m.Data))
	if err != nil {
		return fmt.Errorf("shard %d of block %s: %w", m.Index, m.Block, err)
	}
	return nil
}

// reconstructBlock decodes the block from DataShardCount verified shards; missing ones are nil. The
// result is checked against its header, so inconsistent coding cannot yield a different block.
func reconstructBlock(commitment *Commitment, shards [][]byte) (*protocol.Block, error) {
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
