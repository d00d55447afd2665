package simulator

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
)

// This file implements replica.Driver.

// queuedEvent is a peer's event whose verification ends at readyAt.
type queuedEvent struct {
	consensus.Event
	readyAt time.Duration
}

func (p *process) GetTime() time.Time { return p.getLocalTime() }

// simulatedTimer is a broadcast.Timer. Each Reset or Stop invalidates the earlier schedule entries.
type simulatedTimer struct {
	process    *process
	run        func()
	generation int
	isActive   bool
}

func (p *process) StartTimer(delay time.Duration, run func()) broadcast.Timer {
	timer := &simulatedTimer{process: p, run: run}
	timer.Reset(delay)
	return timer
}

// replicaDriver ends the timers of a replica once the process has replaced it.
type replicaDriver struct {
	*process
	replicaNumber int
}

func (d replicaDriver) StartTimer(delay time.Duration, run func()) broadcast.Timer {
	return d.process.StartTimer(delay, func() {
		if d.replicaNumber == d.replacedReplicaCount {
			run()
		}
	})
}

func (t *simulatedTimer) Reset(delay time.Duration) bool {
	wasActive := t.Stop()
	generation := t.generation
	t.isActive = true
	t.process.runAfter(delay, func(*process) {
		if t.generation == generation {
			t.isActive = false
			t.run()
		}
	})
	return wasActive
}

func (t *simulatedTimer) Stop() bool {
	wasActive := t.isActive
	t.generation++
	t.isActive = false
	return wasActive
}

func (p *process) EnqueuePeerEvent(event consensus.Event) {
	p.reportPeerEvent(event)
	readyAt := p.spendCPU(time.Duration(getBlockBytes(event)) * blockTimePerByte)
	p.peerEvents = append(p.peerEvents, queuedEvent{event, readyAt})
	p.setAlarm(&p.eventAlarmAt, readyAt)
}

func (p *process) EnqueueLocalEvent(event consensus.Event) {
	p.localEvents = append(p.localEvents, event)
	p.setAlarm(&p.eventAlarmAt, p.elapsed)
}

func (p *process) EnqueueRequest(from protocol.MemberIndex, request protocol.Message) {
	p.server.Conditions = p.replica.GetServingConditions()
	responses, _ := p.server.HandleRequest(p.getLocalTime(), from, request) // The simulated store cannot fail.
	for _, response := range responses {
		p.sendEnvelope(protocol.NewEnvelope(from, response))
	}
}

func (p *process) EnqueuePublication(block *protocol.Block) {
	if !p.isByzantine {
		p.checkHonestBlock(p.simulatedNode, block)
	}
	p.spendCPU(time.Duration(block.BodySizeBytes) * blockTimePerByte)
	if err := p.replica.PublishBlock(block); err != nil {
		p.failSafety("member %d stopped: %v", p.member, err)
	}
}

func (p *process) StartWrite(write replica.Write) {
	switch write.Store {
	case replica.BlockLog:
		recordCount := len(p.disk.blockLog.records)
		p.runAfter(p.drawSyncTime(), func(p *process) {
			p.disk.blockLog.syncedCount = recordCount
			p.replica.CompleteWrite(write.Store)
		})
	case replica.VoteLog:
		p.disk.voteLog.records = append(p.disk.voteLog.records, voteItem{write.Records, write.Replaces})
		p.runAfter(p.drawSyncTime(), func(p *process) {
			if p.Bug != BugNoSyncBeforeVote {
				p.disk.syncVoteLog()
			}
			p.replica.CompleteWrite(write.Store)
		})
	case replica.FinalState:
		p.runAfter(p.drawSyncTime(), func(p *process) {
			p.applyCommit(write.Commit)
			// As in a node, the state is visible for a while before consensus learns of it.
			delay := p.drawSyncTime()
			if write.Commit.Certificate.Checkpoint.EndsEpoch() {
				delay += p.drawDuration(p.MaxEpochEntryDelay)
			}
			p.runAfter(delay, func(p *process) { p.replica.CompleteWrite(write.Store) })
		})
	}
}

// drawSyncTime is usually a millisecond, and sometimes long enough for faults to hit the window.
func (p *process) drawSyncTime() time.Duration {
	limit := 2 * time.Millisecond
	if p.random.IntN(200) == 0 {
		limit = 100 * time.Millisecond
	}
	syncTime := p.drawDuration(limit)
	if rate := p.degradation.DiskOperationsPerSecond; rate > 0 {
		syncTime += operationsPerSync * time.Second / time.Duration(rate)
	}
	return p.spendCPU(0) - p.elapsed + syncTime
}

func (p *process) applyCommit(commit consensus.Commit) {
	p.store.indexCommit(commit)
	p.state.Commit(commit.Diffs)
	p.checkCommit(p.simulatedNode, commit)
	// The checker has found the diffs equal to its own, so all disks share those.
	commit.Diffs = p.checker.chain[commit.Diffs[0].Height-1:][:len(commit.Diffs)]
	p.disk.commits = append(p.disk.commits, commit)
	p.reportCommit(commit.Diffs)
}

func (p *process) HasRecentBlock(hash protocol.Hash) bool { return p.store.blocks[hash] != nil }

func (p *process) CountDrop(reason string) {
	if !p.isByzantine {
		p.result.DropCounts[reason]++
	}
}
