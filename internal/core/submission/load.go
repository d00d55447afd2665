package submission

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// journal/queue-delay-admission.md has the reasons for these values.
const (
	// Above busyQueueDelay, late blocks are probably due to load, and further copies would become duplicates.
	busyQueueDelay = 30 * time.Millisecond
	// A limit begins above startQueueDelay, which large blocks alone do not reach. It then aims at targetQueueDelay.
	startQueueDelay  = 110 * time.Millisecond
	targetQueueDelay = 75 * time.Millisecond
	// The limit is the observed load times 1 + (targetQueueDelay - delay) / correctionTime, and at least times minLoadFactor.
	correctionTime = 300 * time.Millisecond
	minLoadFactor  = 0.25
	// limitHoldTime is how long the limit outlasts the last excess.
	limitHoldTime = 3 * time.Second
	// loadTimeConstant is that of the moving average of each member's load.
	loadTimeConstant = 2 * time.Second
	// operationCost is the work of one operation besides its bytes, in bytes.
	operationCost = 500
	// defaultMinCapacity is about 10,000 transfers per second. Every supported machine carries that, so a
	// queue at a lower load has a cause that refusals do not remove, such as a pause.
	defaultMinCapacity = 10_000_000
	// A load of up to peakLoadFactor times that, the required peak, is limited only by a persistent queue. The factor
	// falls to 1 between toleratedExcessTime, which one pause or long merge causes, and maxExcessTime.
	peakLoadFactor      = 4.5
	toleratedExcessTime = time.Second
	maxExcessTime       = 2 * time.Second
	// The excess time shrinks excessDecayDivisor times slower than it grows.
	excessDecayDivisor = 3
	// minCostPerSecond is the load that every member may always add.
	minCostPerSecond   = 10_000
	loadUpdateInterval = 50 * time.Millisecond
)

// GetCost returns the load that operations of sizeBytes in total put on every node.
func GetCost(operationCount, sizeBytes int) int { return operationCount*operationCost + sizeBytes }

// Allowance is what a member's node may admit.
type Allowance struct {
	// Until LimitedUntil, the network is overloaded, and the member's fair share is CostPerSecond.
	LimitedUntil  time.Time
	CostPerSecond float64
	// Until OverQuotaUntil, the member has used up its byte quota.
	OverQuotaUntil time.Time
	// QueueDelay is the measurement behind the limit.
	QueueDelay time.Duration
}

// loadMeter is what recent blocks show of the network's load.
type loadMeter struct {
	// memberLoads has the cost per second of each member, as of updatedAt.
	memberLoads []float64
	updatedAt   time.Time
	// excessTime is how long the queue delay has recently been above startQueueDelay.
	excessTime time.Duration
	// meanShare is a moving average of the share of their limits that blocks use.
	meanShare int
	// reports has the latest header of each of the most recent producers, oldest first.
	reports []*protocol.Header
}

func (m *loadMeter) recordBlock(network *protocol.Network, block *protocol.Block, limits BlockLimits) {
	epoch := network.GetCurrentEpoch()
	m.memberLoads = append(m.memberLoads, make([]float64, max(0, len(epoch.Members)-len(m.memberLoads)))...)
	for _, batch := range block.Batches {
		if int(batch.Member) < len(m.memberLoads) {
			m.memberLoads[batch.Member] += float64(GetCost(len(batch.Operations), len(batch.Encoded))) / loadTimeConstant.Seconds()
		}
	}
	const averagedBlockCount = 16
	m.meanShare += (measureBlock(block).getShare(limits) - m.meanShare) / averagedBlockCount
	m.reports = append(slices.DeleteFunc(m.reports, func(report *protocol.Header) bool { return report.Producer == block.Producer }), block.Header)
	m.reports = m.reports[max(0, len(m.reports)-2*countFaultyProducers(epoch)-1):]
}

// recordQueueDelay records that the queue delay has been delay for duration.
func (m *loadMeter) recordQueueDelay(delay, duration time.Duration) {
	if delay > startQueueDelay {
		m.excessTime = min(maxExcessTime, m.excessTime+duration)
	} else {
		m.excessTime = max(0, m.excessTime-duration/excessDecayDivisor)
	}
}

