package catchup

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// memberBudget is one token bucket per member, in integer arithmetic on the caller's clock.
type memberBudget struct {
	unitsPerSecond int
	burst          time.Duration // The bucket holds the units of this much time.
	// refilledAt is when each member's bucket is full again.
	refilledAt map[protocol.MemberIndex]time.Time
}

func newMemberBudget(unitsPerSecond int, burst time.Duration) memberBudget {
	return memberBudget{unitsPerSecond, burst, map[protocol.MemberIndex]time.Time{}}
}

// trySpend charges units unless the bucket is empty. The last charge may overdraw the bucket, so an
// item larger than the burst still passes.
func (b *memberBudget) trySpend(now time.Time, member protocol.MemberIndex, units int) bool {
	refilledAt := b.refilledAt[member]
	if refilledAt.Before(now) {
		refilledAt = now
	}
	if refilledAt.Sub(now) >= b.burst {
		return false
	}
	b.refilledAt[member] = refilledAt.Add(time.Duration(units) * time.Second / time.Duration(b.unitsPerSecond))
	return true
}
