package forkchoice

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// TypeInventory is the message type of Inventory.
const TypeInventory = protocol.FirstFinalityMessageType + 14

// maxInventoryBlockCount bounds an inventory, which lists the newest blocks.
const maxInventoryBlockCount = 16

// Inventory lists descendants of its sender's anchor. Signers send it only while the anchor lags, since
// a notarization confirms the same and more.
type Inventory struct {
	protocol.Unsigned
	Blocks []protocol.Hash
}

// GetType implements protocol.Message.
func (*Inventory) GetType() protocol.MessageType { return TypeInventory }

// AppendTo implements protocol.Message.
func (i *Inventory) AppendTo(buffer []byte) []byte {
	return codec.AppendList(buffer, i.Blocks, protocol.Hash.AppendTo)
}

// DecodeInventory decodes the payload of an Inventory.
func DecodeInventory(payload []byte) (protocol.Message, error) {
	return protocol.DecodeMessage(TypeInventory, payload, func(_ protocol.MessageType, reader *codec.Reader) protocol.Message {
		return &Inventory{Blocks: codec.ReadList(reader, "block count", maxInventoryBlockCount, protocol.ReadHash)}
	})
}

// BuildInventory returns the inventory of a node whose anchor has descendants.
func BuildInventory(descendants []*dag.Block) *Inventory {
	newest := slices.SortedFunc(slices.Values(descendants), func(a, b *dag.Block) int { return int(b.Slot) - int(a.Slot) })
	inventory := &Inventory{}
	for _, block := range newest[:min(len(newest), maxInventoryBlockCount)] {
		inventory.Blocks = append(inventory.Blocks, block.Hash)
	}
	return inventory
}

// AddInventory replaces the inventory of signer.
func (s *Selector) AddInventory(signer protocol.MemberIndex, inventory *Inventory) {
	s.inventories[signer] = inventory.Blocks
}

// ConfirmBlocks marks the blocks above the anchor that a quorum of the inventories since the last call has
// listed, themselves or through a descendant. It reports whether there were any.
func (s *Selector) ConfirmBlocks(state State) (hasChanged bool) {
	if len(s.inventories) < state.Epoch.Quorum {
		return false
	}
	anchorBlock, holderCounts := state.Descendants[0], map[*dag.Block]int{}
	for _, block := range state.Descendants[1:] {
		for _, other := range append([]*dag.Block{block}, block.GetMergeset()...) {
			if !s.isConfirmed(anchorBlock, other) {
				holderCounts[other] = 0
			}
		}
	}
	for _, hashes := range s.inventories {
		var listed []*dag.Block
		for _, hash := range hashes {
			if block := state.DAG.GetBlock(hash); block != nil {
				listed = append(listed, block)
			}
		}
		for block := range holderCounts {
			if slices.ContainsFunc(listed, func(other *dag.Block) bool { return other == block || other.HasInPast(block) }) {
				holderCounts[block]++
			}
		}
	}
	clear(s.inventories)
	for block, holderCount := range holderCounts {
		if holderCount >= state.Epoch.Quorum {
			s.confirmed[block], hasChanged = true, true
		}
	}
	return hasChanged
}

func (s *Selector) isConfirmed(anchorBlock, block *dag.Block) bool {
	return block == anchorBlock || anchorBlock.HasInPast(block) || s.confirmed[block]
}

// computeConfirmedScores returns a function for a block's blue score less the unconfirmed blue blocks in its
// past. A chain that only some signers hold then cannot make them vote differently from the others.
func (s *Selector) computeConfirmedScores(state State) func(*dag.Block) uint64 {
	anchorBlock, scores := state.Descendants[0], map[*dag.Block]uint64{}
	var getScore func(*dag.Block) uint64
	getScore = func(block *dag.Block) uint64 {
		if s.isConfirmed(anchorBlock, block) {
			return block.BlueScore
		}
		score, isKnown := scores[block]
		if isKnown {
			return score
		}
		if score = getScore(block.SelectedParent); s.isConfirmed(anchorBlock, block.SelectedParent) {
			score++
		}
		for index, merged := range block.GetMergeset() {
			if block.IsBlueInMergeset(index) && s.isConfirmed(anchorBlock, merged) {
				score++
			}
		}
		scores[block] = score
		return score
	}
	return getScore
}
