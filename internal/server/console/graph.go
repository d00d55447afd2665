package console

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxBlockCount bounds the work on the consensus goroutine. Older blocks are left out.
const maxBlockCount = 512

// Role is a block's relation to the node's selected chain.
type Role string

// The roles.
const (
	RoleChain    Role = "chain"
	RoleBlue     Role = "blue"
	RoleRed      Role = "red"
	RoleUnmerged Role = "unmerged"
)

// GraphBlock is one block of the DAG.
type GraphBlock struct {
	Hash           protocol.Hash        `json:"hash"`
	Slot           protocol.Slot        `json:"slot"`
	Producer       protocol.MemberIndex `json:"producer"`
	OperationCount uint32               `json:"operation_count"`
	BlueScore      uint64               `json:"blue_score"`
	Role           Role                 `json:"role"`
	IsFinal        bool                 `json:"is_final"`
	// Parents are the indexes in the graph of the parents that it has.
	Parents []int `json:"parents"`
	// SelectedParent is an element of Parents, or -1.
	SelectedParent int `json:"selected_parent"`
}

// BuildGraph returns the blocks at most slotCount slots below the newest of tips, with their colors
// from the viewpoint of best. It must run on the goroutine that owns the DAG.
func BuildGraph(final, best *dag.Block, tips []*dag.Block, slotCount protocol.Slot) []GraphBlock {
	newestSlot := best.Slot
	for _, tip := range tips {
		newestSlot = max(newestSlot, tip.Slot)
	}
	builder := graphBuilder{firstSlot: max(1, newestSlot-min(newestSlot, slotCount)), indexes: map[*dag.Block]int{}}
	builder.addUnmerged(best, tips)
	for block := best; block != nil && builder.addBlock(block, RoleChain, block.Height <= final.Height); block = block.SelectedParent {
		for index, merged := range block.GetMergeset() {
			role := RoleRed
			if block.IsBlueInMergeset(index) {
				role = RoleBlue
			}
			builder.addBlock(merged, role, block.Height <= final.Height)
		}
	}
	builder.linkParents()
	return builder.graph
}

type graphBuilder struct {
	firstSlot protocol.Slot
	graph     []GraphBlock
	indexes   map[*dag.Block]int
}

// addBlock reports whether block is new and within the limits.
func (b *graphBuilder) addBlock(block *dag.Block, role Role, isFinal bool) bool {
	if _, isAdded := b.indexes[block]; isAdded || block.Slot < b.firstSlot || len(b.graph) == maxBlockCount {
		return false
	}
	b.indexes[block] = len(b.graph)
	b.graph = append(b.graph, GraphBlock{
		Hash: block.Hash, Slot: block.Slot, Producer: block.Producer, OperationCount: block.OperationCount,
		BlueScore: block.BlueScore, Role: role, IsFinal: isFinal, SelectedParent: -1,
	})
	return true
}

// addUnmerged adds the blocks outside the past of best, breadth first, up to half of maxBlockCount.
func (b *graphBuilder) addUnmerged(best *dag.Block, tips []*dag.Block) {
	for queue := slices.Clone(tips); len(queue) > 0 && len(b.graph) < maxBlockCount/2; queue = queue[1:] {
		if block := queue[0]; block != best && !best.HasInPast(block) && b.addBlock(block, RoleUnmerged, false) {
			queue = append(queue, block.GetParents()...)
		}
	}
}

func (b *graphBuilder) linkParents() {
	for block, index := range b.indexes {
		child := &b.graph[index]
		for _, parent := range block.GetParents() {
			if parentIndex, isAdded := b.indexes[parent]; isAdded {
				if child.Parents = append(child.Parents, parentIndex); parent == block.SelectedParent {
					child.SelectedParent = parentIndex
				}
			}
		}
	}
}
