// Package erasure splits bytes into Reed-Solomon shards, and commits to them with an RFC 6962 Merkle tree.
package erasure

import (
	"sync"

	"github.com/klauspost/reedsolomon"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A code of more than maxSmallFieldShardCount shards uses GF(2^16), whose shards are multiples of largeFieldAlignmentBytes.
const (
	maxSmallFieldShardCount  = 256
	largeFieldAlignmentBytes = 64
)

// Code has ShardCount shards, of which any DataShardCount reconstruct the data.
type Code struct{ DataShardCount, ShardCount int }

// encoders maps a Code to its reedsolomon.Encoder.
var encoders sync.Map

func (c Code) getEncoder() (reedsolomon.Encoder, error) {
	if encoder, isCached := encoders.Load(c); isCached {
		return encoder.(reedsolomon.Encoder), nil
	}
	// The inversion cache would grow with every new pattern of missing shards.
	encoder, err := reedsolomon.New(c.DataShardCount, c.ShardCount-c.DataShardCount, reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err == nil {
		encoders.Store(c, encoder)
	}
	return encoder, err
}

// GetShardSize returns the size of each shard of sizeBytes of data.
func (c Code) GetShardSize(sizeBytes int) int {
	shardSize := (sizeBytes + c.DataShardCount - 1) / c.DataShardCount
	if c.ShardCount > maxSmallFieldShardCount {
		return (shardSize + largeFieldAlignmentBytes - 1) / largeFieldAlignmentBytes * largeFieldAlignmentBytes
	}
	return shardSize
}

// EncodeShards returns the shards of the sizeBytes that appendData appends.
func (c Code) EncodeShards(sizeBytes int, appendData func([]byte) []byte) ([][]byte, error) {
	shardSize, shards := c.GetShardSize(sizeBytes), make([][]byte, c.ShardCount)
	encoder, err := c.getEncoder()
	if err != nil || sizeBytes == 0 {
		return shards, err
	}
	buffer := appendData(make([]byte, 0, c.ShardCount*shardSize))
	for index := range shards {
		shards[index] = buffer[index*shardSize : (index+1)*shardSize : (index+1)*shardSize]
	}
	return shards, encoder.Encode(shards)
}

// ReconstructData decodes sizeBytes from shards, in which the missing ones are nil. It overwrites elements of shards.
func (c Code) ReconstructData(sizeBytes int, shards [][]byte) ([]byte, error) {
	encoder, err := c.getEncoder()
	if err != nil || sizeBytes == 0 {
		return nil, err
	}
	shardSize := c.GetShardSize(sizeBytes)
	data := make([]byte, c.DataShardCount*shardSize)
	for index := range c.DataShardCount {
		// An empty slice with capacity makes the decoder write the missing shard in place.
		shards[index] = append(data[index*shardSize:index*shardSize:(index+1)*shardSize], shards[index]...)
	}
	return data[:sizeBytes], encoder.ReconstructData(shards)
}

// VerifyShard checks that proof places shard at index under root.
func (c Code) VerifyShard(root protocol.Hash, index int, proof []protocol.Hash, shard []byte) error {
	return tlog.CheckRecord(convertHashes[tlog.Hash](proof), int64(c.ShardCount), tlog.Hash(root), int64(index), tlog.RecordHash(shard))
}

// Tree is the Merkle tree over all shards of some data.
type Tree struct {
	Root         protocol.Hash
	shardCount   int64
	storedHashes []tlog.Hash
}

// BuildTree hashes shards.
func BuildTree(shards [][]byte) (*Tree, error) {
	tree := &Tree{shardCount: int64(len(shards))}
	for index, shard := range shards {
		hashes, err := tlog.StoredHashes(int64(index), shard, tree)
		if err != nil {
			return nil, err
		}
		tree.storedHashes = append(tree.storedHashes, hashes...)
	}
	root, err := tlog.TreeHash(tree.shardCount, tree)
	tree.Root = protocol.Hash(root)
	return tree, err
}

// ReadHashes implements tlog.HashReader.
func (t *Tree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for position, index := range indexes {
		hashes[position] = t.storedHashes[index]
	}
	return hashes, nil
}

// ProveShard returns the inclusion proof of the shard at index.
func (t *Tree) ProveShard(index int) ([]protocol.Hash, error) {
	proof, err := tlog.ProveRecord(t.shardCount, int64(index), t)
	return convertHashes[protocol.Hash](proof), err
}

func convertHashes[To, From ~[32]byte](hashes []From) []To {
	converted := make([]To, len(hashes))
	for index, hash := range hashes {
		converted[index] = To(hash)
	}
	return converted
}
