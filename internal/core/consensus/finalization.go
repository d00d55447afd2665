package consensus

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// farBehindAge is the distance to a finalized block that is not held, beyond which the node
	// fetches only finalized history.
	farBehindAge = 15 * time.Second
	// historyPollDelay is the time without a finalization after which the node asks peers for one.
	historyPollDelay = 2 * time.Second
	// maxFinalizationCount bounds the finalizations that wait for their blocks. History supplies any
	// that are dropped.
	maxFinalizationCount = 256
	// maxUncommittedBytes stops finalization while the state store is this far behind.
	maxUncommittedBytes = 32 << 20
	// pruningIntervalSlots spaces the scans that forget what the DAG has pruned.
	pruningIntervalSlots = 1024
)

// ErrSafetyViolation reports that this node disagrees with a quorum's certificate. Either its state
// is damaged, or more than a third of the signers are Byzantine.
var ErrSafetyViolation = errors.New("safety check failed")

func newSafetyError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s; keep the data directory for analysis", ErrSafetyViolation, fmt.Sprintf(format, arguments...))
}

// finalityProgress tracks the way from a finalization certificate to a commit.
type finalityProgress struct {
	finalSummary *ledger.Summary // The state after selectedChain.final.
	committed    *ledger.Summary
	// waiting holds the finalizations above the final block, in ascending slot order.
	waiting []*protocol.Certificate
	// highest is the finalization with the highest slot seen, or nil.
	highest          *protocol.Certificate
	uncommittedBytes uint64
	isFarBehind      bool
	// laggingSince is when the commits fell behind highest by more than maxLag, or zero.
	laggingSince time.Time
	startSlot    protocol.Slot
	finalizedAt  time.Time // Of the last finalization, or else of the start.
	nextPollAt   time.Time
	prunedSlot   protocol.Slot
}

func (c *Core) addFinalization(now time.Time, certificate *protocol.Certificate) {
	progress, slot := &c.progress, certificate.Checkpoint.Slot
	if slot <= c.chain.final.Slot {
		if slot == c.chain.final.Slot && certificate.Checkpoint != progress.finalSummary.Checkpoint {
			c.recordFatalError(newSafetyError("view %s finalizes %+v, but this node has finalized %+v", certificate.View, certificate.Checkpoint, progress.finalSummary.Checkpoint))
		} else if slot == c.chain.final.Slot && c.chain.isUncertified { // No later block exists if every producer has started from this snapshot.
			c.adoptAnchor(certificate.GetAnchor())
			c.chain.isUncertified = c.chain.anchorBlock.Hash != c.chain.anchor.Block
		}
		return
	}
	if progress.highest == nil || slot > progress.highest.Checkpoint.Slot {
		progress.highest = certificate
		c.updateFarBehind(now)
	}
	index, isFound := slices.BinarySearchFunc(progress.waiting, slot, func(other *protocol.Certificate, slot protocol.Slot) int {
		return int(other.Checkpoint.Slot) - int(slot)
	})
	if !isFound && !progress.isFarBehind && len(progress.waiting) < maxFinalizationCount {
		progress.waiting = slices.Insert(progress.waiting, index, certificate)
		c.fetcher.RequireCertified(now, certificate)
	}
}

// updateFarBehind switches between following the DAG and streaming history.
func (c *Core) updateFarBehind(now time.Time) {
	progress := &c.progress
	highest := progress.highest
	isFarBehind := highest != nil && c.dag.GetBlock(highest.Checkpoint.Block) == nil &&
		highest.Checkpoint.Slot > c.chain.final.Slot+c.countSlots(farBehindAge)
	if isFarBehind == progress.isFarBehind {
		return
	}
	progress.isFarBehind = isFarBehind
	c.fetcher.SetHistoryOnly(isFarBehind)
	if !isFarBehind {
		c.addFinalization(now, highest)
		for _, certificate := range c.anchors.unheld {
			c.fetcher.RequireCertified(now, certificate)
		}
	}
}

func (c *Core) countSlots(duration time.Duration) protocol.Slot {
	return c.network.Timing.CountSlots(duration.Milliseconds())
}

// finalizeNext finalizes the lowest certified block that is held. The resulting CommitEvent brings
// the next call, so a long catch-up interleaves with other work.
func (c *Core) finalizeNext(now time.Time) {
	progress := &c.progress
	for c.err == nil && progress.uncommittedBytes < uint64(c.getFinalParameters().ScaleLimit(maxUncommittedBytes)) {
		certificate, block := c.findHeldFinalization()
		if block == nil {
			return
		}
		if !block.HasOnChain(c.chain.final) {
			c.recordFatalError(newSafetyError("view %s finalizes block %s, which does not extend the final block %s", certificate.View, block.Hash, c.chain.final.Hash))
			return
		}
		if c.isExecutable(block) {
			c.finalizeBlock(now, certificate, block)
			return
		}
		progress.waiting = slices.DeleteFunc(progress.waiting, func(other *protocol.Certificate) bool { return other == certificate })
		if first, _ := c.fetcher.GetHistoryRange(); first == certificate {
			c.fetcher.ResetHistory()
		}
	}
}

func (c *Core) findHeldFinalization() (*protocol.Certificate, *dag.Block) {
	if first, _ := c.fetcher.GetHistoryRange(); first != nil {
		if block := c.dag.GetBlock(first.Checkpoint.Block); block != nil {
			return first, block
		}
	}
	for _, certificate := range c.progress.waiting {
		if block := c.dag.GetBlock(certificate.Checkpoint.Block); block != nil {
			return certificate, block
		}
	}
	return nil, nil
}

