package outbox

import (
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The limits of the operations that are not terminal. Beyond them new attempts get ErrOverloaded.
// journal/admission-control.md has the reasons for the values.
const (
	maxBacklogCount     = 250_000
	maxBacklogSizeBytes = 128 << 20
	// This many pending governance actions of each member are exempt from every limit, so that payments
	// cannot keep a member from revoking or replacing a key.
	reservedGovernanceCount = 4

	// An operation is overdue after baseOverdueAge + 2 round trips.
	baseOverdueAge = 4 * time.Second
	// The backlog may take baseMaxDrainTime + 4 round trips to complete.
	baseMaxDrainTime = 5 * time.Second
	maxRoundTripTime = 600 * time.Millisecond
	// The delay counts only if 1 / overdueShareDivisor of the backlog is overdue, so that a few
	// operations that need resends cause no refusal.
	overdueShareDivisor = 32
	// A smaller backlog adds no noticeable load, and is too small to measure a rate.
	minRefusalCount = 64

	// The nodes count as saturated from a queueing delay of blocks of minSaturationDelay until
	// saturationHoldTime after the last one.
	minSaturationDelay = 100 * time.Millisecond
	saturationHoldTime = 10 * time.Second
	// Once saturation has caused a refusal, the backlog may take saturatedDrainTime + 2 round trips at
	// the mean completion rate of meanBucketCount buckets. While blocks are timely, that time rises to
	// baseMaxDrainTime within relaxationTime. A sudden end would let the whole overload in again.
	saturatedDrainTime = 2 * time.Second
	relaxationTime     = 30 * time.Second
	meanBucketCount    = 24
	// Without saturation, a finality lag beyond normalFinalityLag is a stall, which refusals do not
	// shorten. It extends the limits by at most maxStallAllowance.
	normalFinalityLag = 2 * time.Second
	maxStallAllowance = 5 * time.Second

	cohortDuration = 250 * time.Millisecond
	// The completion rate is the highest over any windowBucketCount consecutive buckets, so that a
	// short pause of finality does not look like lost capacity.
	bucketDuration    = 250 * time.Millisecond
	bucketCount       = 48
	windowBucketCount = 10
)

// cohort counts the unresolved records that were accepted at about the same time.
type cohort struct {
	startTime    time.Time
	count        int
	firstSegment uint32 // None of its records is in an earlier segment of the log.
}

// backlog measures the unresolved records. It reads no clock.
type backlog struct {
	maxCount, maxSizeBytes int

	count, sizeBytes int
	cohorts          []*cohort // Oldest first.
	roundTripTime    time.Duration
	// completions counts resolved records per bucket; the last one began at bucketStartTime.
	completions     [bucketCount]int
	bucketStartTime time.Time

	lastQueueingTime time.Time // When the queueing delay was last at minSaturationDelay.
	// isThrottled is set from a refusal during saturation until relaxationTime after lastQueueingTime.
	isThrottled bool
}

// networkDelays is what a node observes of the other nodes' load.
type networkDelays struct {
	queueing    time.Duration // Of recent blocks.
	finalityLag time.Duration // From the final block to the newest one.
}

func (b *backlog) addOperation(now time.Time, sizeBytes int, firstSegment uint32) *cohort {
	if len(b.cohorts) == 0 || now.Sub(b.cohorts[len(b.cohorts)-1].startTime) >= cohortDuration {
		b.cohorts = append(b.cohorts, &cohort{startTime: now, firstSegment: firstSegment})
	}
	newest := b.cohorts[len(b.cohorts)-1]
	newest.count++
	if firstSegment < newest.firstSegment {
		newest.firstSegment = firstSegment
	}
	b.count, b.sizeBytes = b.count+1, b.sizeBytes+sizeBytes
	return newest
}

func (b *backlog) removeOperation(from *cohort, sizeBytes int) {
	from.count--
	b.count, b.sizeBytes = b.count-1, b.sizeBytes-sizeBytes
}

func (b *backlog) deleteEmptyCohorts() {
	b.cohorts = slices.DeleteFunc(b.cohorts, func(candidate *cohort) bool { return candidate.count == 0 })
}

func (b *backlog) recordCommit(now time.Time, resolvedCount int, roundTripTime time.Duration) {
	b.deleteEmptyCohorts()
	b.roundTripTime = min(roundTripTime, maxRoundTripTime)
	b.advanceBuckets(now)
	b.completions[bucketCount-1] += resolvedCount
}

func (b *backlog) advanceBuckets(now time.Time) {
	if now.Sub(b.bucketStartTime) >= bucketCount*bucketDuration {
		b.completions, b.bucketStartTime = [bucketCount]int{}, now
	}
	for ; now.Sub(b.bucketStartTime) >= bucketDuration; b.bucketStartTime = b.bucketStartTime.Add(bucketDuration) {
		copy(b.completions[:], b.completions[1:])
		b.completions[bucketCount-1] = 0
	}
}

func (b *backlog) getPeakCompletionCount() int {
	peakCount, windowCount := 0, 0
	for index, count := range b.completions {
		if windowCount += count; index >= windowBucketCount {
			windowCount -= b.completions[index-windowBucketCount]
		}
		peakCount = max(peakCount, windowCount)
	}
	return peakCount
}

func (m *Machine) checkCapacity(count, sizeBytes int) error {
	return m.backlog.checkCapacity(m.blocked.count+count, m.blocked.sizeBytes+sizeBytes)
}

func (b *backlog) checkCapacity(count, sizeBytes int) error {
	if b.count+count > b.maxCount || b.sizeBytes+sizeBytes > b.maxSizeBytes {
		return fmt.Errorf("%w: its outbox is at the limit of %d operations or %d bytes", ErrOverloaded, b.maxCount, b.maxSizeBytes)
	}
	return nil
}

// checkDelay refuses if a new operation would wait too long. The first refusal needs a long queue.
// Saturated nodes lose capacity to such a queue, so the limit is then lower until they recover.
func (b *backlog) checkDelay(now time.Time, delays networkDelays) error {
	if delays.queueing >= minSaturationDelay {
		b.lastQueueingTime = now
	}
	timelyDuration := now.Sub(b.lastQueueingTime)
	if b.isThrottled = b.isThrottled && timelyDuration < relaxationTime; b.count < minRefusalCount {
		return nil
	}
	b.advanceBuckets(now)
	switch {
	case b.isThrottled:
		relaxation := timelyDuration / (relaxationTime / (baseMaxDrainTime - saturatedDrainTime))
		return b.checkMeanRate(saturatedDrainTime + 2*b.roundTripTime + relaxation)
	case timelyDuration >= saturationHoldTime:
		return b.checkOverdue(now, min(max(0, delays.finalityLag-normalFinalityLag), maxStallAllowance))
	}
	err := b.checkOverdue(now, 0)
	b.isThrottled = err != nil
	return err
}

// checkOverdue refuses if operations are already overdue, and a new one would wait too long at the
// best recent completion rate. Either condition alone also holds on a healthy network: the first while
// finality recovers from a crash, the second when a large file arrives at a quiet node.
func (b *backlog) checkOverdue(now time.Time, allowance time.Duration) error {
	overdueAge, overdueCount := baseOverdueAge+2*b.roundTripTime+allowance, 0
	for _, candidate := range b.cohorts {
		if now.Sub(candidate.startTime) < overdueAge {
			break
		}
		overdueCount += candidate.count
	}
	maxDrainTime := baseMaxDrainTime + 4*b.roundTripTime + allowance
	drainableCount := int(time.Duration(b.getPeakCompletionCount()) * maxDrainTime / (windowBucketCount * bucketDuration))
	if overdueCount*overdueShareDivisor < b.count || b.count <= drainableCount {
		return nil
	}
	return fmt.Errorf("%w: %d operations are waiting, %d of them for more than %s", ErrOverloaded, b.count, overdueCount, overdueAge.Round(time.Second))
}

// checkMeanRate admits operations at the rate at which they complete.
func (b *backlog) checkMeanRate(maxDrainTime time.Duration) error {
	completedCount := 0
	for _, count := range b.completions[bucketCount-meanBucketCount:] {
		completedCount += count
	}
	if b.count <= minRefusalCount+int(time.Duration(completedCount)*maxDrainTime/(meanBucketCount*bucketDuration)) {
		return nil
	}
	return fmt.Errorf("%w: the nodes are saturated, and %d waiting operations take more than %s", ErrOverloaded, b.count, maxDrainTime.Round(time.Second))
}

func (m *Machine) checkDelay() error {
	if m.config.IgnoresStalls {
		return nil
	}
	network := m.config.Network
	return m.backlog.checkDelay(m.config.GetTime(), networkDelays{
		queueing:    m.router.getStatus().queueingDelay,
		finalityLag: network.GetSlotTime(protocol.Slot(m.newestSlot.Load())).Sub(network.GetSlotTime(m.final.Checkpoint.Slot)),
	})
}

// getTypicalRoundTripTime returns the median over the connected producers, which a lying third
// cannot raise beyond an honest producer's.
func (m *Machine) getTypicalRoundTripTime() time.Duration {
	producers := m.config.Network.GetCurrentEpoch().Producers
	times := make([]time.Duration, 0, len(producers))
	for _, producer := range producers {
		if roundTripTime, isConnected := m.config.Peers.GetRoundTripTime(producer); isConnected {
			times = append(times, roundTripTime)
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2]
}
