package apitest

import (
	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// WithholdCommits keeps node at its checkpoint, at which it still serves requests, until the test calls deliverCommits.
// node must not be the first.
func (l *Ledger) WithholdCommits(node *Node) (deliverCommits func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stop := node.stop
	node.stop = nil
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.deliverMissedCommits(node)
		node.stop = stop
	}
}

// HoldOutboxCommits keeps the outbox of node behind its store, which is the order of a real node, until the test calls applyCommits.
// It holds one node at a time.
func (l *Ledger) HoldOutboxCommits(node *Node) (applyCommits func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.heldCommits = map[*Node][][]*ledger.Diff{node: nil}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		held := l.heldCommits[node]
		l.heldCommits = nil
		for _, diffs := range held {
			l.applyToOutbox(node, diffs)
		}
	}
}

// StartAfterCatchUp starts a stopped node with its outbox, and gives it the commits that it has missed.
func (l *Ledger) StartAfterCatchUp(node *Node) {
	l.runNode(node)
	l.deliverMissedCommits(node)
}

func (l *Ledger) deliverMissedCommits(node *Node) {
	for _, missed := range l.commits {
		if missed.diffs[0].Height > node.store.GetHead().Height {
			l.checkError(node.store.Commit(missed.diffs, missed.certificate))
			l.applyToOutbox(node, missed.diffs)
		}
	}
}

// CommitActivation commits the votes that activate a protocol version.
func (l *Ledger) CommitActivation(version uint32) {
	change := &governance.Change{ProtocolVersion: version}
	for member := protocol.MemberIndex(0); l.network.GetCurrentEpoch().ProtocolVersion != version; member++ {
		l.CommitOperations(governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, uuid.New(), 0),
			governance.Action{Type: governance.ActionReady, Change: change}.BuildOperation(member, uuid.New(), 0))
	}
}
