package simulator

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
)

// Ratio is a count among a total.
type Ratio struct{ Count, Total uint64 }

// GetPercent returns zero for an empty total.
func (r Ratio) GetPercent() float64 { return 100 * float64(r.Count) / float64(max(1, r.Total)) }

func (r *Ratio) addRatio(other Ratio) {
	r.Count += other.Count
	r.Total += other.Total
}

func (r *Ratio) addSample(isCounted bool) {
	r.Total++
	if isCounted {
		r.Count++
	}
}

// Ordering measures how much GHOSTDAG decides.
type Ordering struct {
	// NominatedViews is relative to the finalized checkpoints, over the honest signers.
	NominatedViews Ratio
	// DisplacedBlocks are the final blocks that have another position in GHOSTDAG's order without anchors.
	DisplacedBlocks Ratio
	// HonestRedBlocks is relative to the final blocks of honest producers.
	HonestRedBlocks Ratio
	// UncitedTipBlocks are the honest blocks whose past lacks a block of an earlier round that their producer had accepted.
	UncitedTipBlocks Ratio
	// ReversedTransfers were tentative at their own node in a chain block that then left the tentative chain.
	ReversedTransfers Ratio
}

func (o *Ordering) addOrdering(other *Ordering) {
	o.NominatedViews.addRatio(other.NominatedViews)
	o.DisplacedBlocks.addRatio(other.DisplacedBlocks)
	o.HonestRedBlocks.addRatio(other.HonestRedBlocks)
	o.UncitedTipBlocks.addRatio(other.UncitedTipBlocks)
	o.ReversedTransfers.addRatio(other.ReversedTransfers)
}

// tentativeRecord follows the tentative chain of one process.
type tentativeRecord struct {
	chain []*ledger.Diff
	// isReversed has each own transfer that has been tentative.
	isReversed map[protocol.OperationID]bool
}

// measureProgress follows each step of consensus.
func (p *process) measureProgress(progress replica.Progress) {
	if !p.isByzantine && p.core.GetSchedule().IsOverdue {
		if p.result.LastOverdueTimes == nil {
			p.result.LastOverdueTimes = map[protocol.MemberIndex]time.Duration{}
		}
		p.result.LastOverdueTimes[p.member] = p.elapsed
	}
	if !p.MeasuresOrdering || p.isByzantine {
		return
	}
	for _, block := range progress.AcceptedBlocks {
		if block.Producer == p.member && p.elapsed >= faultStart {
			graph, firstSlot := p.core.GetDAG(), p.core.GetSchedule().GetRound(block.Slot).FirstSlot
			p.result.Ordering.UncitedTipBlocks.addSample(leavesUncited(graph.GetBlock(block.Hash), firstSlot, graph.GetTips()))
		}
	}
	if progress.HasTentativeChain && p.elapsed >= faultStart {
		p.measureReversals(progress.TentativeChain)
	}
}

// leavesUncited reports whether one of tips, or of their ancestors, precedes firstSlot and is not in the past of block.
func leavesUncited(block *dag.Block, firstSlot protocol.Slot, tips []*dag.Block) bool {
	return slices.ContainsFunc(tips, func(tip *dag.Block) bool {
		if tip.Slot >= firstSlot {
			return leavesUncited(block, firstSlot, tip.GetParents())
		}
		return !block.HasInPast(tip)
	})
}

func (p *process) measureReversals(chain []*ledger.Diff) {
	record, reversed := &p.tentative, &p.result.Ordering.ReversedTransfers
	if record.isReversed == nil {
		record.isReversed = map[protocol.OperationID]bool{}
	}
	committedHeight := p.state.GetHead().Height
	previous := slices.DeleteFunc(slices.Clone(record.chain), func(diff *ledger.Diff) bool {
		return diff.Height <= committedHeight && p.checker.chain[diff.Height-1].Checkpoint == diff.Checkpoint
	})
	for _, id := range p.listOwnTransfers(previous, chain) {
		if !record.isReversed[id] {
			record.isReversed[id] = true
			reversed.Count++
		}
	}
	for _, id := range p.listOwnTransfers(chain, record.chain) {
		if _, isKnown := record.isReversed[id]; !isKnown {
			record.isReversed[id] = false
			reversed.Total++
		}
	}
	record.chain = chain
}

// listOwnTransfers returns this member's entries in the diffs of chain that excluded lacks.
func (p *process) listOwnTransfers(chain, excluded []*ledger.Diff) (ids []protocol.OperationID) {
	for _, diff := range chain {
		if slices.ContainsFunc(excluded, func(other *ledger.Diff) bool { return other.Checkpoint.Block == diff.Checkpoint.Block }) {
			continue
		}
		for entry := range diff.GetEntries() {
			if entry.Operation.Member == p.member {
				ids = append(ids, entry.Operation.ID)
			}
		}
	}
	return ids
}

// measureFinalOrder orders the final blocks again, with and without their anchors. It stops at a block that
// is invalid without anchors, because its mergeset exceeds a limit, and counts the rest as displaced.
func (s *simulation) measureFinalOrder() {
	network, result := protocol.NewNetwork(s.fixture.Genesis), &s.result.Ordering
	plainConfig := consensus.NewDAGConfig(network)
	plainConfig.GetGrowthRule = nil // A block's size limit depends on its anchor.
	anchored, plain := dag.New(consensus.NewDAGConfig(network)), dag.New(plainConfig)
	firstSlot := network.GetSlotAt(s.fixture.Genesis.StartTime.Add(faultStart))
	plainTip, isPlainValid, positions := plain.GetBlock(network.GenesisHash), true, map[protocol.Hash]int{}
	for _, diff := range s.checker.chain {
		for _, block := range diff.Blocks {
			if _, err := anchored.Insert(block.Header); err != nil {
				s.failSafety("the final block of member %d in slot %d is invalid: %v", block.Producer, block.Slot, err)
				return
			}
			unanchored := *block.Header
			unanchored.Anchor = protocol.Anchor{Block: network.GenesisHash}
			_, err := plain.Insert(&unanchored)
			isPlainValid = isPlainValid && err == nil
			positions[block.Hash] = len(positions)
		}
		if isPlainValid {
			plainTip = plain.GetBlock(diff.Checkpoint.Block)
		} else {
			result.DisplacedBlocks.addRatio(Ratio{uint64(len(diff.Blocks)), uint64(len(diff.Blocks))})
		}
		chainBlock := anchored.GetBlock(diff.Checkpoint.Block)
		for index, block := range diff.Blocks {
			if !s.nodes[block.Producer].isByzantine && block.Slot >= firstSlot {
				result.HonestRedBlocks.addSample(block.Hash != chainBlock.Hash && !chainBlock.IsBlueInMergeset(index))
			}
		}
	}
	position := positions[plainTip.Hash]
	for chainBlock := plainTip; chainBlock.Slot >= firstSlot; chainBlock = chainBlock.SelectedParent {
		for _, block := range slices.Backward(append(slices.Clone(chainBlock.GetMergeset()), chainBlock)) {
			result.DisplacedBlocks.addSample(positions[block.Hash] != position)
			position--
		}
	}
}
