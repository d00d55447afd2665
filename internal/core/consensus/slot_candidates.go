package consensus

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/forkchoice"
	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxCandidateCount bounds the votes that a signer casts at once. They are for the highest chain blocks.
const maxCandidateCount = 8

// forkChoiceState caches the fork choice.
type forkChoiceState struct {
	// The selected chain is valid for chainVersion and until retryAt.
	chainVersion uint64
	retryAt      time.Time
	// nextChoiceAt and nextSelectionAt keep the chain of chosenAnchor, and selection, whatever their versions.
	nextChoiceAt, nextSelectionAt time.Time
	chosenAnchor                  protocol.Anchor
	isOverloaded                  bool
	// The overdue test was last evaluated in checkedSlot, for checkedVersion of the chain.
	checkedSlot    protocol.Slot
	checkedVersion uint64
	// selection is the response to request, and valid for selectionVersion and until its RetryAt.
	request          finality.VoteRequest
	selection        finality.VoteSelection
	selectionVersion uint64
	// roundExtension is added to Δ while blocks wait in this node's own queues.
	roundExtension time.Duration
}

func (c *Core) getForkChoiceState(now time.Time) forkchoice.State {
	return forkchoice.State{
		Now: now, DelayBound: c.selector.GetDelayBound(now, c.voting.GetDelayBound()) + c.forkChoice.roundExtension,
		Epoch: c.chain.epoch, DAG: c.dag, Descendants: c.chain.descendants,
	}
}

func (c *Core) updateSchedule(now time.Time) {
	c.selector.UpdateSchedule(now, c.chain.epoch, c.chain.final)
	if cache, slot := &c.forkChoice, c.network.GetSlotAt(now); slot != cache.checkedSlot || c.chain.version != cache.checkedVersion {
		if slot != cache.checkedSlot {
			c.selector.RecordLag(now, c.chain.epoch, c.voting.GetDelayBound())
			c.selector.UpdateDemotions(c.getForkChoiceState(now))
			c.fetcher.SetAbsentSigners(c.GetAbsentSigners())
		}
		cache.checkedSlot, cache.checkedVersion = slot, c.chain.version
		c.selector.UpdateOverdue(c.getForkChoiceState(now), c.chain.final)
	}
}

// updateForkChoice makes the block that is ready for a vote the tip of the selected chain. Only that chain is
// executed, so a tentative result is rarely reversed.
func (c *Core) updateForkChoice(now time.Time) {
	cache := &c.forkChoice
	if cache.chainVersion == c.chain.version && now.Before(cache.retryAt) {
		return
	}
	if cache.chosenAnchor == c.chain.anchor && now.Before(cache.nextChoiceAt) {
		cache.retryAt = cache.nextChoiceAt
		return
	}
	var ready *dag.Block
	ready, cache.retryAt = c.selector.FindTentative(c.getContenderState(now), c.chain.getBest())
	if ready != c.chain.getBest() {
		c.chain.setBest(ready)
	}
	c.narrowContenders(now)
	cache.chainVersion, cache.chosenAnchor, cache.nextChoiceAt = c.chain.version, c.chain.anchor, now.Add(getChoiceInterval(len(c.chain.getContenders())))
}

// Extends implements finality.SlotChain.
func (c votingChain) Extends(hash, ancestorHash protocol.Hash) bool {
	block, ancestor := c.dag.GetBlock(hash), c.dag.GetBlock(ancestorHash)
	return block != nil && ancestor != nil && block.HasOnChain(ancestor)
}

// GetBlockDelayBound implements finality.SlotChain.
func (c votingChain) GetBlockDelayBound(now time.Time, networkDelayBound time.Duration) time.Duration {
	return c.selector.GetDelayBound(now, networkDelayBound)
}

