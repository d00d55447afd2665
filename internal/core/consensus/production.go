package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxProductionDelay is how late a producer still makes the block of its slot.
	maxProductionDelay = 500 * time.Millisecond
	// stalledSlotStride is the spacing of the slots that are used during a stall.
	stalledSlotStride = 4
)

// maxBacklog is the unfinalized work beyond which blocks are empty.
var maxBacklog = dag.Totals{Blocks: 1 << 62, Bytes: 768 << 20, Operations: 1_000_000}

type productionState struct {
	// lastSlot is the highest slot that this run has used or passed over.
	lastSlot protocol.Slot
	// signedSlots holds the later slots for which an earlier run signed a block. A block that was signed under a
	// clock that was ahead thus costs its own slot, and not every slot up to it.
	signedSlots map[protocol.Slot]bool
	// nextSlot is its first slot after lastSlot in epoch, or 0 if that is not computed or none exists.
	nextSlot protocol.Slot
	epoch    *protocol.Epoch
	dueAt    time.Time
	// Slots that are due before nextChoiceAt are skipped.
	nextChoiceAt time.Time
	delegate     func(protocol.Header, []*protocol.Batch) bool
	// hasLostBlocks is true if the disk may lack blocks that were produced before startedAt.
	hasLostBlocks bool
	startedAt     time.Time
	queueDelayMs  uint16
}

// DelegateProduction offers each block to delegate before it is signed. If delegate returns true, the
// Core makes no block for that slot. Only the lab's Byzantine nodes call it.
func (c *Core) DelegateProduction(delegate func(header protocol.Header, batches []*protocol.Batch) bool) {
	c.production.delegate = delegate
}

// produceIfDue makes the block of an owned slot that has started. No vote is awaited.
func (c *Core) produceIfDue(now time.Time) {
	state := &c.production
	epoch, err := c.network.GetEpoch(c.chain.anchor.View.Epoch)
	if state.dueAt = (time.Time{}); err != nil || epoch.IsReadOnly() || !epoch.IsProducer(c.config.Self) || c.selectSigner(epoch) == nil {
		return
	}
	oldestRound := c.selector.GetSchedule().GetRound(c.network.GetSlotAt(now.Add(-maxProductionDelay)))
	state.lastSlot = max(state.lastSlot+1, oldestRound.FirstSlot) - 1
	for {
		if state.epoch != epoch || state.nextSlot <= state.lastSlot {
			state.epoch, state.nextSlot = epoch, state.lastSlot+1
			for !slices.Contains(epoch.GetSlotProducers(state.nextSlot), c.config.Self) {
				state.nextSlot++
			}
		}
		if state.dueAt = c.getProductionTime(now, state.nextSlot); now.Before(state.dueAt) {
			return
		}
		state.lastSlot = state.nextSlot
		c.produceBlock(now, epoch, state.nextSlot)
	}
}

func (c *Core) getProductionTime(now time.Time, slot protocol.Slot) time.Time {
	startTime := c.selector.GetStartTime(slot)
	if now.Before(startTime) {
		return startTime
	}
	return c.selector.GetProductionTime(c.getForkChoiceState(now), slot)
}

