package byzantine

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/forkchoice"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// inventoryForger returns what recipient gets instead of original, which is this member's inventory or an echo of the recipient's.
type inventoryForger func(m *machine, recipient protocol.MemberIndex, original *forkchoice.Inventory) *forkchoice.Inventory

// inventoryForgers complete the citationAttacks of the same names.
var inventoryForgers = map[string]inventoryForger{
	"split-acknowledgments":       (*machine).denyToOneSide,
	"alternating-acknowledgments": (*machine).denyToAlternatingSides,
	"two-majorities":              (*machine).preferRivalForOneSide,
}

// sendInventory sends original to recipients, or a forgery for each of them.
func (m *machine) sendInventory(recipients []protocol.MemberIndex, original *forkchoice.Inventory) {
	if m.forgeInventory == nil {
		m.sendMessage(recipients, original)
		return
	}
	for _, recipient := range recipients {
		m.sendMessage([]protocol.MemberIndex{recipient}, m.forgeInventory(m, recipient, original))
	}
}

func (m *machine) isOnFirstSide(member protocol.MemberIndex) bool {
	return slices.Contains(m.splitHonest(m.getEpoch().Peers)[0], member)
}

// denyToOneSide makes a block that only some honest signers hold acknowledged on one side only.
func (m *machine) denyToOneSide(recipient protocol.MemberIndex, original *forkchoice.Inventory) *forkchoice.Inventory {
	if m.isOnFirstSide(recipient) {
		return buildEmptyInventory(original)
	}
	return original
}

// denyToAlternatingSides withdraws each acknowledgment about when an honest signer may revise its preference.
func (m *machine) denyToAlternatingSides(recipient protocol.MemberIndex, original *forkchoice.Inventory) *forkchoice.Inventory {
	const periodSlotCount = 3
	if isEvenPeriod := m.node.Network.GetSlotAt(m.now)/periodSlotCount%2 == 0; isEvenPeriod == m.isOnFirstSide(recipient) {
		return buildEmptyInventory(original)
	}
	return original
}

// preferRivalForOneSide tells one side that this member prefers the best block that conflicts with the preference of original.
func (m *machine) preferRivalForOneSide(recipient protocol.MemberIndex, original *forkchoice.Inventory) *forkchoice.Inventory {
	hash, _ := original.GetPreference()
	anchorBlock, preferred := m.core.GetDAG().GetBlock(original.Blocks[0]), m.core.GetDAG().GetBlock(hash)
	if anchorBlock == nil || preferred == nil || m.isOnFirstSide(recipient) {
		return original
	}
	rivals := slices.DeleteFunc(listDescendants(anchorBlock, func(*dag.Block) bool { return true }), func(block *dag.Block) bool {
		return block.HasOnChain(preferred) || preferred.HasOnChain(block)
	})
	if len(rivals) == 0 {
		return original
	}
	forged := &forkchoice.Inventory{Blocks: slices.Clone(original.Blocks)}
	forged.SetPreference(slices.MaxFunc(rivals, dag.CompareScore).Hash)
	return forged
}

// buildEmptyInventory lists and prefers only the anchor of original.
func buildEmptyInventory(original *forkchoice.Inventory) *forkchoice.Inventory {
	empty := &forkchoice.Inventory{Blocks: slices.Clone(original.Blocks[:1]), IsDegraded: true}
	empty.SetPreference(original.Blocks[0])
	return empty
}