// SelectVotes implements finality.SlotChain.
func (c votingChain) SelectVotes(now time.Time, request finality.VoteRequest) finality.VoteSelection {
	cache := &c.forkChoice
	c.adoptAnchor(request.Anchor)
	switch {
	case cache.request == request && cache.selectionVersion == c.chain.version && now.Before(cache.selection.RetryAt):
	case cache.request == request && now.Before(cache.nextSelectionAt):
		cache.selection.RetryAt = cache.nextSelectionAt
	default:
		cache.selection = c.computeVoteSelection(now, request)
		cache.request, cache.selectionVersion = request, c.chain.version
		cache.nextSelectionAt = now.Add(getChoiceInterval(len(c.chain.getContenders())))
	}
	return cache.selection
}

func (c *Core) computeVoteSelection(now time.Time, request finality.VoteRequest) (selection finality.VoteSelection) {
	chain, state := &c.chain, c.getForkChoiceState(now)
	best := c.selector.FindSupported(state)
	if selection.RetryAt = now.Add(state.DelayBound); best == nil {
		best, selection.RetryAt = c.selector.FindReady(c.getContenderState(now), request.AfterSlot)
	}
	if best == chain.anchorBlock || request.Anchor != chain.anchor {
		return selection
	}
	selection.Justification = request.Anchor.View
	if best.Slot > request.AfterSlot {
		selection.Candidates = c.listCandidates(request.Anchor, best, request.AfterSlot)
	} else if c.GetSchedule().IsOverdue {
		selection.Candidates = c.listNextStep(now, request, best)
	}
	return selection
}

// listNextStep returns the next step toward best, if the anchor is a capped block that has taken the slot of best. It takes the
// slot after the anchor's. Coordinating signers agree on a new block so rarely that a step for each would not shrink a backlog.
func (c *Core) listNextStep(now time.Time, request finality.VoteRequest, best *dag.Block) []finality.Candidate {
	if request.AfterSlot != slotvote.GetSlot(request.Anchor.View.Number) || request.AfterSlot >= c.network.GetSlotAt(now) {
		return nil
	}
	candidates := c.listCandidates(request.Anchor, best, request.AfterSlot) // There is at most one.
	if len(candidates) == 0 || candidates[0].Checkpoint.Block == request.Anchor.Block {
		return nil
	}
	candidates[0].Slot = request.AfterSlot + 1
	return candidates
}

// listCandidates returns the chain blocks above anchor and afterSlot, up to best. If a cap excludes best, the
// highest block within the cap takes its slot, so a backlog or an epoch's end can be voted for repeatedly.
func (c *Core) listCandidates(anchor protocol.Anchor, best *dag.Block, afterSlot protocol.Slot) (candidates []finality.Candidate) {
	anchorBlock, highest := c.dag.GetBlock(anchor.Block), best
	if anchorBlock == nil || !best.HasOnChain(anchorBlock) || !anchorBlock.HasOnChain(c.chain.final) {
		return nil
	}
	for highest.SelectedParent != anchorBlock && !isWithin(anchorBlock, highest, c.scaleLimit(stepLimit)) {
		highest = highest.SelectedParent
	}
	if !isWithin(c.chain.final, anchorBlock, c.scaleLimit(executionWindow)) {
		highest = anchorBlock
	}
	checkpoint, isVotable := c.executeForVote(anchor, highest)
	if !isVotable {
		return nil
	}
	candidates = append(candidates, finality.Candidate{Slot: best.Slot, Checkpoint: checkpoint})
	if checkpoint.Block != best.Hash {
		return candidates
	}
	for block := best.SelectedParent; block != anchorBlock && block.Slot > afterSlot && len(candidates) < maxCandidateCount; block = block.SelectedParent {
		candidates = append(candidates, finality.Candidate{Slot: block.Slot, Checkpoint: c.executor.GetDiff(block.Hash).Checkpoint})
	}
	slices.Reverse(candidates)
	return candidates
}

// GetSchedule returns the rounds around the time of the last Advance.
func (c *Core) GetSchedule() *protocol.Schedule { return c.selector.GetSchedule() }

// GetAbsentSigners returns the result of forkchoice.Selector.GetAbsentSigners.
func (c *Core) GetAbsentSigners() []protocol.MemberIndex { return c.selector.GetAbsentSigners() }
