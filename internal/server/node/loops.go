package node

import (
	"context"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
)

const (
	// maxEventBatchCount bounds the events between two Advance calls.
	maxEventBatchCount = 64
	// maxUnwrittenBytes pauses the core while the disk is this far behind.
	maxUnwrittenBytes = 64 << 20
	// statusInterval is the longest time for which the published status is reused.
	statusInterval = 100 * time.Millisecond
)

// localQueue carries the results of the node's own work back to the core: its votes and batches, and
// commits. It never blocks, because the core may be waiting for the sender. The bounded queues that
// lead to the senders bound it.
type localQueue struct {
	mutex   sync.Mutex
	events  []consensus.Event
	isReady chan struct{}
}

func (q *localQueue) addEvent(event consensus.Event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.events = append(q.events, event)
	select {
	case q.isReady <- struct{}{}:
	default:
	}
}

func (q *localQueue) takeAll() []consensus.Event {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	events := q.events
	q.events = nil
	return events
}

// runCore is the only goroutine that touches the protocol state.
func (n *node) runCore(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case inspect := <-n.inspections:
			inspect()
		case <-n.localEvents.isReady:
			for _, event := range n.localEvents.takeAll() {
				n.machine.ApplyEvent(n.clock.GetTime(), event)
			}
		case event := <-n.events:
			now := n.clock.GetTime()
			n.machine.ApplyEvent(now, event)
			for range min(len(n.events), maxEventBatchCount) {
				n.machine.ApplyEvent(now, <-n.events)
			}
		}
		now := time.Now()
		output, err := n.machine.Advance(n.clock.GetTime())
		if err != nil {
			return err
		}
		n.dispatchOutput(output)
		n.inbound.deferred.setEpochNumber(n.core.GetEpochNumber())
		n.metrics.stepSeconds.Observe(time.Since(now).Seconds())
		if now.Sub(n.status.Load().takenAt) >= statusInterval {
			n.publishStatus(now)
		}
		timer.Reset(min(n.machine.GetDeadline().Sub(n.clock.GetTime()), statusInterval))
		n.waitForDisk(ctx)
	}
}

func (n *node) dispatchOutput(output consensus.Output) {
	if _, needsFlush := n.blocks.GetBacklog(); output.NeedsSync() || (needsFlush && len(n.syncJobs) == 0) {
		enqueueValue(n, n.syncJobs, output)
	}
	for _, envelope := range output.Messages {
		n.sendEnvelope(envelope)
	}
	n.inbound.voteFilter.AddCertificates(output.Certificates...)
	for _, block := range output.AcceptedBlocks {
		n.submissions.HandleBlock(block)
		n.metrics.blockDelaySeconds.Observe(n.getSlotAge(block.Slot).Seconds())
	}
	if output.HasTentativeChain {
		chain := output.TentativeChain
		n.tentativeChain.Store(&chain)
		n.submissions.HandleTentativeChain(chain)
	}
}

func (n *node) waitForDisk(ctx context.Context) {
	for ctx.Err() == nil {
		if unwrittenBytes, _ := n.blocks.GetBacklog(); unwrittenBytes < maxUnwrittenBytes {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// runSync makes the core's writes durable, one fsync per file for all waiting outputs, and then
// releases what had to follow them: votes, produced blocks and commits.
func (n *node) runSync(ctx context.Context) error {
	for {
		var outputs []consensus.Output
		select {
		case <-ctx.Done():
			return nil
		case output := <-n.syncJobs:
			outputs = append(outputs, output)
		}
		for range len(n.syncJobs) {
			outputs = append(outputs, <-n.syncJobs)
		}
		if err := n.syncWrites(outputs); err != nil {
			return err
		}
		for _, output := range outputs {
			for _, envelope := range output.SyncedMessages {
				n.sendEnvelope(envelope)
			}
			for _, commit := range output.Commits {
				enqueueValue(n, n.commits, commit)
			}
		}
		for _, output := range outputs {
			for _, block := range output.ProducedBlocks {
				n.broadcaster.Publish(block)
			}
		}
	}
}

// syncWrites syncs the blocks before it writes the votes: a logged vote is resent after a restart,
// so it must never be durable without the blocks that it vouches for.
func (n *node) syncWrites(outputs []consensus.Output) error {
	startedAt := time.Now()
	if err := n.blocks.Flush(); err != nil {
		return err
	}
	for _, output := range outputs {
		if err := n.voteLog.Write(output.VoteLogRecords, output.ReplacesVoteLog); err != nil {
			return err
		}
	}
	err := n.voteLog.Sync()
	n.metrics.syncSeconds.Observe(time.Since(startedAt).Seconds())
	return err
}

// runCommits writes final diffs to the state store, apart from the vote path, and reports them.
func (n *node) runCommits(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case commit := <-n.commits:
			if err := n.state.Commit(commit.Diffs, commit.Certificate); err != nil {
				return err
			}
			n.submissions.HandleCommit(commit.Diffs)
			n.submissions.WaitForResolver(ctx)
			n.localEvents.addEvent(consensus.CommitEvent{Commit: commit})
			for _, diff := range commit.Diffs {
				n.blocks.Release(diff.Blocks)
			}
			n.monitor.RecordCommit(n.clock.GetTime(), commit.Diffs)
			n.metrics.checkpointDelaySeconds.Observe(n.getSlotAge(commit.Certificate.Checkpoint.Slot).Seconds())
		}
	}
}
