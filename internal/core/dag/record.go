package dag

import (
	"fmt"
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

const recordVersion = 1

// AppendRecord appends the block's derived data for Restore. The bytes are equal on all nodes. Call it right
// after Insert, because pruning removes data that it encodes. Genesis has no record.
func (block *Block) AppendRecord(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, recordVersion)
	buffer = append(buffer, block.SelectedParent.Hash[:]...)
	totals := block.ChainTotals
	for _, value := range []uint64{block.BlueScore, block.Height, totals.Blocks, totals.Bytes, totals.Operations} {
		buffer = codec.AppendUint(buffer, value)
	}
	buffer = codec.AppendUint(buffer, len(block.mergeset))
	for index, member := range block.mergeset {
		buffer = codec.AppendUint(append(buffer, member.Hash[:]...), block.mergesetFlags[index])
	}
	return codec.AppendList(buffer, block.anticoneSizes, func(size uint16, buffer []byte) []byte {
		return codec.AppendUint(buffer, size)
	})
}

// Restore adds a stored block without validating or coloring it again, so record must come from a trusted source.
// Restore all blocks from the retention slot upward in ascending slot order, then call SetFinal. Ancestors that
// are absent count as pruned. A block that is already present is returned as is.
func (dag *DAG) Restore(header *protocol.Header, record []byte) (*Block, error) {
	if block := dag.GetBlock(header.Hash); block != nil {
		return block, nil
	}
	block, err := codec.Decode(record, func(reader *codec.Reader) *Block { return dag.readRecord(reader, header) })
	if err != nil {
		return nil, fmt.Errorf("record of block %x: %w", header.Hash[:], err)
	}
	dag.linkBlock(block)
	return block, nil
}

func (dag *DAG) readRecord(reader *codec.Reader, header *protocol.Header) *Block {
	if version := reader.ReadUint("version"); version != recordVersion {
		reader.Fail("version %d is not the supported version %d", version, recordVersion)
	}
	block := dag.newBlock(header)
	block.SelectedParent = dag.readAncestor(reader, block)
	block.BlueScore = reader.ReadUint("blue_score")
	block.Height = reader.ReadUint("height")
	block.ChainTotals = Totals{reader.ReadUint("blocks"), reader.ReadUint("bytes"), reader.ReadUint("operations")}
	if parent := block.SelectedParent; parent != nil && block.Height != parent.Height+1 {
		reader.Fail("height %d does not follow selected parent height %d", block.Height, parent.Height)
	}

	memberCount := reader.ReadCount("member_count", math.MaxInt)
	block.mergeset, block.mergesetFlags = make([]*Block, 0, memberCount), make([]memberFlags, 0, memberCount)
	blueCount := 1
	for range memberCount {
		member := dag.readAncestor(reader, block)
		flags := memberFlags(reader.ReadBounded("member_flags", uint64(memberIsBlue|memberIsParent)))
		if flags&memberIsBlue != 0 {
			blueCount++
		}
		if member != nil {
			block.mergeset, block.mergesetFlags = append(block.mergeset, member), append(block.mergesetFlags, flags)
		}
	}
	block.anticoneSizes = codec.ReadList(reader, "anticone_size_count", math.MaxInt, func(reader *codec.Reader) uint16 {
		return uint16(reader.ReadBounded("anticone_size", math.MaxUint16))
	})
	if len(block.anticoneSizes) < blueCount {
		reader.Fail("anticone_size_count %d is below blue count %d", len(block.anticoneSizes), blueCount)
	}
	return block
}

// readAncestor returns nil for a pruned block.
func (dag *DAG) readAncestor(reader *codec.Reader, block *Block) *Block {
	var hash protocol.Hash
	reader.ReadInto(hash[:])
	ancestor := dag.GetBlock(hash)
	if ancestor != nil && ancestor.Slot >= block.Slot {
		reader.Fail("ancestor slot %d is not below slot %d", ancestor.Slot, block.Slot)
	}
	return ancestor
}