func (c *Core) produceBlock(now time.Time, epoch *protocol.Epoch, slot protocol.Slot) {
	isThrottled := c.isStalled(now) && !c.config.IgnoresStalls
	isSkipped := (isThrottled && slot%stalledSlotStride != 0) || now.Before(c.production.nextChoiceAt)
	if isSkipped || c.chain.isUncertified || c.mayHaveSigned(slot) || c.mayBeFutureSlot() || c.progress.isFarBehind {
		return
	}
	c.production.nextChoiceAt = now.Add(getChoiceInterval(len(c.chain.descendants)))
	isCitable := c.selector.NewCitationCheck(c.getForkChoiceState(now), slot)
	best, quota := c.findBestParent(now, epoch, slot, isCitable)
	if best == nil {
		return
	}
	firstSlot := c.selector.GetSchedule().GetRound(slot).FirstSlot
	parents := c.dag.SelectParentsWithin(quota, best, c.chain.anchor, slot, func(tip *dag.Block) bool {
		return tip.Slot >= firstSlot || c.fetcher.IsEquivocator(now, tip.Producer) || !isCitable(tip)
	})
	// In an overload honest blocks are merged late too, and second copies of their batches would add to it.
	c.queue.DropMergedBatches(func(hash protocol.Hash) bool { return c.forkChoice.isOverloaded || c.isInPastOf(parents, hash) })
	var batches []*protocol.Batch
	queueDelayMs := c.production.queueDelayMs
	if c.config.IgnoresStalls || (!isThrottled && isWithin(c.chain.final, best, c.scaleLimit(maxBacklog))) {
		limits := c.GetBlockLimits(epoch, slot)
		var isLinkFull bool
		batches, isLinkFull = c.queue.TakeBatchesUpTo(slot, submission.BlockLimits(limits), c.getTargetBlockBytes(epoch))
		if isLinkFull || c.GetLinkDelay(now) >= saturatedLinkDelay {
			queueDelayMs = submission.SaturatedQueueDelayMs
		}
		// The queue may already accept the batches of the next epoch's version. Their senders resend them.
		batches = slices.DeleteFunc(batches, func(batch *protocol.Batch) bool { return !batch.IsValidIn(epoch.Configuration) })
	}
	if len(batches) == 0 && !c.selector.NeedsEmptyBlock(c.getForkChoiceState(now), slot, best, c.chain.final) {
		return
	}
	header := protocol.Header{Producer: c.config.Self, Slot: slot, Anchor: c.chain.anchor, Parents: parents}
	header.PreferredStride = c.selector.GetPreferredStride(slot)
	header.QueueDelayMs = queueDelayMs
	if delegate := c.production.delegate; delegate != nil && delegate(header, batches) {
		return
	}
	block := protocol.SignBlock(c.network.GenesisHash, c.selectSigner(epoch), header, batches)
	c.config.Blocks.AddBlock(block)
	c.fetcher.RegisterBlock(block.Header)
	if err := c.acceptBlock(now, block.Header); err != nil {
		c.recordFatalError(fmt.Errorf("the block produced for slot %d is not valid: %w", slot, err))
		return
	}
	c.recordBody(now, block.Header)
	c.output.ProducedBlocks = append(c.output.ProducedBlocks, block)
	c.countProducedBlock(c.dag.GetBlock(block.Hash), firstSlot)
}

// isInPastOf reports whether a block with parents has the block of hash in its past.
func (c *Core) isInPastOf(parents []protocol.Hash, hash protocol.Hash) bool {
	block := c.dag.GetBlock(hash)
	return block != nil && slices.ContainsFunc(parents, func(parent protocol.Hash) bool {
		return parent == hash || c.dag.GetBlock(parent).HasInPast(block)
	})
}

// countProducedBlock records how far an own block, whose round starts at firstSlot, departs from plain GHOSTDAG.
func (c *Core) countProducedBlock(block *dag.Block, firstSlot protocol.Slot) {
	c.statistics.ProducedBlockCount++
	uncited := slices.DeleteFunc(c.dag.GetTips(), func(tip *dag.Block) bool { return tip.Slot >= firstSlot })
	if len(uncited) > 0 {
		c.statistics.UncitedTipBlockCount++
	}
	if slices.ContainsFunc(uncited, func(tip *dag.Block) bool {
		return tip.BlueScore > block.SelectedParent.BlueScore && tip.HasOnChain(c.chain.anchorBlock)
	}) {
		c.statistics.TieOverrideCount++
	}
}

// selectSigner returns the consensus key that epoch lists, or nil if this node lacks it.
func (c *Core) selectSigner(epoch *protocol.Epoch) protocol.Signer {
	key := epoch.GetMemberKeys(c.config.Self).Consensus
	if signer := protocol.SelectSigner(c.config.Signer, key); signer.GetPublicKey() == key {
		return signer
	}
	return nil
}
