package repair

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/erasure"
)

// GetCode returns the code for the blocks of epoch. It has one shard per signer, and needs one more than can be Byzantine.
func GetCode(epoch *protocol.Epoch) erasure.Code {
	return erasure.Code{DataShardCount: (len(epoch.Signers)-1)/3 + 1, ShardCount: len(epoch.Signers)}
}

// Coder is the arithmetic on shard payloads, for which the simulator has a stand-in.
type Coder interface {
	// EncodeShard returns the shard of block at index. Every signer computes the same Root.
	EncodeShard(code erasure.Code, block *protocol.Block, index int) (*Shard, error)
	// VerifyShard checks Data against Root.
	VerifyShard(code erasure.Code, shard *Shard, index int) error
	// ReconstructBlock decodes a body from shards, in which the missing ones are nil, and checks it against header.
	ReconstructBlock(code erasure.Code, header *protocol.Header, shards [][]byte) (*protocol.Block, error)
}

type reedSolomonCoder struct{}

func (reedSolomonCoder) EncodeShard(code erasure.Code, block *protocol.Block, index int) (*Shard, error) {
	shards, err := code.EncodeShards(int(block.BodySizeBytes), block.AppendBody)
	if err != nil {
		return nil, err
	}
	tree, err := erasure.BuildTree(shards)
	if err != nil {
		return nil, err
	}
	proof, err := tree.ProveShard(index)
	// The copy releases the buffer of the other shards.
	return &Shard{Header: block.Header, Root: tree.Root, Proof: proof, Data: slices.Clone(shards[index])}, err
}

func (reedSolomonCoder) VerifyShard(code erasure.Code, shard *Shard, index int) error {
	if expected := code.GetShardSize(int(shard.BodySizeBytes)); len(shard.Data) != expected {
		return fmt.Errorf("shard size is %d, expected %d", len(shard.Data), expected)
	}
	return code.VerifyShard(shard.Root, index, shard.Proof, shard.Data)
}

func (reedSolomonCoder) ReconstructBlock(code erasure.Code, header *protocol.Header, shards [][]byte) (*protocol.Block, error) {
	body, err := code.ReconstructData(int(header.BodySizeBytes), shards)
	if err != nil {
		return nil, err
	}
	return protocol.DecodeBody(header, body)
}
