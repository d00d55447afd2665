package replica

import (
	"slices"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxQueuedCount bounds the outputs that wait for the logs, and the commits that wait for the final
// state. At the limit, the driver pauses Consensus.
const maxQueuedCount = 1024

// Store identifies the target of a Write.
type Store uint8

// The stores.
const (
	// BlockLog syncs everything added to the consensus.BlockStore so far.
	BlockLog Store = iota
	VoteLog
	FinalState
)

// Write is one durable change. At most one write to the two logs and one to FinalState are incomplete.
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
	publications []protocol.Publication
	writes       []Write
	events       []consensus.Event
}

// sequencer holds the whole rule of what must be durable before what. It syncs the blocks, then writes
// the votes, and only then releases messages, own blocks and commits. A logged vote is resent after a
// restart, so it must never be durable without the blocks that justify it. Outputs that arrive during a
// sync share the next one. It is safe for concurrent use.
type sequencer struct {
	mutex            sync.Mutex
	waiting, syncing []consensus.Output
	commits          []consensus.Commit // The first one is being written.
}

func (s *sequencer) addOutput(output consensus.Output) (released effects) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if output.NeedsSync() || len(s.waiting) == 0 {
		s.waiting = append(s.waiting, output)
	}
	s.startSync(&released)
	return released
}

func (s *sequencer) completeWrite(store Store) (released effects) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch store {
	case BlockLog:
		if write := mergeVoteRecords(s.syncing); write.Replaces || len(write.Records) > 0 {
			released.writes = append(released.writes, write)
		} else {
			s.releaseOutputs(&released)
		}
	case VoteLog:
		s.releaseOutputs(&released)
	case FinalState:
		released.events = append(released.events, consensus.CommitEvent{Commit: s.commits[0]})
		s.commits = slices.Delete(s.commits, 0, 1)
		s.startCommit(&released)
	}
	return released
}

// startSync ends a group of outputs before one that replaces the vote log, so that every vote is written.
func (s *sequencer) startSync(released *effects) {
	if len(s.syncing) > 0 || len(s.waiting) == 0 {
		return
	}
	count := 1
	for count < len(s.waiting) && !s.waiting[count].ReplacesVoteLog {
		count++
	}
	s.syncing, s.waiting = s.waiting[:count], slices.Clone(s.waiting[count:])
	released.writes = append(released.writes, Write{Store: BlockLog})
}

func (s *sequencer) startCommit(released *effects) {
	if len(s.commits) > 0 {
		released.writes = append(released.writes, Write{Store: FinalState, Commit: s.commits[0]})
	}
}

func (s *sequencer) releaseOutputs(released *effects) {
	isCommitting := len(s.commits) > 0
	for _, output := range s.syncing {
		released.envelopes = append(released.envelopes, output.SyncedMessages...)
		released.publications = append(released.publications, output.ProducedBlocks...)
		s.commits = append(s.commits, output.Commits...)
	}
	if !isCommitting {
		s.startCommit(released)
	}
	s.syncing = nil
	s.startSync(released)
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
	return Backlog{len(s.waiting), len(s.commits)}
}
