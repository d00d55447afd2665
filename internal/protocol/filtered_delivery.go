package protocol

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// maxUnsampledBatchCount is the number of batches up to which a subscriber verifies every signature of a block.
const maxUnsampledBatchCount = 16

// FilteredBlock is a header with the result of BlockFilter.AppendBody. Only the header is covered by its signature checks.
type FilteredBlock struct {
	*Header
	Body []byte
	// Decoded, in a message that was never encoded, replaces Body.
	Decoded *Block
}

// ReadUndecodedBlock reads a FilteredBlock that fills the remainder of reader.
func ReadUndecodedBlock(reader *codec.Reader) FilteredBlock {
	return FilteredBlock{Header: ReadHeader(reader), Body: reader.ReadRemainder()}
}

// AppendTo appends the header and the body.
func (f *FilteredBlock) AppendTo(buffer []byte) []byte {
	return append(f.Header.AppendTo(buffer), f.Body...)
}

// DecodeFor returns the block, or nil unless the body matches the verified header and has every envelope of member.
// Nil is the fault of the sender, and does not show that the block is invalid.
func (f *FilteredBlock) DecodeFor(member MemberIndex) *Block {
	block := f.DecodeBody()
	if block == nil || !block.HasEnvelopesOf(member) {
		return nil
	}
	return block
}

// DecodeBody is DecodeFor without the check of the envelopes.
func (f *FilteredBlock) DecodeBody() *Block {
	block := f.Decoded
	if block == nil {
		block, _ = DecodeFilteredBody(f.Header, f.Body)
	}
	return block
}

// IsSampled reports whether a BlockSample of b may skip signatures. That of a whole block never does, so a node
// that gains a role may keep its whole blocks, and must discard only the filtered ones.
func (b *Block) IsSampled() bool { return len(b.Batches) > maxUnsampledBatchCount && !b.IsWhole() }

// BlockSample is a block with the checks that a subscriber runs: all stateless rules, the signatures of the
// batches in which Member is a party, and those of each other batch for which SelectBatch returns true.
type BlockSample struct {
	*Block
	Member      MemberIndex
	SelectBatch func() bool
}

// CollectSignatures implements Signed.
func (s BlockSample) CollectSignatures(checks *SignatureChecks) error {
	isSampled := s.IsSampled()
	return s.collectSignatures(checks, func(batch *Batch) bool { return !isSampled || s.SelectBatch() || batch.hasParty(s.Member) })
}

func (b *Batch) hasParty(member MemberIndex) bool {
	for index := range b.Operations {
		if b.Operations[index].IsParty(member) {
			return true
		}
	}
	return false
}

// HasSampledBlock reports whether any of blocks IsSampled.
func HasSampledBlock(blocks []*Block) bool { return slices.ContainsFunc(blocks, (*Block).IsSampled) }
