package protocol

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// A filtered body is the S2-compressed core of a block's body, with its size, followed by envelopes. Each envelope
// follows the index of its operation in the block, and the indexes ascend.

// BlockFilter encodes a block for members that need only their own envelopes. It is immutable.
type BlockFilter struct {
	block          *Block
	compressedCore []byte
}

// NewBlockFilter compresses the core of block, which all recipients share.
func NewBlockFilter(block *Block) *BlockFilter {
	core := make([]byte, 0, block.GetCoreSizeBytes())
	for _, batch := range block.Batches {
		core = batch.AppendCore(core)
	}
	return &BlockFilter{block, s2.Encode(nil, core)}
}

// AppendBody appends the filtered body with those envelopes of member that the block holds.
func (f *BlockFilter) AppendBody(buffer []byte, member MemberIndex) []byte {
	return f.appendSelection(buffer, func(operation *Operation) bool { return operation.IsParty(member) })
}

func (f *BlockFilter) appendSelection(buffer []byte, isSelected func(*Operation) bool) []byte {
	buffer = codec.AppendBytes(buffer, f.compressedCore)
	firstIndex := 0
	for _, batch := range f.block.Batches {
		for index := range batch.Operations {
			if operation := &batch.Operations[index]; operation.MemoForm == MemoDetachable && isSelected(operation) {
				buffer = append(codec.AppendUint(buffer, firstIndex+index), operation.Memo...)
			}
		}
		firstIndex += len(batch.Operations)
	}
	return buffer
}

// AppendBlock appends the header and the result of AppendBody, for ReadFilteredBlock.
func (f *BlockFilter) AppendBlock(buffer []byte, member MemberIndex) []byte {
	return appendFilteredBlock(buffer, f.block.Header, f.AppendBody(nil, member))
}

func appendFilteredBlock(buffer []byte, header *Header, body []byte) []byte {
	return codec.AppendBytes(header.AppendTo(codec.AppendUint(buffer, filteredBlockMarker)), body)
}

// getFilteredBody returns a filtered body with every envelope that b holds.
func (b *Block) getFilteredBody() []byte {
	if b.filteredBody != nil {
		return b.filteredBody
	}
	return NewBlockFilter(b).appendSelection(nil, func(*Operation) bool { return true })
}

// DecodeFilteredBlock is DecodeBlock for a block that may be filtered.
func DecodeFilteredBlock(data []byte) (*Block, error) { return codec.Decode(data, ReadFilteredBlock) }

// ReadFilteredBlock is ReadBlock for a block that may be filtered. A few bytes can state a core of MaxBodySizeBytes, so verify
// the header of an untrusted block first, and call DecodeFilteredBody.
func ReadFilteredBlock(reader *codec.Reader) *Block {
	if !ReadFilteredMarker(reader) {
		return ReadBlock(reader)
	}
	header := ReadHeader(reader)
	block, err := DecodeFilteredBody(header, reader.ReadBytes("filtered body size", 2*MaxBodySizeBytes))
	if err != nil {
		reader.Fail("%w", err)
	}
	return block
}

// ReadFilteredMarker reports whether the encoded block at reader is filtered, and advances reader to its header.
func ReadFilteredMarker(reader *codec.Reader) bool {
	if lookahead := *reader; lookahead.ReadUint("marker") != filteredBlockMarker {
		return false
	}
	reader.ReadUint("marker")
	return true
}

// DecodeFilteredBody decodes a filtered body, and checks its core against header and each envelope against its descriptor. The
// caller checks Block.HasEnvelopesOf. An error is the fault of the sender, and does not show that the block is invalid.
func DecodeFilteredBody(header *Header, body []byte) (*Block, error) {
	reader := codec.NewReader(body)
	block, err := decodeCompressedCore(header, reader.ReadBytes("compressed core size", len(body)))
	if err == nil {
		block.filteredBody, err = body, block.readEnvelopes(reader)
	}
	if err != nil {
		return nil, fmt.Errorf("filtered body of block %s: %w", header.Hash, err)
	}
	return block, nil
}

func decodeCompressedCore(header *Header, compressedCore []byte) (*Block, error) {
	// An invalid length decodes as 0, and then fails s2.Decode. The exact size also excludes envelopes within the core.
	if sizeBytes, _ := s2.DecodedLen(compressedCore); sizeBytes != header.GetCoreSizeBytes() {
		return nil, fmt.Errorf("core size is %d, expected %d", sizeBytes, header.GetCoreSizeBytes())
	}
	core, err := s2.Decode(nil, compressedCore)
	if err != nil {
		return nil, err
	}
	return decodeBatches(header, core, readFilteredBatch)
}

