package consensus

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/forkchoice"
)

// A choice among the anchor's descendants costs time in proportion to their number, which grows throughout a stall.
// These limits keep that cost a small share of the elapsed time. See journal/bugs/short-slots-never-resume.md.
const (
	// smallBacklogBlockCount is the number of descendants up to which no limit applies.
	smallBacklogBlockCount = 512
	// choiceIntervalPerBlock spaces the choices. It is about 20 times their cost.
	choiceIntervalPerBlock = 10 * time.Microsecond
	// The choices start from the best chain's block of contenderRootAge ago, once every new block of uncontestedTime extends it.
	contenderRootAge = 16 * time.Second
	uncontestedTime  = contenderRootAge / 2
)

// getChoiceInterval returns the time that must follow a choice among blockCount blocks before the next one.
func getChoiceInterval(blockCount int) time.Duration {
	if blockCount <= smallBacklogBlockCount {
		return 0
	}
	return time.Duration(blockCount) * choiceIntervalPerBlock
}

// listChainDescendants appends root and the admitted blocks that have it on their chain, each after its selected parent.
func (s *selectedChain) listChainDescendants(buffer []*dag.Block, root *dag.Block) []*dag.Block {
	buffer = append(buffer[:0], root)
	for index := 0; index < len(buffer); index++ {
		for _, child := range buffer[index].ChainChildren {
			if s.oldBlocks.admitBlock(child) {
				buffer = append(buffer, child)
			}
		}
	}
	return buffer
}

// getContenders returns the descendants among which the best block is selected.
func (s *selectedChain) getContenders() []*dag.Block {
	if s.contenders == nil {
		return s.descendants
	}
	return s.contenders
}

// narrowContenders drops the branches below the best chain's block of contenderRootAge ago, unless one still grows.
func (c *Core) narrowContenders(now time.Time) {
	chain, cutoffTime := &c.chain, now.Add(-uncontestedTime)
	contenders := chain.getContenders()
	if len(contenders) <= smallBacklogBlockCount {
		return
	}
	root, cutoffSlot := chain.getBest(), c.network.GetSlotAt(now.Add(-contenderRootAge))
	for root != contenders[0] && root.Slot > cutoffSlot {
		root = root.SelectedParent
	}
	isContested := slices.ContainsFunc(contenders, func(block *dag.Block) bool {
		return chain.acceptedAt[block].After(cutoffTime) && !block.HasOnChain(root) && !root.HasInPast(block)
	})
	if root != contenders[0] && !isContested {
		chain.contenders = chain.listChainDescendants(nil, root)
	}
}

// getContenderState is getForkChoiceState with the first contender in place of the anchor's block.
func (c *Core) getContenderState(now time.Time) forkchoice.State {
	state := c.getForkChoiceState(now)
	state.Descendants = c.chain.getContenders()
	return state
}
