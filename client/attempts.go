package client

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxSuccessorCount bounds attemptTracker. While that many attempts can still execute, it records only the range of further ones.
const maxSuccessorCount = 200_000

// attemptTracker remembers the attempts that follow a rejection or an expiry. Until such an attempt is on the
// ledger, every node but the one that accepted it reports the earlier outcome, on which a bank would refund.
type attemptTracker struct {
	mutex sync.Mutex
	// deadlines has, by the position that an attempt names, the time from which a current node knows its outcome.
	deadlines map[uint64]time.Time
	prunedAt  time.Time
	overflow  positionRange
}

// positionRange stands for attempts that name any position from first to last, until deadline.
type positionRange struct {
	first, last uint64
	deadline    time.Time
}

func (t *attemptTracker) mayHaveSuccessorLocked(position uint64) bool {
	now := time.Now()
	isInOverflow := t.overflow.first <= position && position <= t.overflow.last
	return now.Before(t.deadlines[position]) || (isInOverflow && now.Before(t.overflow.deadline))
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
	if unpaidPosition != nil && t.mayHaveSuccessorLocked(*unpaidPosition) {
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
	switch {
	case !deadline.After(known):
	case isKnown || len(t.deadlines) < maxSuccessorCount:
		t.deadlines[position] = deadline
	case time.Now().After(t.overflow.deadline):
		t.overflow = positionRange{position, position, deadline}
	default:
		t.overflow.first, t.overflow.last = min(t.overflow.first, position), max(t.overflow.last, position)
		t.overflow.deadline = slices.MaxFunc([]time.Time{t.overflow.deadline, deadline}, time.Time.Compare)
	}
}
