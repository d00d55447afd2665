package consensus

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const resumeDelay = 15 * time.Second

// These limits are for the default capacity.
var (
	// stepLimit caps a candidate above the anchor, so that a backlog finalizes in bounded steps.
	stepLimit = dag.Totals{Blocks: 512, Bytes: 32 << 20, Operations: 60_000}
	// resumingStepLimit caps nominations after resumeDelay without a finalization. Signers that hold
	// different branches must first agree on one, and a full step takes longer to fetch than a view lasts.
	resumingStepLimit = dag.Totals{Blocks: 32, Bytes: 2 << 20, Operations: 4000}
	// executionWindow bounds what is executed above the final block. Beyond it, signers notarize
	// the anchor again until it is finalized.
	executionWindow = dag.Totals{Blocks: 4096, Bytes: 96 << 20, Operations: 200_000}
)

// votingChain is the Core as its finality.Machine sees it.
type votingChain struct{ *Core }

// isAnchorCapped reports whether no checkpoint may pass the anchor until it is finalized.
func (c *Core) isAnchorCapped() bool {
	chain := &c.chain
	if !isWithin(chain.final, chain.anchorBlock, c.scaleLimit(executionWindow)) {
		return true
	}
	summary := c.executeTo(chain.anchorBlock)
	return summary != nil && summary.Configuration.Number > chain.anchor.View.Epoch
}

// SelectNomination implements finality.Chain.
func (c votingChain) SelectNomination(now time.Time, anchor protocol.Anchor, heldSince time.Time) (protocol.Hash, bool) {
	if c.adoptAnchor(anchor); anchor != c.chain.anchor {
		return protocol.Hash{}, false
	}
	nomination, _ := c.findNomination(now, heldSince)
	checkpoint, isVotable := c.executeForVote(anchor, nomination)
	return checkpoint.Block, isVotable && !c.isInFuture(now, checkpoint.Slot)
}

// findNomination returns the highest chain block held at heldSince, and whether a cap lowered it.
func (c *Core) findNomination(now, heldSince time.Time) (*dag.Block, bool) {
	if c.isAnchorCapped() {
		return c.chain.anchorBlock, true
	}
	limit := c.scaleLimit(stepLimit)
	if now.Sub(c.progress.finalizedAt) > resumeDelay {
		limit = resumingStepLimit
	}
	held, highest := c.chain.getHighestHeld(heldSince), c.chain.getHighestWithin(c.chain.anchorBlock, limit)
	if held.Height > highest.Height {
		return highest, true
	}
	return held, false
}

// EvaluateNomination implements finality.Chain.
func (c votingChain) EvaluateNomination(now time.Time, anchor protocol.Anchor, hash protocol.Hash,
	nominator protocol.MemberIndex, heldSince time.Time) (protocol.Checkpoint, finality.Verdict) {
	block, anchorBlock := c.dag.GetBlock(hash), c.dag.GetBlock(anchor.Block)
	if block == nil {
		c.fetcher.RequireNominated(now, hash, nominator)
		return protocol.Checkpoint{}, finality.VerdictPending
	}
	if anchorBlock == nil || !block.HasOnChain(anchorBlock) || !anchorBlock.HasOnChain(c.chain.final) {
		return protocol.Checkpoint{}, finality.VerdictRejected
	}
	isWindowFull := !isWithin(c.chain.final, anchorBlock, c.scaleLimit(executionWindow))
	isStepValid := block == anchorBlock || (!isWindowFull && (block.SelectedParent == anchorBlock || isWithin(anchorBlock, block, c.scaleLimit(stepLimit))))
	if !isStepValid {
		return protocol.Checkpoint{}, finality.VerdictRejected
	}
	checkpoint, isVotable := c.executeForVote(anchor, block)
	if !isVotable || checkpoint.Block != hash {
		return protocol.Checkpoint{}, finality.VerdictRejected
	}
	// A capped voter cannot demand its tip's score, but still demands progress where it could make some.
	own, isCapped := c.findNomination(now, heldSince)
	isFresh := heldSince.IsZero() || block.BlueScore >= own.BlueScore || checkpoint.EndsEpoch() || (isCapped && block != anchorBlock)
	switch {
	case !isFresh:
		return protocol.Checkpoint{}, finality.VerdictRejected
	case c.isInFuture(now, block.Slot):
		return protocol.Checkpoint{}, finality.VerdictPending
	}
	return checkpoint, finality.VerdictAccepted
}

// executeForVote returns the checkpoint of block, or of the block that ends anchor's epoch on the
// way to it. It returns false if there is nothing that anchor's epoch may vote for.
func (c *Core) executeForVote(anchor protocol.Anchor, block *dag.Block) (protocol.Checkpoint, bool) {
	if !c.isExecutable(block) {
		return protocol.Checkpoint{}, false
	}
	summary := c.executeTo(block)
	for summary != nil && summary.Configuration.Number > anchor.View.Epoch {
		if summary.Checkpoint.EndsEpoch() && summary.Configuration.Number == anchor.View.Epoch+1 {
			// An epoch's end below the anchor would mean that a notarization has passed it.
			return summary.Checkpoint, summary.Checkpoint.Slot >= anchor.Slot
		}
		if block == c.chain.final {
			return protocol.Checkpoint{}, false
		}
		block = block.SelectedParent
		summary = c.executeTo(block)
	}
	// The end of the previous epoch is view 0 of this one. A second finalization would end this one too.
	if summary == nil || summary.Checkpoint.EndsEpoch() {
		return protocol.Checkpoint{}, false
	}
	return summary.Checkpoint, true
}

// isInFuture reports whether slot has not started, and schedules another try for when it does.
func (c *Core) isInFuture(now time.Time, slot protocol.Slot) bool {
	if c.chain.retryAt = (time.Time{}); slot > c.network.GetSlotAt(now) {
		c.chain.retryAt = c.network.GetSlotTime(slot)
	}
	return !c.chain.retryAt.IsZero()
}
