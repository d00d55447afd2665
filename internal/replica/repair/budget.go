package repair

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// On full links every node misses blocks, and unlimited repairs would delay the next blocks further (journal/decisions/network/shard-repair.md).
const (
	// The peers have equal claims on 1 / uplinkDivisor of the uplink's time, and share as much again in the order of their requests.
	uplinkDivisor = 6
	budgetBurst   = 2 * time.Second
)

// uplinkBudget has token buckets of upload time. Each is stored as the time at which it is full again.
type uplinkBudget struct {
	peerRefillTimes  map[protocol.MemberIndex]time.Time
	sharedRefillTime time.Time
}

// trySpend charges uploadTime to peer, which is one of peerCount, or else to the shared bucket.
func (b *uplinkBudget) trySpend(now time.Time, peer protocol.MemberIndex, peerCount int, uploadTime time.Duration) (isSpent bool) {
	b.peerRefillTimes[peer], isSpent = chargeBucket(now, b.peerRefillTimes[peer], uploadTime*uplinkDivisor*time.Duration(peerCount))
	if !isSpent {
		b.sharedRefillTime, isSpent = chargeBucket(now, b.sharedRefillTime, uploadTime*uplinkDivisor)
	}
	return isSpent
}

// chargeBucket lets the last charge overdraw a bucket, so that a shard of any size passes.
func chargeBucket(now, refillTime time.Time, cost time.Duration) (newRefillTime time.Time, isCharged bool) {
	debt := max(0, refillTime.Sub(now))
	if cost > 0 && debt >= budgetBurst {
		return refillTime, false
	}
	return now.Add(debt + cost), true
}
