package client

import (
	"maps"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxSuccessorCount bounds attemptTracker. While that many attempts can still execute, it records no further one.
const maxSuccessorCount = 200_000

// attemptTracker remembers the attempts that follow a rejection or an expiry. Until such an attempt is on the
// ledger, every node but the one that accepted it reports the earlier outcome, on which a bank would refund.
type attemptTracker struct {
	mutex sync.Mutex
	// deadlines has, by the position that an attempt names, the time from which a current node knows its outcome.
	deadlines map[uint64]time.Time
	prunedAt  time.Time
}

// reconcileOperation makes operation pending if a later attempt is known, and otherwise records it. It may be nil.
func (t *attemptTracker) reconcileOperation(operation *Operation) {
	if operation == nil {
		return
	}
	unpaidPosition := operation.MarkerPosition
	if operation.Status == StatusRejected {
		unpaidPosition = operation.Position
	}
	if unpaidPosition == nil && operation.RetryOf == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if unpaidPosition != nil && time.Now().Before(t.deadlines[*unpaidPosition]) {
		*operation = Operation{Type: operation.Type, ID: operation.ID, Debtor: operation.Debtor, Status: StatusPending}
		operation.RetryOf = unpaidPosition
	} else if operation.RetryOf != nil {
		t.extendDeadlineLocked(*operation.RetryOf, operation.ExpiresAt.Add(protocol.MaxFinalityLag))
	}
}

func (t *attemptTracker) extendDeadlineLocked(position uint64, deadline time.Time) {
	if now := time.Now(); now.Sub(t.prunedAt) > time.Second {
		maps.DeleteFunc(t.deadlines, func(_ uint64, known time.Time) bool { return known.Before(now) })
		t.prunedAt = now
	}
	known, isKnown := t.deadlines[position]
	if deadline.After(known) && (isKnown || len(t.deadlines) < maxSuccessorCount) {
		t.deadlines[position] = deadline
	}
}