// getMinCapacity returns the total cost per second that is currently allowed at any queue delay.
func (r *Router) getMinCapacity() float64 {
	tolerance := min(1, (maxExcessTime-r.load.excessTime).Seconds()/(maxExcessTime-toleratedExcessTime).Seconds())
	return cmp.Or(r.config.MinCapacity, defaultMinCapacity) * max(1, peakLoadFactor*tolerance)
}

// areBlocksFilling reports whether recent blocks are more than half full. A third of the producers cannot cause that.
func (m *loadMeter) areBlocksFilling() bool { return m.meanShare > wholeShare/2 }

func countFaultyProducers(epoch *protocol.Epoch) int { return (len(epoch.Producers) - 1) / 3 }

// getReportedDelay returns a queue delay that at least one honest producer has recently reported.
func (r *Router) getReportedDelay(now time.Time) time.Duration {
	var delaysMs []uint16
	for _, report := range r.load.reports {
		if now.Sub(r.config.Network.GetSlotTime(report.Slot)) < protocol.MaxFinalityLag {
			delaysMs = append(delaysMs, report.QueueDelayMs)
		}
	}
	index := len(delaysMs) - 1 - countFaultyProducers(r.epoch)
	if index < 0 {
		return 0
	}
	slices.Sort(delaysMs)
	return time.Duration(delaysMs[index]) * time.Millisecond
}

// getFullBlockDelay returns how long the node's batches wait for room in a block, beyond one resend. It is
// scaled to a queue delay, which each of the steps to finality repeats.
func (r *Router) getFullBlockDelay() (delay time.Duration) {
	const resendTime, stepCount = time.Second, 8
	if !r.load.areBlocksFilling() {
		return 0
	}
	for _, awaited := range r.dispatches {
		if len(awaited.attempts) > 0 && awaited.lacksRoom {
			delay = max(delay, r.history.getStartTime(awaited.attempts[0].slot).Sub(awaited.createdAt)-resendTime)
		}
	}
	return delay / stepCount
}

// updateAllowance scales the observed load by the queue delay's distance from its target, and divides it fairly.
func (r *Router) updateAllowance(now time.Time) {
	elapsed := now.Sub(r.load.updatedAt)
	if elapsed < loadUpdateInterval && r.queueDelay <= r.allowance.QueueDelay {
		return
	}
	r.load.updatedAt = now
	r.load.recordQueueDelay(r.allowance.QueueDelay, elapsed)
	decay := math.Exp(-elapsed.Seconds() / loadTimeConstant.Seconds())
	for member := range r.load.memberLoads {
		r.load.memberLoads[member] = math.Floor(r.load.memberLoads[member] * decay)
	}
	delay := max(r.queueDelay, r.getReportedDelay(now), r.getFullBlockDelay())
	r.allowance.QueueDelay = delay
	if delay > startQueueDelay || (delay > targetQueueDelay && now.Before(r.allowance.LimitedUntil)) {
		r.allowance.LimitedUntil = now.Add(limitHoldTime)
	}
	if now.Before(r.allowance.LimitedUntil) {
		factor := max(minLoadFactor, 1+(targetQueueDelay-delay).Seconds()/correctionTime.Seconds())
		r.allowance.CostPerSecond = max(minCostPerSecond, computeFairShare(r.load.memberLoads, factor, r.getMinCapacity()))
	}
}

// computeFairShare returns the limit per member that multiplies the sum of loads by factor, but leaves at least
// minTotal, at the expense of the highest ones. With a factor above 1, it lets the highest load grow by that factor.
func computeFairShare(loads []float64, factor, minTotal float64) float64 {
	var total, highest float64
	for _, load := range loads {
		total, highest = total+load, max(highest, load)
	}
	if total == 0 {
		return minTotal
	}
	factor = max(factor, minTotal/total)
	remaining := total * factor
	for index, load := range slices.Sorted(slices.Values(loads)) {
		if share := remaining / float64(len(loads)-index); share < load {
			return share
		}
		remaining -= load
	}
	return highest * factor
}

func (r *Router) isBusy() bool { return r.allowance.QueueDelay > busyQueueDelay }
