package simulator

import (
	"bytes"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/erasure"
	"github.com/lindqvist-cooperative/ledger/internal/replica/repair"
)

// repairCoder is the referenceCoder of shard repair. It charges its process for each encoding.
type repairCoder struct{ *process }

func (c repairCoder) EncodeShard(_ erasure.Code, block *protocol.Block, index int) (*repair.Shard, error) {
	c.spendCPU(time.Duration(block.BodySizeBytes) * blockTimePerByte)
	c.blocks[block.Hash] = block
	return &repair.Shard{Header: block.Header, Data: []byte{byte(index)}}, nil
}

// VerifyShard accepts any root, because a Byzantine signer can build a tree over false shards.
func (repairCoder) VerifyShard(_ erasure.Code, shard *repair.Shard, index int) error {
	if !bytes.Equal(shard.Data, []byte{byte(index)}) {
		return fmt.Errorf("the data is %x", shard.Data)
	}
	return nil
}

func (c repairCoder) ReconstructBlock(_ erasure.Code, header *protocol.Header, _ [][]byte) (*protocol.Block, error) {
	return c.blocks[header.Hash], nil
}
