package replica

import (
	"slices"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxQueuedCount bounds the outputs that wait for the logs, and the commits that wait for the final
// state. At the limit, the driver pauses Consensus.
const maxQueuedCount = 1024

// maxDeferredCount is the number of outputs from which certificates are logged although no vote waits for them.
const maxDeferredCount = 16

// Store identifies the target of a Write.
type Store uint8

// The stores.
const (
	// BlockLog syncs everything added to the consensus.BlockStore so far.
	BlockLog Store = iota
	VoteLog
	FinalState
)

// Write is one durable change. Each store has at most one that is incomplete.
type Write struct {
	Store Store
	// Records are appended to VoteLog, or replace it if Replaces.
	Records  [][]byte
	Replaces bool
	// Commit is applied to FinalState.
	Commit consensus.Commit
}

// effects is the work that a machine has released. Its parts may run at once and in any order.
type effects struct {
	envelopes    []protocol.Envelope
	publications []*protocol.Block
	writes       []Write
	events       []consensus.Event
}

// sequencer holds the whole rule of what must be durable before what. It is safe for concurrent use.
//
// Own blocks and commits wait for the block log, and votes for the vote log. A logged vote is resent after a restart,
// so a notarize vote is logged only after the blocks that justify it. The vote log keeps the order of the outputs.
// Any other vote thus does not wait for bodies, of which a Byzantine producer can send megabytes per slot.
type sequencer struct {
	mutex             sync.Mutex
	blockLog, voteLog syncQueue
	commits           []consensus.Commit // The first one is being written.
}

// syncQueue holds the outputs that wait for one log. Those that arrive during a sync share the next one.
type syncQueue struct{ waiting, syncing []consensus.Output }

func usesVoteLog(output consensus.Output) bool {
	return len(output.VoteLogRecords)+len(output.SyncedMessages) > 0 || output.ReplacesVoteLog
}

// needsVoteSync is false for certificates alone. They need to be durable only with the votes that they justify.
func needsVoteSync(output consensus.Output) bool {
	return len(output.SyncedMessages) > 0 || output.ReplacesVoteLog ||
		slices.ContainsFunc(output.VoteLogRecords, func(record []byte) bool { return !finality.IsCertificateRecord(record) })
}

func (s *sequencer) addOutput(output consensus.Output) (released effects) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	followsBlocks := slices.ContainsFunc(output.VoteLogRecords, finality.IsNotarizeVoteRecord) || slices.ContainsFunc(s.blockLog.waiting, usesVoteLog)
	if usesVoteLog(output) && !followsBlocks {
		votes := output
		votes.ProducedBlocks, votes.Commits = nil, nil
		s.addIndependentVotes(votes, &released)
		output = consensus.Output{ProducedBlocks: output.ProducedBlocks, Commits: output.Commits}
	}
	if output.NeedsSync() {
		s.blockLog.waiting = append(s.blockLog.waiting, output)
		s.startBlockSync(&released)
	}
	return released
}

// addIndependentVotes queues an output that needs no block. It still must not overtake a notarize vote.
func (s *sequencer) addIndependentVotes(votes consensus.Output, released *effects) {
	if slices.ContainsFunc(s.blockLog.syncing, usesVoteLog) {
		s.blockLog.syncing = append(s.blockLog.syncing, votes)
		return
	}
	s.voteLog.waiting = append(s.voteLog.waiting, votes)
	s.startVoteSync(released)
}

func (s *sequencer) requestBlockSync() (released effects) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.blockLog.waiting) == 0 {
		s.blockLog.waiting = append(s.blockLog.waiting, consensus.Output{})
	}
	s.startBlockSync(&released)
	return released
}

func (s *sequencer) completeWrite(store Store) (released effects) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch store {
	case BlockLog:
		s.releaseBlocks(&released)
		s.startVoteSync(&released)
		s.startBlockSync(&released)
	case VoteLog:
		s.releaseVotes(&released)
	case FinalState:
		released.events = append(released.events, consensus.CommitEvent{Commit: s.commits[0]})
		s.commits = slices.Delete(s.commits, 0, 1)
		s.startCommit(&released)
	}
	return released
}

func (s *sequencer) startBlockSync(released *effects) {
	if queue := &s.blockLog; len(queue.syncing) == 0 && len(queue.waiting) > 0 {
		queue.syncing, queue.waiting = queue.waiting, nil
		released.writes = append(released.writes, Write{Store: BlockLog})
	}
}

// startVoteSync ends a group of outputs before one that replaces the vote log, so that every vote is written.
func (s *sequencer) startVoteSync(released *effects) {
	queue := &s.voteLog
	isDue := len(queue.waiting) >= maxDeferredCount || slices.ContainsFunc(queue.waiting, needsVoteSync)
	if len(queue.syncing) > 0 || !isDue {
		return
	}
	count := 1
	for count < len(queue.waiting) && !queue.waiting[count].ReplacesVoteLog {
		count++
	}
	queue.syncing, queue.waiting = queue.waiting[:count], slices.Clone(queue.waiting[count:])
	if write := mergeVoteRecords(queue.syncing); write.Replaces || len(write.Records) > 0 {
		released.writes = append(released.writes, write)
	} else {
		s.releaseVotes(released)
	}
}

func (s *sequencer) startCommit(released *effects) {
	if len(s.commits) > 0 {
		released.writes = append(released.writes, Write{Store: FinalState, Commit: s.commits[0]})
	}
}

func (s *sequencer) releaseBlocks(released *effects) {
	isCommitting := len(s.commits) > 0
	for _, output := range s.blockLog.syncing {
		released.publications = append(released.publications, output.ProducedBlocks...)
		s.commits = append(s.commits, output.Commits...)
		if usesVoteLog(output) {
			s.voteLog.waiting = append(s.voteLog.waiting, output)
		}
	}
	if !isCommitting {
		s.startCommit(released)
	}
	s.blockLog.syncing = nil
}

func (s *sequencer) releaseVotes(released *effects) {
	for _, output := range s.voteLog.syncing {
		released.envelopes = append(released.envelopes, output.SyncedMessages...)
	}
	s.voteLog.syncing = nil
	s.startVoteSync(released)
}

func mergeVoteRecords(outputs []consensus.Output) Write {
	write := Write{Store: VoteLog, Replaces: outputs[0].ReplacesVoteLog}
	for _, output := range outputs {
		write.Records = append(write.Records, output.VoteLogRecords...)
	}
	return write
}

// Backlog counts what waits for the disk.
type Backlog struct{ OutputCount, CommitCount int }

// IsFull reports whether the driver must pause Consensus.
func (b Backlog) IsFull() bool { return max(b.OutputCount, b.CommitCount) >= maxQueuedCount }

func (s *sequencer) getBacklog() Backlog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Backlog{len(s.blockLog.waiting) + len(s.blockLog.syncing) + len(s.voteLog.waiting), len(s.commits)}
}

func (s *sequencer) isWriting() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.blockLog.syncing)+len(s.voteLog.syncing)+len(s.commits) > 0
}
