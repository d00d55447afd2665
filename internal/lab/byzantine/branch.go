package byzantine

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// periodic-late-branch withholds its votes for StallDuration at the start of each StallPeriod. If one honest signer
// is paused meanwhile, the anchor cannot advance. The private branch is released after privateBranchDuration, and at
// 8,000 transfers/s reorders over 20,000. In version 2 it wins only once honest nodes have extended or confirmed it,
// which must happen before the stall ends. The tentative chain of coordinating nodes is about 0.5 s behind the blocks.
const (
	StallPeriod           = 30 * time.Second
	StallDuration         = 3800 * time.Millisecond
	privateBranchDuration = 3200 * time.Millisecond
)

// branchState tracks the Byzantine members' rival to the chain that honest signers are about to notarize.
type branchState struct {
	anchor          protocol.Anchor
	anchorAdoptedAt time.Time
	// private holds the own blocks of a late branch that only Byzantine members have.
	private []*protocol.Block
}

// trackAnchor releases a private branch that a new notarization has made useless, or whose time is over.
func (m *machine) trackAnchor() {
	isTimedOut := !m.behaviors.hasAny(periodicLateBranch) &&
		len(m.branch.private) > 0 && m.now.Sub(m.node.Network.GetSlotTime(m.branch.private[0].Slot)) > 6*m.delayBound
	if !m.behaviors.hasAny(lateBranch) || isTimedOut {
		m.releaseBranch()
	}
	if _, anchor, _ := m.core.GetForkChoice(); anchor != m.branch.anchor {
		m.branch.anchor, m.branch.anchorAdoptedAt = anchor, m.now
		if !m.hasPrivateAnchor() {
			m.releaseBranch()
		}
	}
}

// hasPrivateAnchor reports whether withheld votes may complete notarizations that no honest node has.
func (m *machine) hasPrivateAnchor() bool {
	return m.behaviors.hasAny(periodicLateBranch)
}

// listParentCandidates returns the anchor's block, and then the other blocks that header can have as its selected parent.
func (m *machine) listParentCandidates(header *protocol.Header) []*dag.Block {
	return listDescendants(m.core.GetDAG().GetBlock(header.Anchor.Block), func(block *dag.Block) bool {
		return block.Slot < header.Slot && block.Anchor.View.Compare(header.Anchor.View) <= 0
	})
}

// selectHeaviestParents merges every tip, so a private chain is always heavier than the honest one.
func (m *machine) selectHeaviestParents(header *protocol.Header) {
	best := slices.MaxFunc(m.listParentCandidates(header), dag.CompareScore)
	header.Parents = m.core.GetDAG().SelectParents(best, header.Anchor, header.Slot, nil)
}

// selectUnmergedParent cites only the latest Byzantine block of an earlier round, or else the honest selected parent.
func (m *machine) selectUnmergedParent(header *protocol.Header) {
	firstSlot := m.core.GetSchedule().GetRound(header.Slot).FirstSlot
	candidates := slices.DeleteFunc(m.listParentCandidates(header), func(block *dag.Block) bool {
		return !m.isColluder(block.Producer) || block.Slot >= firstSlot
	})
	if header.Parents = header.Parents[:1]; len(candidates) > 0 {
		header.Parents[0] = slices.MaxFunc(candidates, func(a, b *dag.Block) int {
			return cmp.Or(cmp.Compare(m.getProductionSlot(a.Slot), m.getProductionSlot(b.Slot)), cmp.Compare(b.Slot, a.Slot))
		}).Hash
	}
}

// selectRivalParents extends the best block that bypasses the honest producers' candidate. It merges
// every block that scores lower, honest ones too, which is how a third of the producers get the heavier branch.
func (m *machine) selectRivalParents(header *protocol.Header) {
	graph := m.core.GetDAG()
	parent := graph.GetBlock(header.Parents[0])
	if m.hasPrivateAnchor() && parent.SelectedParent != nil && parent.Anchor.View.Epoch == header.Anchor.View.Epoch {
		header.Anchor = parent.Anchor // The branch forks at the anchor that honest producers cite.
	}
	descendants := m.listParentCandidates(header)
	anchorBlock := descendants[0]
	findBest := func(isEligible func(*dag.Block) bool) *dag.Block {
		best := anchorBlock
		for _, block := range descendants {
			if isEligible(block) && dag.CompareScore(block, best) > 0 {
				best = block
			}
		}
		return best
	}
	var candidate *dag.Block
	for block := findBest(func(block *dag.Block) bool { return !m.isColluder(block.Producer) }); block != anchorBlock; block = block.SelectedParent {
		if m.canBeBypassed(block) {
			candidate = block
		}
	}
	rival := findBest(func(block *dag.Block) bool { return candidate == nil || !block.HasOnChain(candidate) })
	header.Parents = graph.SelectParents(rival, header.Anchor, header.Slot, nil)
}

// canBeBypassed reports whether honest signers may still vote against block when a new block reaches them.
func (m *machine) canBeBypassed(block *dag.Block) bool {
	if m.hasPrivateAnchor() {
		return true
	}
	// While the anchor advances, the notarizations of all but the newest blocks are already in transit.
	return m.now.Sub(m.branch.anchorAdoptedAt) > 2*m.delayBound || !slices.ContainsFunc(block.ChainChildren, func(child *dag.Block) bool { return !m.isColluder(child.Producer) })
}

// deliverRivalBlock shows a block to one side first. Once that has split a view, late-branch keeps its
// blocks private until the view times out. A branch can only reorder what is above the anchor, so its
// size is the traffic of the views that the Byzantine members can fail in a row.
func (m *machine) deliverRivalBlock(block *protocol.Block) {
	m.shareBlock(block)
	m.branch.private = append(m.branch.private, block)
	if !m.behaviors.hasAny(lateBranch) || (m.now.Sub(m.branch.anchorAdoptedAt) < 2*m.delayBound && !m.behaviors.hasAny(periodicLateBranch)) {
		m.releaseBranch()
	}
}

func (m *machine) releaseBranch() {
	if len(m.branch.private) == 0 {
		return
	}
	sides := m.splitHonest(m.getEpoch().Peers)
	for _, block := range m.branch.private {
		m.sendMessage(sides[0], &BlockMessage{block})
		m.sendAfter(3*m.delayBound/2, sides[1], &BlockMessage{block})
	}
	m.branch.private = nil
}
