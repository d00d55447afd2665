package ledgertest

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// FilterBlock returns block with only the envelopes of member.
func FilterBlock(block *protocol.Block, member protocol.MemberIndex) *protocol.Block {
	if block.DetachedSizeBytes == 0 {
		return block
	}
	filtered, err := protocol.DecodeFilteredBody(block.Header, protocol.NewBlockFilter(block).AppendBody(nil, member))
	if err != nil {
		panic(err)
	}
	return filtered
}

// FilterDiffs returns copies of diffs whose blocks have only the envelopes of member.
func FilterDiffs(diffs []*ledger.Diff, member protocol.MemberIndex) (filtered []*ledger.Diff) {
	for _, diff := range diffs {
		copied := *diff
		copied.Blocks = nil
		for _, block := range diff.Blocks {
			copied.Blocks = append(copied.Blocks, FilterBlock(block, member))
		}
		filtered = append(filtered, &copied)
	}
	return filtered
}

// FilteredBlocks is the block store of a node that has only the envelopes of Member.
type FilteredBlocks struct {
	ReadWholeBlock func(protocol.Hash) (*protocol.Block, error)
	Member         protocol.MemberIndex
}

// ReadBlock returns the filtered block with hash.
func (b FilteredBlocks) ReadBlock(hash protocol.Hash) (*protocol.Block, error) {
	block, err := b.ReadWholeBlock(hash)
	if err != nil {
		return nil, err
	}
	return FilterBlock(block, b.Member), nil
}
