package forkchoice

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// TypeInventory is the message type of Inventory.
const TypeInventory = protocol.FirstFinalityMessageType + 14

// maxInventoryBlockCount bounds an inventory, which lists the newest blocks.
const maxInventoryBlockCount = 128

// An inventory omits the past of a block that is coveringAgePercent of Δ old, since its recipients probably hold that block.
// It would otherwise grow during a stall, when every signer sends it to all others.
const coveringAgePercent = 500

// An inventory is current for inventoryLifetimePercent of Δ, which covers several intervals between those of a coordinating signer.
const inventoryLifetimePercent = 400

// Inventory lists the block of its sender's anchor, and the accepted blocks outside that block's past. A
// listed block implies its past. A coordinating signer ends the list with two copies of its preferred block.
type Inventory struct {
	protocol.Unsigned
	Blocks []protocol.Hash
	// IsDegraded is part of the released encoding. Release 0.3.0 sets it, and this build ignores it.
	IsDegraded bool
}

// SetPreference states block as the sender's preferred one. It displaces the oldest entries of a full list.
func (i *Inventory) SetPreference(block protocol.Hash) {
	i.Blocks = append(i.Blocks[:min(len(i.Blocks), maxInventoryBlockCount-2)], block, block)
}

// GetPreference returns the block of SetPreference, or false.
func (i *Inventory) GetPreference() (protocol.Hash, bool) {
	count := len(i.Blocks)
	if count < 2 || i.Blocks[count-1] != i.Blocks[count-2] {
		return protocol.Hash{}, false
	}
	return i.Blocks[count-1], true
}

// GetType implements protocol.Message.
func (*Inventory) GetType() protocol.MessageType { return TypeInventory }

// AppendTo implements protocol.Message.
func (i *Inventory) AppendTo(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendList(buffer, i.Blocks, protocol.Hash.AppendTo), i.IsDegraded)
}

// DecodeInventory decodes the payload of an Inventory.
func DecodeInventory(payload []byte) (protocol.Message, error) {
	return protocol.DecodeMessage(TypeInventory, payload, func(_ protocol.MessageType, reader *codec.Reader) protocol.Message {
		return &Inventory{Blocks: codec.ReadList(reader, "block count", maxInventoryBlockCount, protocol.ReadHash), IsDegraded: reader.ReadBool("degraded flag")}
	})
}

// BuildInventory returns this node's inventory. While finality is overdue, it omits the blocks of demoted producers,
// which the other signers would pull.
func (s *Selector) BuildInventory(state State) *Inventory {
	anchorBlock := state.Descendants[0]
	inventory := &Inventory{Blocks: []protocol.Hash{anchorBlock.Hash}}
	coveringSlot := s.Network.GetSlotAt(state.Now.Add(-state.scaleDelayBound(coveringAgePercent)))
	covering := report{anchorBlock}
	for _, block := range slices.Backward(s.recentBlocks) { // Each block precedes its past.
		if covering.includesBlock(block) || (s.schedule.IsOverdue && s.schedule.IsDemoted(block.Producer)) {
			continue
		}
		inventory.Blocks = append(inventory.Blocks, block.Hash)
		if block.Slot < coveringSlot {
			covering = append(covering, block)
		}
	}
	return inventory
}

type receivedInventory struct {
	*Inventory
	time time.Time
}

// AddInventory replaces the inventory of member.
func (s *Selector) AddInventory(now time.Time, member protocol.MemberIndex, inventory *Inventory) {
	s.inventories[member] = receivedInventory{inventory, now}
}

// report has the held blocks that one signer's inventory lists, except those in the past of an earlier entry.
type report []*dag.Block

// resolveInventories returns a report for each signer's inventory that arrived after since.
func (s *Selector) resolveInventories(state State, since time.Time) []report {
	return s.resolveInventoriesOf(state, state.Epoch.Signers, since)
}

func (s *Selector) resolveInventoriesOf(state State, signers []protocol.MemberIndex, since time.Time) (reports []report) {
	for _, signer := range signers {
		inventory := s.inventories[signer]
		// Without the block of its anchor, an inventory says nothing about that block's past.
		if !inventory.time.After(since) || len(inventory.Blocks) == 0 || state.DAG.GetBlock(inventory.Blocks[0]) == nil {
			continue
		}
		var resolved report
		for _, hash := range inventory.Blocks {
			if block := state.DAG.GetBlock(hash); block != nil && !resolved.includesBlock(block) {
				resolved = append(resolved, block)
			}
		}
		reports = append(reports, resolved)
	}
	return reports
}

func (r report) includesBlock(block *dag.Block) bool {
	return slices.ContainsFunc(r, func(listed *dag.Block) bool { return includesBlock(listed, block) })
}

// includesBlock reports whether block is tip or in its past.
func includesBlock(tip, block *dag.Block) bool { return tip == block || tip.HasInPast(block) }

func countHolders(reports []report, block *dag.Block) (count int) {
	for _, report := range reports {
		if report.includesBlock(block) {
			count++
		}
	}
	return count
}

// ConfirmBlocks marks the blocks above the anchor that the inventories of a quorum of signers include.
func (s *Selector) ConfirmBlocks(state State) {
	reports := s.resolveInventories(state, time.Time{})
	for _, descendant := range state.Descendants[1:] {
		for _, block := range append([]*dag.Block{descendant}, descendant.GetMergeset()...) {
			if s.isConfirmed(state.Descendants[0], block) {
				continue
			}
			if countHolders(reports, block) >= state.Epoch.Quorum {
				s.confirmed[block] = true
			}
		}
	}
}

func (s *Selector) isConfirmed(anchorBlock, block *dag.Block) bool {
	return includesBlock(anchorBlock, block) || s.confirmed[block]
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
