package submission

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The peak rate limits how fast a member spends its quotas, whose buckets hold minutes of the whole
// network's capacity. See journal/decisions/submission/peak-rate.md.
const (
	// MinPeakCostBytes is the least that an operation is charged, so one bucket limits both bytes and operations.
	MinPeakCostBytes = 512
	// producerPeakBurstBytes exceeds a full outbox plus a node's own burst, which arrive at once after a stall.
	producerPeakBurstBytes = 160 << 20
)

// PeakBucket holds the bytes that a member's peak rate has not covered yet.
type PeakBucket struct {
	UsedBytes float64
	drainedAt time.Time
}

// ChargeOperations adds operationCount operations of sizeBytes in total.
func (b *PeakBucket) ChargeOperations(operationCount, sizeBytes int) {
	b.UsedBytes += float64(max(sizeBytes, operationCount*MinPeakCostBytes))
}

// DrainUntil returns b at now, for a member whose peak rate is operationsPerSecond.
func (b PeakBucket) DrainUntil(now time.Time, operationsPerSecond int) PeakBucket {
	elapsed := max(0, now.Sub(b.drainedAt))
	return PeakBucket{max(0, b.UsedBytes-elapsed.Seconds()*float64(operationsPerSecond*MinPeakCostBytes)), now}
}

// peakBuckets holds a producer's bucket for each signing member. Only final entries count, so the bucket covers all
// producers and all of the member's nodes, and nobody can fill it by replaying the member's batches.
type peakBuckets map[protocol.MemberIndex]PeakBucket

// chargeEntries charges the entries of batch, which executed at ledgerTime.
func (p peakBuckets) chargeEntries(ledgerTime time.Time, epoch *protocol.Epoch, batch *protocol.Batch, outcomes []protocol.Outcome) {
	entryCount := -countAppliedDecisions(batch, outcomes)
	for _, outcome := range outcomes {
		if outcome.HasPosition() {
			entryCount++
		}
	}
	if entryCount > 0 {
		bucket := p[batch.Member].DrainUntil(ledgerTime, epoch.GetPeakRate(batch.Member))
		bucket.ChargeOperations(entryCount, batch.GetSizeBytes()*entryCount/len(outcomes))
		p[batch.Member] = bucket
	}
}

func (p peakBuckets) exceedsRate(now time.Time, epoch *protocol.Epoch, member protocol.MemberIndex) bool {
	bucket, isCharged := p[member]
	return isCharged && bucket.DrainUntil(now, epoch.GetPeakRate(member)).UsedBytes > float64(epoch.Parameters.ScaleLimit(producerPeakBurstBytes))
}

// selectBatches omits the batches of members that exceed their peak rate, except for governance actions.
func (p peakBuckets) selectBatches(now time.Time, epoch *protocol.Epoch, batches []*protocol.Batch) []*protocol.Batch {
	return slices.DeleteFunc(slices.Clone(batches), func(batch *protocol.Batch) bool {
		return p.exceedsRate(now, epoch, batch.Member) && batch.Key != epoch.Members[batch.Member].Keys.Administration
	})
}
