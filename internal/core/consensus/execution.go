package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// tentativeStepLimit bounds the tentative execution of one Advance, so that votes run in between.
var tentativeStepLimit = dag.Totals{Blocks: 256, Bytes: 8 << 20, Operations: 20_000}

// tentativeState tracks the chain of diffs that clients see as tentative.
type tentativeState struct {
	// diffs are the executed chain blocks above the final block.
	diffs []*ledger.Diff
	// uncommitted are the final diffs that the state store does not have yet.
	uncommitted  []*ledger.Diff
	chainVersion uint64
	dueAt        time.Time
	// cachedBytes is the body size executed since off-chain diffs were last dropped.
	cachedBytes uint64
	// stopsAtAnchor is set while the node has no CPU time for blocks that may be reversed.
	stopsAtAnchor bool
}

// isExecutable reports whether the diffs from the final block up to block fit in memory. Two
// consecutive finalizations are never further apart: an anchor within the execution window, one
// step that crosses it, and one more by a signer that had finalized further.
func (c *Core) isExecutable(block *dag.Block) bool {
	epoch := c.network.GetCurrentEpoch()
	parameters, limits := &epoch.Parameters, epoch.GetHighestBlockLimits(c.network.Timing)
	window, step := c.scaleLimit(executionWindow), c.scaleLimit(stepLimit)
	return block.SelectedParent == c.chain.final || isWithin(c.chain.final, block, dag.Totals{
		Blocks:     window.Blocks + 2*max(step.Blocks, uint64(parameters.MaxMergesetBlocks+1)),
		Bytes:      window.Bytes + 2*max(step.Bytes, uint64(parameters.ScaleLimit(parameters.MaxMergesetBytes)+limits.SizeBytes)),
		Operations: window.Operations + 2*max(step.Operations, uint64(parameters.ScaleLimit(parameters.MaxMergesetOperations)+limits.OperationCount)),
	})
}

// executeTo returns the state after block, which extends the final block, and executes the chain
// blocks that have no diff yet. It returns nil after a storage error, and an earlier state if
// that one isLastExecutable.
func (c *Core) executeTo(block *dag.Block) *ledger.Summary {
	var unexecuted []*dag.Block
	summary := c.progress.finalSummary
	for ; block != c.chain.final; block = block.SelectedParent {
		if diff := c.executor.GetDiff(block.Hash); diff != nil {
			summary = diff.Summary
			break
		}
		unexecuted = append(unexecuted, block)
	}
	for _, chainBlock := range slices.Backward(unexecuted) {
		if isLastExecutable(summary) {
			break
		}
		diff, err := c.executeChainBlock(chainBlock)
		if err != nil {
			c.recordFatalError(fmt.Errorf("execute block %s of slot %d: %w", chainBlock.Hash, chainBlock.Slot, err))
			return nil
		}
		summary = diff.Summary
	}
	return summary
}

func (c *Core) executeChainBlock(chainBlock *dag.Block) (*ledger.Diff, error) {
	order := append(slices.Clone(chainBlock.GetMergeset()), chainBlock)
	bodies := make([]*protocol.Block, len(order))
	for index, block := range order {
		var err error
		if bodies[index], err = c.config.Blocks.ReadBlock(block.Hash); err != nil {
			return nil, err
		}
		c.statistics.ExecutedOperationCount += uint64(block.OperationCount)
		if c.config.RecordExecution != nil {
			c.config.RecordExecution(block.BodySizeBytes)
		}
		c.tentative.cachedBytes += uint64(block.BodySizeBytes)
	}
	return c.executor.Execute(chainBlock.SelectedParent.Hash, bodies)
}

// executeTentatively follows the selected chain.
func (c *Core) executeTentatively(now time.Time) {
	state, chain := &c.tentative, &c.chain
	if !chain.retryAt.After(now) {
		chain.retryAt = time.Time{}
	}
	if state.dueAt = (time.Time{}); state.chainVersion == chain.version || c.progress.isFarBehind {
		return
	}
	if c.output.NeedsSync() { // Votes, blocks and commits leave first.
		state.dueAt = now
		return
	}
	c.dropReorganizedDiffs()
	executed, target := chain.final, chain.getHighestWithin(chain.final, c.scaleLimit(executionWindow))
	if len(state.diffs) > 0 {
		executed = chain.blocks[len(state.diffs)-1]
	}
	if state.stopsAtAnchor && chain.anchorBlock.Height < target.Height {
		target = chain.anchorBlock
	}
	if step := chain.getHighestWithin(executed, tentativeStepLimit); step.Height < target.Height {
		target, state.dueAt = step, now
	} else {
		state.chainVersion = chain.version
	}
	summary := c.executeTo(target)
	if summary == nil {
		return
	}
	if isLastExecutable(summary) {
		state.chainVersion, state.dueAt = chain.version, time.Time{}
	}
	for slot := executed.Slot; slot < summary.Checkpoint.Slot; slot = chain.blocks[len(state.diffs)-1].Slot {
		state.diffs = append(state.diffs, c.executor.GetDiff(chain.blocks[len(state.diffs)].Hash))
	}
	c.publishTentativeChain()
}

// dropReorganizedDiffs cuts the tentative chain back to where it agrees with the selected chain.
func (c *Core) dropReorganizedDiffs() {
	state, chain := &c.tentative, &c.chain
	keptCount := 0
	for keptCount < min(len(state.diffs), len(chain.blocks)) && state.diffs[keptCount].Checkpoint.Block == chain.blocks[keptCount].Hash {
		keptCount++
	}
	if keptCount < len(state.diffs) {
		entryCount := state.diffs[len(state.diffs)-1].Checkpoint.LedgerSize - state.diffs[keptCount].FirstPosition
		c.statistics.ReorganizationCount++
		c.statistics.ReversedEntryCount += entryCount
		c.statistics.LargestReorganization = max(c.statistics.LargestReorganization, entryCount)
		state.diffs = slices.Delete(state.diffs, keptCount, len(state.diffs))
	}
	// Diffs of other branches stay cached, since the chain often flips back, until they take too much memory.
	if state.cachedBytes > c.scaleLimit(executionWindow).Bytes {
		state.cachedBytes = 0
		c.executor.Retain(func(hash protocol.Hash) bool {
			block := c.dag.GetBlock(hash)
			return block != nil && chain.containsBlock(block)
		})
	}
}

// publishTentativeChain stops before a block whose signatures neither this node nor a notarization has fully verified.
func (c *Core) publishTentativeChain() {
	diffs := c.tentative.diffs
	if index := slices.IndexFunc(diffs, func(diff *ledger.Diff) bool {
		return diff.Checkpoint.Slot > c.chain.anchorBlock.Slot && protocol.HasSampledBlock(diff.Blocks)
	}); index >= 0 {
		diffs = diffs[:index]
	}
	c.output.TentativeChain, c.output.HasTentativeChain = slices.Concat(c.tentative.uncommitted, diffs), true
}
