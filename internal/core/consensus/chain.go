package consensus

import (
	"slices"
	"sort"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// selectedChain is the node's fork choice: the GHOSTDAG chain to the best block above its anchor.
type selectedChain struct {
	final       *dag.Block
	anchor      protocol.Anchor
	anchorBlock *dag.Block
	// isUncertified is set while final comes from a snapshot, and no finalization of it has arrived. Its view is then unknown,
	// so a notarization above anchor may be an abandoned one.
	isUncertified bool
	// epoch is that of the anchor. updateForkChoice sets the best block.
	epoch *protocol.Epoch
	// descendants are the blocks with anchorBlock on their chain, itself included, that oldBlocks admits.
	descendants []*dag.Block
	oldBlocks   oldBlockLimit
	// excludedSlots has the slot of each producer's latest block that oldBlocks has not admitted.
	excludedSlots map[protocol.MemberIndex]protocol.Slot
	// contenders, unless nil, are the descendants of one old block of the best chain, which is the first.
	contenders []*dag.Block
	// blocks is the chain from final, exclusive, to the best descendant.
	blocks []*dag.Block
	// acceptedAt has the arrival time of unfinalized blocks. An absent block arrived long ago.
	acceptedAt map[*dag.Block]time.Time

	// version changes with any of the above, and invalidates what was derived from them.
	version uint64
	// retryAt is when a candidate's slot stops being in the future, or zero.
	retryAt time.Time
}

func (s *selectedChain) getBest() *dag.Block {
	if len(s.blocks) == 0 {
		return s.final
	}
	return s.blocks[len(s.blocks)-1]
}

// getBlocksAbove returns the part of the chain above block, which must be on it.
func (s *selectedChain) getBlocksAbove(block *dag.Block) []*dag.Block {
	return s.blocks[block.Height-s.final.Height:]
}

func (s *selectedChain) containsBlock(block *dag.Block) bool {
	index := block.Height - s.final.Height - 1
	return block == s.final || (block.Height > s.final.Height && index < uint64(len(s.blocks)) && s.blocks[index] == block)
}

func (s *selectedChain) setAnchor(config *Config, anchor protocol.Anchor, block *dag.Block) {
	s.anchor, s.anchorBlock = anchor, block
	s.epoch, _ = config.Network.GetEpoch(anchor.View.Epoch) // The anchor's certificate was verified against it.
	s.oldBlocks = newOldBlockLimit(config, s.epoch, block)
	s.descendants, s.contenders = s.listChainDescendants(s.descendants, block), nil
	switch best := s.getBest(); {
	case best.HasOnChain(block):
		s.setBest(best)
	default:
		s.setBest(block)
	}
}

func (s *selectedChain) addBlock(now time.Time, config *Config, block *dag.Block) {
	s.acceptedAt[block] = now
	if s.oldBlocks.admitBlock(block) {
		s.descendants = append(s.descendants, block)
		if s.contenders != nil && block.HasOnChain(s.contenders[0]) {
			s.contenders = append(s.contenders, block)
		} else {
			s.contenders = nil
		}
		s.version++
	} else if block.HasOnChain(s.anchorBlock) {
		s.recordExcludedBlock(config, block)
	}
}

func (s *selectedChain) setBest(best *dag.Block) {
	s.version++
	var branch []*dag.Block
	fork := best
	for ; !s.containsBlock(fork); fork = fork.SelectedParent {
		branch = append(branch, fork)
	}
	slices.Reverse(branch)
	s.blocks = append(s.blocks[:fork.Height-s.final.Height], branch...)
}

// setFinal moves the base of the chain up to final, which is on the anchor's chain.
func (s *selectedChain) setFinal(final *dag.Block) {
	count := int(final.Height - s.final.Height)
	for _, block := range s.blocks[:count] {
		delete(s.acceptedAt, block)
		for _, merged := range block.GetMergeset() {
			delete(s.acceptedAt, merged)
		}
	}
	s.blocks, s.final, s.isUncertified = slices.Delete(s.blocks, 0, count), final, false
	s.version++
}

// getHighestHeld returns the highest block, from the anchor's upward, that was held at heldSince.
func (s *selectedChain) getHighestHeld(heldSince time.Time) *dag.Block {
	for _, block := range slices.Backward(s.getBlocksAbove(s.anchorBlock)) {
		if !s.acceptedAt[block].After(heldSince) {
			return block
		}
	}
	return s.anchorBlock
}

// isWithin reports whether the work from base up to its chain descendant block is within limit.
func isWithin(base, block *dag.Block, limit dag.Totals) bool {
	work := block.ChainTotals.SubtractTotals(base.ChainTotals)
	return work.Blocks <= limit.Blocks && work.Bytes <= limit.Bytes && work.Operations <= limit.Operations
}

// getHighestWithin returns the highest chain block whose work above base is within limit, but at
// least the first above base if there is one.
func (s *selectedChain) getHighestWithin(base *dag.Block, limit dag.Totals) *dag.Block {
	above := s.getBlocksAbove(base)
	if len(above) == 0 {
		return base
	}
	return above[sort.Search(len(above)-1, func(index int) bool { return !isWithin(base, above[index+1], limit) })]
}
