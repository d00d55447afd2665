package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
)

const (
	// maxEventBatchCount bounds the events between two Advance calls.
	maxEventBatchCount = 64
	// maxUnwrittenBytes pauses the core while the disk is this far behind. It is for the default capacity.
	maxUnwrittenBytes = 64 << 20
	// statusInterval is the longest time for which the published status is reused after a step of the core, and
	// idleStatusInterval without one.
	statusInterval     = 100 * time.Millisecond
	idleStatusInterval = 500 * time.Millisecond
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
	for {
		err := n.runReplica(ctx, n.replica.Load())
		if !errors.Is(err, replica.ErrRoleGained) {
			return err
		} else if err := n.replaceReplica(ctx); err != nil {
			return err
		}
	}
}

func (n *node) runReplica(ctx context.Context, run *replicaRun) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	machine := run.Consensus
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case inspect := <-n.inspections:
			inspect()
		case <-run.localEvents.isReady:
			for _, event := range run.localEvents.takeAll() {
				machine.ApplyEvent(n.clock.GetTime(), event)
			}
		case event := <-run.events:
			now := n.clock.GetTime()
			machine.ApplyEvent(now, event)
			for range min(len(run.events), maxEventBatchCount) {
				machine.ApplyEvent(now, <-run.events)
			}
		}
		n.requestDueFlush() // Large bodies are written while they are executed.
		now := time.Now()
		n.scheduler.SetCoreReserved(true)
		machine.RecordFrameWait(n.clock.GetTime(), n.scheduler.TakeMaxPeerWait())
		progress, err := machine.Advance(n.clock.GetTime())
		if err != nil {
			return err
		}
		n.reportProgress(progress)
		n.metrics.stepSeconds.Observe(time.Since(now).Seconds())
		statusDelay := statusInterval
		if now.Sub(n.status.Load().takenAt) >= statusInterval {
			n.publishStatus(now)
			statusDelay = idleStatusInterval
		}
		timer.Reset(min(machine.GetDeadline().Sub(n.clock.GetTime()), statusDelay))
		n.scheduler.SetCoreReserved(len(run.events) > 0)
		n.waitForDisk(ctx)
	}
}

func (n *node) reportProgress(progress replica.Progress) {
	n.submissions.HandleConditions(progress.Conditions, progress.QuotaNotices)
	n.archive.ReportConditions(progress.Conditions.Schedule.IsOverdue, progress.Conditions.QueueDelay)
	for _, block := range progress.AcceptedBlocks {
		n.submissions.HandleBlock(block)
		n.ownProducer.recordBlock(n.member, block)
		n.metrics.blockDelaySeconds.Observe(n.getSlotAge(block.Slot).Seconds())
	}
	if progress.HasTentativeChain {
		chain := progress.TentativeChain
		n.tentativeChain.Store(&chain)
		n.submissions.HandleTentativeChain(chain)
	}
}

// applyCapacity sizes the caches and the heap for the capacity of the final state.
func (n *node) applyCapacity() {
	parameters := &n.state.GetHead().Configuration.Parameters
	n.blocks.SetCacheSize(parameters.ScaleLimit(blockstore.DefaultCacheSizeBytes))
	if n.ReportParameters != nil {
		n.ReportParameters(parameters)
	}
}

// requestDueFlush syncs a large backlog of bodies, and returns its size.
func (n *node) requestDueFlush() (unwrittenBytes int) {
	unwrittenBytes, needsFlush := n.blocks.GetBacklog()
	if needsFlush {
		n.replica.Load().RequestBlockSync()
	}
	return unwrittenBytes
}

func (n *node) waitForDisk(ctx context.Context) {
	for ctx.Err() == nil {
		unwrittenBytes := n.requestDueFlush()
		if unwrittenBytes < n.network.GetCurrentEpoch().Parameters.ScaleLimit(maxUnwrittenBytes) && !n.replica.Load().GetBacklog().IsFull() {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func (n *node) runBlockLog(ctx context.Context) error {
	return consumeQueue(ctx, n.logWrites[replica.BlockLog], n.completeLogWrite)
}

func (n *node) runVoteLog(ctx context.Context) error {
	return consumeQueue(ctx, n.logWrites[replica.VoteLog], n.completeLogWrite)
}

// completeLogWrite makes a write to the block log or the vote log durable, and reports it.
func (n *node) completeLogWrite(write replica.Write) error {
	startedAt := time.Now()
	directoryName := [...]string{replica.BlockLog: blocksDirectoryName, replica.VoteLog: votesDirectoryName}[write.Store]
	if err := n.logMonitors[write.Store].RunWrite(n.getPath(directoryName), func() error { return n.syncLog(write) }); err != nil {
		return err
	}
	n.metrics.syncSeconds.Observe(time.Since(startedAt).Seconds())
	n.replica.Load().CompleteWrite(write.Store)
	return nil
}

func (n *node) syncLog(write replica.Write) error {
	if write.Store == replica.BlockLog {
		return n.blocks.Flush()
	}
	if err := n.voteLog.Write(write.Records, write.Replaces); err != nil {
		return err
	}
	return n.voteLog.Sync()
}

// runPublications encodes this node's blocks, apart from the vote path.
func (n *node) runPublications(ctx context.Context) error {
	return consumeQueue(ctx, n.publications, func(block *protocol.Block) error { return n.replica.Load().PublishBlock(block) })
}

// consumeQueue passes each value of queue to handle, until ctx ends or handle fails.
func consumeQueue[T any](ctx context.Context, queue <-chan T, handle func(T) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case value := <-queue:
			if err := handle(value); err != nil {
				return err
			}
		}
	}
}

// runCommits writes final diffs to the state store, apart from the vote path, and reports them.
func (n *node) runCommits(ctx context.Context) error {
	n.applyCapacity()
	for {
		select {
		case <-ctx.Done():
			return nil
		case commit := <-n.commits:
			if err := n.archive.PrepareCommit(n.self, commit.Diffs); err != nil {
				return err
			}
			if err := n.state.Commit(commit.Diffs, commit.Certificate); err != nil {
				return err
			}
			if commit.Certificate.Checkpoint.EndsEpoch() {
				n.applyCapacity()
				if err := n.checkMembership(); err != nil {
					return err
				}
			}
			n.ownProducer.recordCommit(n.member, commit.Diffs)
			n.submissions.HandleCommit(commit.Diffs)
			n.submissions.WaitForResolver(ctx)
			n.replica.Load().CompleteWrite(replica.FinalState)
			for _, diff := range commit.Diffs {
				for producer, sizeBytes := range diff.IterateUnpositionedBytes() {
					n.metrics.unpositionedBytes.WithLabelValues(diff.Configuration.GetMemberName(producer)).Add(float64(sizeBytes))
				}
				n.blocks.Release(diff.Blocks)
			}
			storedHistory{n.blocks, n.state}.discardNotarization(commit.Certificate)
			n.monitor.RecordCommit(n.clock.GetTime(), commit.Diffs)
			n.metrics.checkpointDelaySeconds.Observe(n.getSlotAge(commit.Certificate.Checkpoint.Slot).Seconds())
		}
	}
}
