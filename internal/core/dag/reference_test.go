package dag

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

type referenceSet map[*referenceBlock]bool

// referenceBlock holds explicit sets. The reference follows the definitions, never prunes, and shares no logic
// with the package.
type referenceBlock struct {
	*protocol.Header
	priority           uint64
	past, blues, chain referenceSet // Only chain includes the block itself.
	selectedParent     *referenceBlock
	mergeset           []*referenceBlock
}

type referenceDAG struct {
	config Config
	blocks map[protocol.Hash]*referenceBlock
}

func newReferenceDAG(config Config) *referenceDAG {
	genesis := &referenceBlock{
		Header: &protocol.Header{Hash: config.GenesisHash, Anchor: protocol.Anchor{Block: config.GenesisHash}},
		blues:  referenceSet{},
	}
	genesis.chain = referenceSet{genesis: true}
	return &referenceDAG{config, map[protocol.Hash]*referenceBlock{config.GenesisHash: genesis}}
}

func compareReferenceScore(a, b *referenceBlock) int {
	return cmp.Or(cmp.Compare(len(a.blues), len(b.blues)), cmp.Compare(b.Slot, a.Slot),
		cmp.Compare(a.priority, b.priority), bytes.Compare(a.Hash[:], b.Hash[:]))
}

// insertHeader returns nil for an invalid header. The parents must be present and distinct.
func (reference *referenceDAG) insertHeader(header *protocol.Header) *referenceBlock {
	depth, parameters := reference.config.MergeDepthSlots, reference.config.GetParameters(header.Anchor.View.Epoch)
	block := &referenceBlock{Header: header, priority: reference.config.GetPriority(header.Slot, header.Producer), past: referenceSet{}}
	var parents []*referenceBlock
	isStale := false
	for _, hash := range header.Parents {
		parent := reference.blocks[hash]
		if parent.Slot >= header.Slot || parent.Anchor.View.Compare(header.Anchor.View) > 0 {
			return nil
		}
		parents = append(parents, parent)
		isStale = isStale || header.Anchor.Slot+depth < parent.Slot
		maps.Copy(block.past, parent.past)
		block.past[parent] = true
	}
	eligible := slices.DeleteFunc(slices.Clone(parents), func(parent *referenceBlock) bool {
		return !isStale && !parent.chain[reference.blocks[header.Anchor.Block]]
	})
	if len(eligible) == 0 || len(parents) > parameters.MaxParents {
		return nil
	}
	selected := slices.MaxFunc(eligible, compareReferenceScore)
	if slices.ContainsFunc(parents, func(parent *referenceBlock) bool { return parent.Slot+depth < selected.Slot }) {
		return nil
	}
	block.selectedParent, block.chain = selected, maps.Clone(selected.chain)
	block.chain[block] = true
	sizeBytes, operationCount := 0, 0
	for member := range block.past {
		if member != selected && !selected.past[member] {
			if !reference.isMergeable(block, member) {
				return nil
			}
			block.mergeset = append(block.mergeset, member)
			sizeBytes, operationCount = sizeBytes+int(member.BodySizeBytes), operationCount+int(member.OperationCount)
		}
	}
	if len(block.mergeset) > parameters.MaxMergesetBlocks || sizeBytes > parameters.MaxMergesetBytes ||
		operationCount > parameters.MaxMergesetOperations {
		return nil
	}
	slices.SortFunc(block.mergeset, func(a, b *referenceBlock) int {
		return cmp.Or(a.Anchor.View.Compare(b.Anchor.View), compareReferenceScore(a, b))
	})
	block.blues = maps.Clone(selected.blues)
	block.blues[selected] = true
	for _, candidate := range block.mergeset {
		if canExtendCluster(block.blues, candidate, parameters.K) {
			block.blues[candidate] = true
		}
	}
	reference.blocks[header.Hash] = block
	return block
}

func (reference *referenceDAG) isMergeable(block, member *referenceBlock) bool {
	fork := member
	for !block.selectedParent.chain[fork] {
		fork = fork.selectedParent
	}
	for chainBlock := range block.chain {
		if chainBlock.Anchor.View.Epoch > member.Anchor.View.Epoch && chainBlock.Slot+reference.config.EpochGraceSlots < block.Slot {
			return false
		}
	}
	return fork.Slot+reference.config.MergeDepthSlots >= block.selectedParent.Slot
}

func getReferenceAnticone(set referenceSet, block *referenceBlock) (anticone []*referenceBlock) {
	for other := range set {
		if other != block && !block.past[other] && !other.past[block] {
			anticone = append(anticone, other)
		}
	}
	return anticone
}

func canExtendCluster(blues referenceSet, candidate *referenceBlock, k int) bool {
	anticone := getReferenceAnticone(blues, candidate)
	return len(anticone) <= k && !slices.ContainsFunc(anticone, func(blue *referenceBlock) bool {
		return len(getReferenceAnticone(blues, blue)) >= k || (blue.Slot == candidate.Slot && blue.Producer == candidate.Producer)
	})
}
