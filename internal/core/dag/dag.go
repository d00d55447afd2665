// Package dag validates, colors and orders blocks with GHOSTDAG, constrained by anchors.
//
// Validity, color and order are functions of a block and its past only: arrival order, pruning and restarts do
// not affect them. The package is deterministic and not safe for concurrent use.
package dag

import (
	"errors"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var (
	// ErrInvalid marks a block that every node rejects.
	ErrInvalid = errors.New("invalid block")
	// ErrMissingParent marks a block with a parent that is unknown or pruned.
	ErrMissingParent = errors.New("missing parent")
	// ErrAbandoned marks a block that no final block can merge. It does not imply a faulty producer.
	ErrAbandoned = errors.New("abandoned block")
)

// Config holds the inputs that are equal on all nodes.
type Config struct {
	GenesisHash protocol.Hash
	// MergeDepthSlots bounds how far below the selected parent a merged block's chain may fork.
	MergeDepthSlots protocol.Slot
	// EpochGraceSlots is how long blocks of an epoch stay mergeable after a chain enters a later epoch.
	EpochGraceSlots protocol.Slot
	// FreshSlots is the age up to which SelectParents merges a tip whole. Zero means any age.
	FreshSlots protocol.Slot
	// GetParameters returns the parameters of an epoch, or nil if the epoch is unknown.
	GetParameters func(epoch uint32) *protocol.Parameters
	// GetGrowthRule returns the rule of a known epoch. If it is nil, the DAG does not check sizes.
	GetGrowthRule func(epoch uint32) protocol.GrowthRule
	// GetSlotLimits returns the limits that header has without growth. If it is nil, they are GrowthRule.BaseLimits.
	GetSlotLimits func(header *protocol.Header) protocol.BlockLimits
	// GetPriority returns the tie-break value of a slot's producer. The higher value wins.
	GetPriority func(protocol.Slot, protocol.MemberIndex) uint64
}

// DAG holds the retained blocks.
type DAG struct {
	config       Config
	blocksByHash map[protocol.Hash]*Block
	blocks       []*Block // By index, starting at firstIndex.
	firstIndex   uint64   // The blocks with lower indexes are pruned.
	tips         []*Block

	final          *Block
	finalMergeRoot *Block

	lastTraversalID uint64
	colorer         colorer
}

// New returns a DAG that holds only genesis, which is final.
func New(config Config) *DAG {
	genesis := &Block{
		Hash:        config.GenesisHash,
		Anchor:      protocol.Anchor{Block: config.GenesisHash},
		ChainTotals: Totals{Blocks: 1},
	}
	dag := &DAG{config: config, blocksByHash: map[protocol.Hash]*Block{}, final: genesis, finalMergeRoot: genesis}
	dag.linkBlock(genesis)
	return dag
}

// GetBlock returns the retained block with the given hash, or nil.
func (dag *DAG) GetBlock(hash protocol.Hash) *Block { return dag.blocksByHash[hash] }

// GetBlockCount returns the number of retained blocks.
func (dag *DAG) GetBlockCount() int { return len(dag.blocks) }

// GetTips returns a new slice of the blocks that are not abandoned and have no children other than abandoned ones.
func (dag *DAG) GetTips() []*Block { return slices.Clone(dag.tips) }

// GetTipCount returns the length of GetTips.
func (dag *DAG) GetTipCount() int { return len(dag.tips) }

func (dag *DAG) newBlock(header *protocol.Header) *Block {
	return &Block{
		Hash:            header.Hash,
		Producer:        header.Producer,
		Slot:            header.Slot,
		Anchor:          header.Anchor,
		BodySizeBytes:   header.BodySizeBytes,
		OperationCount:  header.OperationCount,
		PreferredStride: header.PreferredStride,
		priority:        dag.config.GetPriority(header.Slot, header.Producer),
	}
}

// linkBlock adds a block whose GHOSTDAG data is complete to the reachability indexes and the tip set.
func (dag *DAG) linkBlock(block *Block) {
	block.index = dag.firstIndex + uint64(len(dag.blocks))
	dag.blocks = append(dag.blocks, block)
	dag.blocksByHash[block.Hash] = block
	if parent := block.SelectedParent; parent != nil {
		parent.ChainChildren = append(parent.ChainChildren, block)
		block.past = parent.past
		block.past.addIndex(parent.index, dag.firstIndex)
		ancestor := parent
		for ancestor != nil && ancestor.Height > block.Height&(block.Height-1) {
			ancestor = ancestor.skipAncestor
		}
		block.skipAncestor = ancestor
	}
	for _, member := range block.mergeset {
		block.past.addIndex(member.index, dag.firstIndex)
	}
	for parent := range block.iterateParents {
		parent.childCount++
		dag.removeTip(parent)
	}
	dag.addTip(block)
}

func (dag *DAG) addTip(block *Block) {
	block.tipIndex = len(dag.tips)
	dag.tips = append(dag.tips, block)
}

// removeTip does nothing if block is not a tip.
func (dag *DAG) removeTip(block *Block) {
	lastIndex := len(dag.tips) - 1
	if block.tipIndex > lastIndex || dag.tips[block.tipIndex] != block {
		return
	}
	last := dag.tips[lastIndex]
	dag.tips[block.tipIndex], last.tipIndex = last, block.tipIndex
	dag.tips = slices.Delete(dag.tips, lastIndex, lastIndex+1)
}
