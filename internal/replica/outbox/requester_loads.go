package outbox

import (
	"fmt"
	"math"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The load limits are the member's. If one requester, which is an API token, has caused nearly all of the recent load, the others
// have a reserve beyond those limits. See journal/bugs/one-token-takes-member-capacity.md.

const (
	// requesterLoadHalfLife is the time in which the load of an admission halves.
	requesterLoadHalfLife = 10 * time.Second
	// dominanceFactor is the least ratio of the heaviest requester's load to that of all others that gives those a reserve.
	dominanceFactor = 4
	// reserveDivisor is the ratio of the outbox's capacity to its reserve.
	reserveDivisor = 8
)

// requesterLoads holds the recent admissions of each requester, in the unit of submission.GetCost. It has at most one element
// for each token, and only for some minutes after its last admission.
type requesterLoads struct {
	costs     map[string]float64
	totalCost float64
	heaviest  string
	decayedAt time.Time
}

func (r *requesterLoads) chargeOperations(requester string, operationCount, sizeBytes int) {
	if r.costs == nil {
		r.costs = map[string]float64{}
	}
	cost := float64(submission.GetCost(operationCount, sizeBytes))
	r.costs[requester] += cost
	if r.totalCost += cost; r.costs[requester] > r.costs[r.heaviest] {
		r.heaviest = requester
	}
}

// decayUntil takes a pass over the requesters at most once per second.
func (r *requesterLoads) decayUntil(now time.Time) {
	elapsed := now.Sub(r.decayedAt)
	if elapsed.Abs() < time.Second {
		return
	}
	factor := math.Exp2(-max(0, elapsed.Seconds()) / requesterLoadHalfLife.Seconds())
	r.totalCost, r.decayedAt = r.totalCost*factor, now
	for requester := range r.costs {
		if r.costs[requester] *= factor; r.costs[requester] < 1 {
			delete(r.costs, requester)
		}
	}
}

// hasReserve reports whether another requester still dominates the load after the admission of a request with operationCount
// operations of sizeBytes in total.
func (r *requesterLoads) hasReserve(now time.Time, requester string, operationCount, sizeBytes int) bool {
	r.decayUntil(now)
	heaviestCost := r.costs[r.heaviest]
	return requester != r.heaviest && heaviestCost >= dominanceFactor*(r.totalCost-heaviestCost+float64(submission.GetCost(operationCount, sizeBytes)))
}

// checkReserve replaces every other load limit for operations of sizeBytes in total whose requester has the reserve.
func (l *loadLimiter) checkReserve(sizeBytes int, operations ...protocol.Operation) error {
	maxCount, maxSizeBytes := l.getCapacity()
	if err := l.checkBacklog(len(operations), sizeBytes, maxCount+maxCount/reserveDivisor, maxSizeBytes+maxSizeBytes/reserveDivisor); err != nil {
		return err
	}
	member, returnCost := operations[0].Member, ledger.GetEntryCost(protocol.KindReturn)
	pendingCost := int64(len(l.table.records)) + returnCost*(int64(l.table.returnCounts[member])+int64(len(operations)))
	if allowance := l.final.GetEntryAllowance(member, l.getFinalTimeMs()); allowance < pendingCost {
		return fmt.Errorf("%w: member %q has %d entries of its quota left, and its pending operations can take %d",
			ErrOverloaded, l.final.Configuration.GetMemberName(member), allowance, pendingCost)
	}
	return l.checkFinalityLag(l.config.GetTime())
}

// SetRequester attributes the load of s to requester. It must precede AdmitRows.
func (m *Machine) SetRequester(s *Submission, requester string) {
	sizeBytes := 0
	for index := range s.operations {
		sizeBytes += s.operations[index].GetMaxSizeBytes()
	}
	s.requester, s.hasReserve = requester, m.limiter.requesters.hasReserve(m.config.GetTime(), requester, len(s.operations), sizeBytes)
}
