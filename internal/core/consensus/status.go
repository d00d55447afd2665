package consensus

import (
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality/voterelay"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// A node is syncing once its commits have been more than maxLag of ledger time behind a known
	// finalization for lagTolerance. The tolerance covers one large step that is being executed.
	// Until then its member's payments are still final within protocol.MaxFinalityLag, so it does not refuse them.
	maxLag       = protocol.MaxFinalityLag - lagTolerance
	lagTolerance = 3 * time.Second
	// maxBacklogAge is by how much a new checkpoint may be older than the stall timeout.
	maxBacklogAge = 5 * time.Second
)

// State says how current a node's final ledger is.
type State string

// The states of a node.
const (
	StateReady   State = "ready"
	StateSyncing State = "syncing"
	StateStalled State = "stalled"
)

// Statistics counts what a Core did since it started.
type Statistics struct {
	AcceptedBlockCount, ProducedBlockCount, InvalidBlockCount uint64
	// FinalBlockCount counts the finalized blocks, and RedBlockCount the red ones among them.
	FinalBlockCount, RedBlockCount uint64
	// AnchorOverrideCount counts the notarizations that were not on this node's selected chain.
	AnchorOverrideCount uint64
	// ExecutedOperationCount includes the repeated executions that reorganizations cause.
	ExecutedOperationCount uint64
	ReorganizationCount    uint64
	// ReversedEntryCount counts the tentative entries that reorganizations undid.
	ReversedEntryCount uint64
	// UncitedTipBlockCount counts the own blocks that left an accepted tip of an earlier round uncited, and
	// TieOverrideCount those whose selected parent won a tie against a higher blue score.
	UncitedTipBlockCount, TieOverrideCount uint64
	// LargestReorganization is the most tentative entries that one reorganization undid.
	LargestReorganization uint64
}

// Status is a snapshot of a Core.
type Status struct {
	State State
	// Reason explains any state other than ready.
	Reason             string
	RefusesSubmissions bool
	// HasCaughtUp is set once a checkpoint from after the start is committed, so that the ledger has every entry that was
	// final anywhere before the start. A later stall does not clear it. Only the replica checks it against the peers' clocks.
	HasCaughtUp bool
	// Tip, TipSlot and BlueScore describe the best block.
	Tip                  protocol.Hash
	TipSlot              protocol.Slot
	BlueScore            uint64
	TipCount, BlockCount int
	Unfinalized          dag.Totals
	Statistics           Statistics
	Fetching             catchup.Statistics
	Voting               finality.Status
	VoteRouting          voterelay.Statistics
	Queue                submission.QueueStatistics
	Equivocations        []catchup.Equivocation
}

// GetStatus returns a snapshot that other goroutines may read.
func (c *Core) GetStatus(now time.Time) Status {
	best := c.chain.getBest()
	status := Status{
		Tip: best.Hash, TipSlot: best.Slot, BlueScore: best.BlueScore, TipCount: c.dag.GetTipCount(), BlockCount: c.dag.GetBlockCount(),
		Unfinalized: best.ChainTotals.SubtractTotals(c.chain.final.ChainTotals),
		Statistics:  c.statistics, Fetching: c.fetcher.GetStatistics(), Voting: c.voting.GetStatus(), Equivocations: c.fetcher.GetEquivocations(),
		Queue: c.queue.GetStatistics(),
	}
	if c.hasEpochEnded(status.Voting.View.Epoch) {
		// The node's clock follows this slot, and retired keys could have signed a later one.
		status.Voting.NotarizedSlot = c.chain.final.Slot
	}
	status.VoteRouting = c.voteRouter.GetStatistics()
	status.State, status.Reason, status.RefusesSubmissions = c.GetState(now)
	status.HasCaughtUp = c.hasCaughtUp()
	return status
}

func (c *Core) hasCaughtUp() bool { return c.progress.committed.Checkpoint.Slot > c.progress.startSlot }

// GetState returns how current the committed ledger is, why, and whether new submissions are refused.
func (c *Core) GetState(now time.Time) (state State, reason string, refusesSubmissions bool) {
	progress := &c.progress
	committedSlot := progress.committed.Checkpoint.Slot
	age := now.Sub(c.network.GetSlotTime(committedSlot)).Round(time.Second)
	hasCaughtUp := c.hasCaughtUp()
	refusesBacklog := !c.config.IgnoresStalls || !hasCaughtUp
	switch {
	case progress.isFarBehind || (!progress.laggingSince.IsZero() && now.Sub(progress.laggingSince) > lagTolerance):
		lag := c.network.GetSlotTime(progress.highest.Checkpoint.Slot).Sub(c.network.GetSlotTime(committedSlot))
		return StateSyncing, fmt.Sprintf("catching up: %s behind the latest known checkpoint", lag.Round(time.Second)), true
	case c.isStalled(now):
		return StateStalled, fmt.Sprintf("no checkpoint has been finalized for %s", now.Sub(progress.finalizedAt).Round(time.Second)), refusesBacklog
	case !hasCaughtUp:
		return StateSyncing, "waiting for the first checkpoint since the node started", true
	case age > c.config.StallTimeout+maxBacklogAge:
		return StateSyncing, fmt.Sprintf("the last checkpoint is %s old: a backlog is being finalized, or the local clock is ahead", age), refusesBacklog
	}
	return StateReady, "", false
}

func (c *Core) isStalled(now time.Time) bool {
	return now.Sub(c.progress.finalizedAt) > c.config.StallTimeout
}

func (c *Core) updateLag(now time.Time) {
	progress := &c.progress
	if progress.highest == nil || progress.highest.Checkpoint.Slot <= progress.committed.Checkpoint.Slot+c.countSlots(maxLag) {
		progress.laggingSince = time.Time{}
	} else if progress.laggingSince.IsZero() {
		progress.laggingSince = now
	}
}

// IsLagging reports whether the node fetches only certified blocks, and has no use for live ones.
func (c *Core) IsLagging() bool { return !c.fetcher.NeedsBroadcast() }

// GetDAG returns the DAG for reading, on the goroutine that drives the Core.
func (c *Core) GetDAG() *dag.DAG { return c.dag }

// GetForkChoice returns the final block, the anchor and the best block.
func (c *Core) GetForkChoice() (final *dag.Block, anchor protocol.Anchor, best *dag.Block) {
	return c.chain.final, c.chain.anchor, c.chain.getBest()
}
