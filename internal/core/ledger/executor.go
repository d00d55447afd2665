package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Errors of Execute.
var (
	ErrUnknownParent = errors.New("the parent is neither the final block nor an executed block above it")
	// ErrUnsupportedVersion means that the node must stop and be upgraded.
	ErrUnsupportedVersion = errors.New("unsupported protocol version")
)

// Executor keeps a tree of diffs over the final state. It is not safe for concurrent use. Its caller
// bounds the tree with Retain and Finalize.
type Executor struct {
	network *protocol.Network
	branch  branch
	final   *layer
	// unfinalized holds the descendants of final, each after its parent.
	unfinalized []*layer
	// layers indexes the committed head and its cached descendants.
	layers map[protocol.Hash]*layer
}

// NewExecutor returns an executor whose final block is head, the committed head of state.
func NewExecutor(network *protocol.Network, state FinalState, head *Summary) *Executor {
	encodings, err := readBufferedEncodings(state, head.Records)
	final := &layer{Diff: &Diff{Summary: head}, bufferedEncodings: encodings}
	executor := &Executor{
		network: network,
		branch:  newBranch(state, final),
		final:   final,
		layers:  map[protocol.Hash]*layer{head.Checkpoint.Block: final},
	}
	executor.branch.bufferReadError = err
	return executor
}

// GetDiff returns the diff of block, or nil unless it was executed and is still cached. A finalized
// diff stays cached until a later one is committed.
func (e *Executor) GetDiff(block protocol.Hash) *Diff {
	if cached := e.layers[block]; cached != nil && len(cached.Blocks) > 0 {
		return cached.Diff
	}
	return nil
}

// Execute runs one chain block, the last of blocks, on parent, which is the final block or has a
// cached diff on any branch above it. It returns the cached diff if there is one, and otherwise
// retains blocks. After an error the executor's results are as if the call had not happened.
func (e *Executor) Execute(parent protocol.Hash, blocks []*protocol.Block) (*Diff, error) {
	header := blocks[len(blocks)-1].Header
	if diff := e.GetDiff(header.Hash); diff != nil {
		return diff, nil
	}
	base := e.layers[parent]
	switch {
	case base == nil || base.Height < e.final.Height:
		return nil, fmt.Errorf("execute block %s on %s: %w", header.Hash, parent, ErrUnknownParent)
	case header.Slot <= base.Checkpoint.Slot:
		return nil, fmt.Errorf("execute block %s: slot %d is not after its parent's slot %d", header.Hash, header.Slot, base.Checkpoint.Slot)
	case base.Configuration.ProtocolVersion > protocol.LatestVersion:
		return nil, fmt.Errorf("%w: epoch %d activates version %d, and this build implements version %d",
			ErrUnsupportedVersion, base.Configuration.Number, base.Configuration.ProtocolVersion, protocol.LatestVersion)
	}
	e.branch.switchTo(base)
	executed := newLayer(base, blocks)
	e.branch.layers = append(e.branch.layers, executed)
	if err := executeLayer(e.network, &e.branch, executed); err != nil {
		e.branch.revertTip()
		return nil, fmt.Errorf("execute block %s: %w", header.Hash, err)
	}
	completeCheckpoint(base.Summary, executed.Diff)
	e.layers[header.Hash], e.unfinalized = executed, append(e.unfinalized, executed)
	return executed.Diff, nil
}

// newLayer returns the layer of blocks before any of their operations has run.
func newLayer(parent *layer, blocks []*protocol.Block) *layer {
	header, summary := blocks[len(blocks)-1].Header, *parent.Summary
	summary.Height++
	summary.Checkpoint.Block, summary.Checkpoint.Slot, summary.Checkpoint.NextConfiguration = header.Hash, header.Slot, protocol.Hash{}
	operationCount := 0
	for _, block := range blocks {
		for _, batch := range block.Batches {
			operationCount += len(batch.Operations)
		}
	}
	accountCount := 2 * operationCount // Only exchanges write more.
	return &layer{
		parent:        parent,
		accountWrites: make([]write, 0, accountCount),
		consumptions:  make([]write, 0, operationCount),
		consumedKeys:  make([]protocol.OperationKey, 0, operationCount),

		bufferedEncodings: maps.Clone(parent.bufferedEncodings),
		Diff: &Diff{
			Parent: parent.Checkpoint.Block, Summary: &summary, Blocks: blocks, FirstPosition: summary.Checkpoint.LedgerSize,
			Outcomes: make([]protocol.Outcome, 0, operationCount), Accounts: make([]AccountChange, 0, accountCount),
		},
	}
}

// Retain drops the unfinalized diffs for which isKept is false, and their descendants.
func (e *Executor) Retain(isKept func(block protocol.Hash) bool) {
	e.dropLayers(func(candidate *layer) bool { return !isKept(candidate.Checkpoint.Block) })
}

func (e *Executor) dropLayers(isDropped func(*layer) bool) {
	e.unfinalized = slices.DeleteFunc(e.unfinalized, func(candidate *layer) bool {
		if candidate.isDropped = candidate.parent.isDropped || isDropped(candidate); candidate.isDropped {
			delete(e.layers, candidate.Checkpoint.Block)
		}
		return candidate.isDropped
	})
	for e.branch.getTip().isDropped {
		e.branch.revertTip()
	}
}

// Finalize makes block final and drops the diffs that conflict with it. It returns the diffs after
// the previous final block up to block, in order. block must be the final block or have a cached diff.
func (e *Executor) Finalize(block protocol.Hash) []*Diff {
	target := e.layers[block]
	if target == nil {
		panic(fmt.Sprintf("finalize block %s, which has no cached diff", block))
	}
	if target.Height <= e.final.Height {
		return nil
	}
	if !e.branch.containsLayer(target) {
		e.branch.switchTo(target)
	}
	diffs := make([]*Diff, 0, target.Height-e.final.Height)
	for height := e.final.Height + 1; height <= target.Height; height++ {
		diffs = append(diffs, e.branch.getLayer(height).Diff)
	}
	e.final = target
	e.dropLayers(func(candidate *layer) bool {
		return candidate.Height <= target.Height && !e.branch.containsLayer(candidate) ||
			candidate.Height == target.Height+1 && candidate.parent != target
	})
	e.unfinalized = slices.DeleteFunc(e.unfinalized, func(candidate *layer) bool { return candidate.Height <= target.Height })
	return diffs
}

// MarkCommitted reports that the final state includes the finalized diffs up to height, so the
// executor can release them.
func (e *Executor) MarkCommitted(height uint64) {
	if height > e.final.Height {
		panic(fmt.Sprintf("committed height %d exceeds the final height %d", height, e.final.Height))
	}
	for e.branch.getCommittedHeight() < height {
		delete(e.layers, e.branch.layers[0].Checkpoint.Block)
		e.branch.releaseOldest()
	}
}