// readEnvelopes attaches the envelopes that fill the remainder of reader.
func (b *Block) readEnvelopes(reader *codec.Reader) error {
	const noIndex = -1
	readIndex := func() int {
		if !reader.HasMore() {
			return noIndex
		}
		return int(reader.ReadBounded("operation index", maxHeaderOperationCount))
	}
	firstIndex, nextIndex := 0, readIndex()
	for _, batch := range b.Batches {
		if nextIndex >= firstIndex && nextIndex < firstIndex+len(batch.Operations) {
			if err := batch.attachEnvelopes(func(index int) (envelope []byte) {
				if firstIndex+index == nextIndex {
					envelope = reader.ReadFixed(batch.Operations[index].GetMemoSizeBytes())
					if nextIndex = readIndex(); len(envelope) == 0 {
						reader.Fail("operation %d has no memo", firstIndex+index)
					}
				}
				return envelope
			}); err != nil {
				return err
			}
		}
		firstIndex += len(batch.Operations)
	}
	if nextIndex != noIndex {
		reader.Fail("operation index %d does not ascend or is not below the operation count %d", nextIndex, b.OperationCount)
	}
	return reader.Finish()
}

// IsWhole reports whether b has every envelope.
func (b *Block) IsWhole() bool {
	return !slices.ContainsFunc(b.Batches, func(batch *Batch) bool { return !batch.IsWhole() })
}

// HasEnvelopesOf reports whether b has the envelope of every operation in which member is a party.
func (b *Block) HasEnvelopesOf(member MemberIndex) bool {
	return !slices.ContainsFunc(b.Batches, func(batch *Batch) bool { return !batch.HasEnvelopesOf(member) })
}

// CopyWithEnvelopesOf returns a copy of b that also has the envelopes of member, or nil if findOperation, which may return nil, lacks one.
func (b *Block) CopyWithEnvelopesOf(member MemberIndex, findOperation func(OperationKey) *Operation) *Block {
	completed, err := DecodeFilteredBody(b.Header, b.getFilteredBody())
	if err != nil {
		return nil
	}
	completed.filteredBody = nil
	for _, batch := range completed.Batches {
		isComplete := true
		err := batch.attachEnvelopes(func(index int) []byte {
			operation := &batch.Operations[index]
			if !isComplete || !operation.LacksEnvelope() || !operation.IsParty(member) {
				return nil
			}
			found := findOperation(operation.GetKey())
			if isComplete = found != nil && !found.LacksEnvelope(); !isComplete {
				return nil
			}
			return found.Memo
		})
		if err != nil || !batch.HasEnvelopesOf(member) {
			return nil
		}
	}
	return completed
}

// MergeEnvelopes returns a copy of b that also has the envelopes of other, which must have the same header. It returns b if other adds none.
func (b *Block) MergeEnvelopes(other *Block) *Block {
	if slices.EqualFunc(b.Batches, other.Batches, (*Batch).hasEnvelopesIn) {
		return b
	}
	return b.copyWithEnvelopes(func(batchIndex, index int) []byte {
		if source := &other.Batches[batchIndex].Operations[index]; !source.LacksEnvelope() {
			return source.Memo
		}
		return nil
	})
}

// AttachEnvelopes returns a copy of b that also has each envelope that findEnvelope, which may return nil, has for an
// operation that lacks one. It returns b if there is none.
func (b *Block) AttachEnvelopes(findEnvelope func(*Operation) []byte) *Block {
	for _, batch := range b.Batches {
		for index := range batch.Operations {
			if operation := &batch.Operations[index]; operation.LacksEnvelope() && findEnvelope(operation) != nil {
				return b.copyWithEnvelopes(func(batchIndex, index int) []byte { return findEnvelope(&b.Batches[batchIndex].Operations[index]) })
			}
		}
	}
	return b
}

// copyWithEnvelopes calls getEnvelope for each operation that lacks its envelope. It returns b if a result does not match.
func (b *Block) copyWithEnvelopes(getEnvelope func(batchIndex, index int) []byte) *Block {
	merged, err := DecodeFilteredBody(b.Header, b.getFilteredBody())
	if err != nil {
		return b
	}
	merged.filteredBody = nil
	for batchIndex, batch := range merged.Batches {
		if err := batch.attachEnvelopes(func(index int) []byte {
			if batch.Operations[index].LacksEnvelope() {
				return getEnvelope(batchIndex, index)
			}
			return nil
		}); err != nil {
			return b
		}
	}
	return merged
}

// hasEnvelopesIn reports whether b has every envelope that other, which has the same core, has.
func (b *Batch) hasEnvelopesIn(other *Batch) bool {
	for index := range b.Operations {
		if b.Operations[index].LacksEnvelope() && !other.Operations[index].LacksEnvelope() {
			return false
		}
	}
	return true
}

// GetHeldSizeBytes returns the size of the encodings that b holds in memory. It is BodySizeBytes for a block that was decoded whole.
func (b *Block) GetHeldSizeBytes() int {
	sizeBytes := int(b.BodySizeBytes) + len(b.filteredBody)
	for _, batch := range b.Batches {
		sizeBytes -= batch.memos.missingSizeBytes
	}
	return sizeBytes
}
