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
	if b.refilledAt[member].Sub(now) >= b.burst {
		return false
	}
	b.forceSpend(now, member, units)
	return true
}

// forceSpend charges units whatever the bucket holds.
func (b *memberBudget) forceSpend(now time.Time, member protocol.MemberIndex, units int) {
	refilledAt := b.refilledAt[member]
	if refilledAt.Before(now) {
		refilledAt = now
	}
	b.refilledAt[member] = refilledAt.Add(b.getRefillTime(units))
}

func (b *memberBudget) refundUnits(member protocol.MemberIndex, units int) {
	b.refilledAt[member] = b.refilledAt[member].Add(-b.getRefillTime(units))
}

func (b *memberBudget) getRefillTime(units int) time.Duration {
	return time.Duration(units) * time.Second / time.Duration(b.unitsPerSecond)
}

// fairBudget is a rate that all members share. Each also has a small claim on a second shared rate, so
// members that exhaust the first cannot starve one that asks for little.
type fairBudget struct{ shared, reserve, claims memberBudget }

func newFairBudget(sharedPerSecond, reservePerSecond int) fairBudget {
	const claimDivisor = 128 // A third of 100 signers take a quarter of the reserve.
	return fairBudget{
		newMemberBudget(sharedPerSecond, servingBurst), newMemberBudget(reservePerSecond, servingBurst),
		newMemberBudget(reservePerSecond/claimDivisor, 4*servingBurst),
	}
}

func (b *fairBudget) trySpend(now time.Time, member protocol.MemberIndex, units int) bool {
	return b.shared.trySpend(now, allPeers, units) || (b.claims.trySpend(now, member, units) && b.reserve.trySpend(now, allPeers, units))
}

// addCost adds the cost of a request that trySpend admitted before its cost was known.
func (b *fairBudget) addCost(now time.Time, member protocol.MemberIndex, units int) {
	if !b.shared.trySpend(now, allPeers, units) {
		b.claims.forceSpend(now, member, units)
		b.reserve.forceSpend(now, allPeers, units)
	}
}
