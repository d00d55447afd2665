package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality/voterelay"
	"github.com/lindqvist-cooperative/ledger/internal/core/forkchoice"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ErrMissingFinalBlock reports a block store that is older than the final state.
var ErrMissingFinalBlock = errors.New("the block store lacks the final block")

// StoredState is what a Core resumes from, besides its BlockStore.
type StoredState struct {
	// Head is the state after the last commit, and Certificate its finalization (nil at genesis and at a snapshot).
	Head        *ledger.Summary
	Certificate *protocol.Certificate
	// EpochEnds holds the finalization that ended each finished epoch.
	EpochEnds       []*protocol.Certificate
	VoteLog         [][]byte
	IsVoteLogIntact bool
	// IsCurrent is set if a Core that was ready has just committed Head. The new one then waits for no later checkpoint.
	IsCurrent bool
}

// NewDAGConfig returns the DAG rules of network.
func NewDAGConfig(network *protocol.Network) dag.Config {
	return dag.Config{
		GenesisHash:     network.GenesisHash,
		MergeDepthSlots: network.Timing.CountSlots(network.Timing.MergeDepthMs),
		EpochGraceSlots: network.Timing.CountSlots(network.Timing.EpochGraceMs),
		FreshSlots:      network.Timing.CountSlots(reportedBlockAge.Milliseconds()),
		GetPriority:     network.GetBlockPriority,
		GetGrowthRule: func(number uint32) protocol.GrowthRule {
			epoch, _ := network.GetEpoch(number) // GetParameters has found it.
			return epoch.GetGrowthRule(network.Timing)
		},
		GetSlotLimits: func(header *protocol.Header) protocol.BlockLimits {
			epoch, _ := network.GetEpoch(header.Anchor.View.Epoch)
			return epoch.GetSlotLimits(network.Timing, header.Slot, header.Producer, 0)
		},
		GetParameters: func(number uint32) *protocol.Parameters {
			if epoch, err := network.GetEpoch(number); err == nil {
				return &epoch.Parameters
			}
			return nil
		},
	}
}

// NewCore resumes a node from its stored state.
func NewCore(config Config, now time.Time, stored StoredState) (*Core, error) {
	network := config.Network
	if err := checkProtocolVersion(network.GetCurrentEpoch()); err != nil {
		return nil, err
	}
	c := &Core{
		config:    config,
		network:   network,
		dag:       dag.New(NewDAGConfig(network)),
		executor:  ledger.NewExecutor(network, config.State, stored.Head),
		queue:     submission.NewQueue(network, config.Self),
		anchors:   anchorRegistry{entries: map[protocol.Anchor]anchorEntry{}},
		contested: map[*dag.Block]contestReason{},
		progress: finalityProgress{
			finalSummary: stored.Head, committed: stored.Head, finalizedAt: now, nextPollAt: now,
			startSlot: max(network.GetSlotAt(now), stored.Head.Checkpoint.Slot), // The clock may be behind.
		},
		acknowledgments: acknowledgmentState{sentCounts: map[protocol.Turn]int{}},
		missingBlocks:   missingBlockState{hasBody: map[protocol.Turn]bool{}},
		production:      newProductionState(network, now, stored),
	}
	if stored.IsCurrent {
		c.progress.startSlot = 0
	}
	c.fetcher = catchup.NewFetcher(catchup.Config{Network: network, Self: config.Self, Peers: config.Peers, Host: fetcherHost{c}})
	c.selector = forkchoice.NewSelector(forkchoice.Config{Network: network, Self: config.Self, Peers: config.Peers, IsEquivocator: c.fetcher.IsEquivocator})
	final, err := c.restoreDAG(now, stored.Head.Checkpoint)
	if err != nil {
		return nil, err
	}
	isUncertified := stored.Certificate == nil && stored.Head.Height > 0
	if isUncertified && len(stored.EpochEnds) > 0 {
		stored.Certificate = stored.EpochEnds[len(stored.EpochEnds)-1] // Voting starts at view 0 of the head's epoch.
	}
	c.restoreAnchors(final, stored)
	c.chain.isUncertified = isUncertified
	c.settleContestedBlocks()
	c.fetcher.EnterEpoch(stored.Head.Configuration.Number)
	c.fetcher.SetFinalSlot(now, final.Slot)

	votingConfig := finality.Config{Network: network, Self: config.Self, Signer: config.Signer, Chain: votingChain{c}, SlotChain: votingChain{c}, Peers: config.Peers, Nonce: config.Nonce}
	votingConfig.FindEpochEnd = c.config.FindEpochEnd
	votingConfig.GetFinalSlot = func() protocol.Slot { return c.chain.final.Slot }
	if config.AdjustVoting != nil {
		config.AdjustVoting(&votingConfig)
	}
	c.voting, err = finality.NewMachine(votingConfig, now, stored.Certificate, stored.VoteLog, stored.IsVoteLogIntact)
	c.voteRouter = voterelay.NewRouter(c.voting, config.Self, config.VoteDissemination)
	return c, err
}

func (c *Core) restoreDAG(now time.Time, head protocol.Checkpoint) (*dag.Block, error) {
	retentionSlot := c.dag.GetRetentionSlot(head.Slot)
	c.fetcher.SetRetentionSlot(retentionSlot)
	err := c.config.Blocks.ScanRecords(retentionSlot, func(header *protocol.Header, record []byte) error {
		// The state is older than the blocks, as after its loss. This block and its descendants are fetched again in their epoch.
		if header.Anchor.View.Epoch > c.network.GetCurrentEpoch().Number {
			return nil
		}
		c.registerHeader(header)
		c.fetcher.RegisterBlock(header)
		block, err := c.dag.Restore(header, record)
		if err == nil {
			c.recordIfContested(now, header, block)
			c.selector.RecordHeldBlock(block)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("restore the DAG: %w", err)
	}
	final := c.dag.GetBlock(head.Block)
	if final == nil {
		return nil, fmt.Errorf("%w %s of slot %d", ErrMissingFinalBlock, head.Block, head.Slot)
	}
	c.dag.SetFinal(final)
	c.selector.SetFinal(final)
	return final, nil
}

func (c *Core) restoreAnchors(final *dag.Block, stored StoredState) {
	anchor := protocol.Anchor{Block: c.network.GenesisHash}
	c.anchors.addAnchor(anchor, permanentSlot)
	for _, certificate := range stored.EpochEnds {
		c.anchors.addAnchor(getEpochAnchor(certificate), permanentSlot)
	}
	if stored.Certificate != nil {
		if anchor = stored.Certificate.GetAnchor(); stored.Certificate.Checkpoint.EndsEpoch() {
			anchor = getEpochAnchor(stored.Certificate)
		}
		c.anchors.addAnchor(anchor, anchor.Slot)
	}
	c.chain = selectedChain{final: final, acceptedAt: map[*dag.Block]time.Time{}}
	c.chain.setAnchor(&c.config, anchor, final)
}

func checkProtocolVersion(epoch *protocol.Epoch) error {
	if epoch.ProtocolVersion > protocol.LatestVersion {
		return fmt.Errorf("epoch %d activates protocol version %d, but this build implements version %d: upgrade lindqvist and start it again",
			epoch.Number, epoch.ProtocolVersion, protocol.LatestVersion)
	}
	return nil
}