func (c *Core) finalizeBlock(now time.Time, certificate *protocol.Certificate, block *dag.Block) {
	summary := c.executeTo(block)
	if summary == nil {
		return
	}
	if summary.Checkpoint != certificate.Checkpoint {
		c.recordFatalError(newSafetyError("view %s finalizes %+v, but this node's execution gives %+v", certificate.View, certificate.Checkpoint, summary.Checkpoint))
		return
	}
	c.voting.AddCertificate(now, certificate) // Voting has not seen one that came with history.
	if c.adoptAnchor(certificate.GetAnchor()); !c.chain.anchorBlock.HasOnChain(block) {
		c.recordFatalError(newSafetyError("the notarization of view %s does not extend block %s, finalized in view %s", c.chain.anchor.View, block.Hash, certificate.View))
		return
	}
	c.countColors(block)
	c.dropReorganizedDiffs()
	diffs := c.executor.Finalize(block.Hash)
	c.output.Commits = append(c.output.Commits, Commit{diffs, certificate})
	c.tentative.diffs = slices.Delete(c.tentative.diffs, 0, min(len(diffs), len(c.tentative.diffs)))
	c.tentative.uncommitted, c.tentative.cachedBytes = append(c.tentative.uncommitted, diffs...), 0
	c.publishTentativeChain()

	progress := &c.progress
	progress.finalSummary, progress.finalizedAt = summary, now
	progress.uncommittedBytes += sumBodyBytes(diffs)
	progress.waiting = slices.DeleteFunc(progress.waiting, func(other *protocol.Certificate) bool { return other.Checkpoint.Slot <= block.Slot })
	c.chain.setFinal(block)
	c.dag.SetFinal(block)
	c.selector.SetFinal(block)
	c.pruneBelowSlot(c.dag.GetRetentionSlot(block.Slot))
	c.settleContestedBlocks()
	if summary.Checkpoint.EndsEpoch() {
		c.dropEndedEpoch(certificate)
	}
	c.fetcher.SetFinalSlot(now, block.Slot)
}

func (c *Core) countColors(final *dag.Block) {
	for block := final; block != c.chain.final; block = block.SelectedParent {
		c.statistics.FinalBlockCount += uint64(1 + len(block.GetMergeset()))
		for index := range block.GetMergeset() {
			if !block.IsBlueInMergeset(index) {
				c.statistics.RedBlockCount++
			}
		}
	}
}

func (c *Core) pruneBelowSlot(retentionSlot protocol.Slot) {
	c.fetcher.SetRetentionSlot(retentionSlot)
	if retentionSlot >= c.progress.prunedSlot+pruningIntervalSlots {
		c.progress.prunedSlot = retentionSlot
		c.anchors.pruneAnchors(retentionSlot)
		maps.DeleteFunc(c.chain.acceptedAt, func(block *dag.Block, _ time.Time) bool { return block.Slot < retentionSlot })
	}
}

func sumBodyBytes(diffs []*ledger.Diff) (sizeBytes uint64) {
	for _, diff := range diffs {
		for _, block := range diff.Blocks {
			sizeBytes += uint64(block.BodySizeBytes)
		}
	}
	return sizeBytes
}

func (c *Core) handleCommit(now time.Time, commit Commit) {
	head := commit.Diffs[len(commit.Diffs)-1].Summary
	c.executor.MarkCommitted(head.Height)
	c.queue.HandleCommit(now, commit.Diffs)
	c.progress.committed = head
	c.progress.uncommittedBytes -= sumBodyBytes(commit.Diffs)
	c.tentative.uncommitted = slices.Delete(c.tentative.uncommitted, 0, len(commit.Diffs))
	c.publishTentativeChain()
	if !head.Checkpoint.EndsEpoch() {
		return
	}
	if err := checkProtocolVersion(c.network.AddEpoch(head.Configuration)); err != nil {
		c.recordFatalError(err)
		return
	}
	anchor := getEpochAnchor(commit.Certificate)
	c.anchors.addAnchor(anchor, permanentSlot)
	c.adoptAnchor(anchor)
	c.voting.StartEpoch(now, commit.Certificate)
	c.fetcher.RetryBlocked(now)
}

// pollHistory asks peers for finalized history while this node is behind or sees no progress.
func (c *Core) pollHistory(now time.Time) {
	progress := &c.progress
	_, last := c.fetcher.GetHistoryRange()
	if last != nil && (progress.highest == nil || last.Checkpoint.Slot > progress.highest.Checkpoint.Slot) {
		progress.highest = last
	}
	c.updateFarBehind(now)
	c.updateLag(now)
	progress.nextPollAt = progress.finalizedAt.Add(historyPollDelay)
	if c.isIdle(now) {
		progress.nextPollAt = progress.nextPollAt.Add(protocol.IdleInterval)
	}
	// History stops at the end of an epoch, and a node that lacks later epochs sees no lag, since it can verify no live certificate.
	if checkpoint := progress.committed.Checkpoint; checkpoint.EndsEpoch() && c.network.GetSlotTime(checkpoint.Slot).Add(historyPollDelay).Before(progress.finalizedAt) {
		progress.nextPollAt = now
	}
	if last != nil || !progress.laggingSince.IsZero() || progress.committed.Checkpoint.Slot < progress.startSlot || !now.Before(progress.nextPollAt) {
		c.fetcher.SetOverridden(c.voting.IsOverridden())
		progress.nextPollAt = c.fetcher.PollHistory(now)
	}
}
