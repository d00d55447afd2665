package submission

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The network's backlog is the cost that is admitted and not final. Its window is what the network finalizes in the
// base latency, queueTime and pacingTime. journal/decisions/submission/admission-window.md has the reasons for these values.
const (
	// queueTime is how much longer than the base latency an operation waits in a lasting overload.
	queueTime = 1300 * time.Millisecond
	// The window's free part is admitted over pacingTime, at minGain to maxGain times the service rate. Commits come
	// in bursts, which the admissions would otherwise repeat.
	pacingTime = 1200 * time.Millisecond
	minGain    = 0.6
	maxGain    = 1.3

	// defaultMinCapacity is a fifth of the default capacity, and scales with a higher one. Every machine of the
	// network carries that, so a backlog at a lower load has a cause that refusals do not remove.
	defaultMinCapacity = 10_000_000
	// Only an overload reveals the capacity. Before one, the window assumes headroomFactor times the service rate,
	// and at least nine tenths of the governed capacity. The node's own cores say nothing about those of the signers.
	headroomFactor = 1.5
	peakLoadFactor = 4.5
	// growthTime is how long blocks need to grow after a step. The load above the default capacity waits for that, which is no overload.
	growthTime = 2 * time.Second
	// An overload disproves the assumed capacity. Its service rate starts at no less than initialShare of it.
	initialShare = 0.6
	// An overload ends limitHoldTime after the window's usage was last above lastingUsage. Members that obey
	// their limits keep the usage below 1.
	lastingUsage  = 0.75
	limitHoldTime = 2 * time.Second

	// A member's baseline is its mean load while the window's usage is below maxBaselineUsage. It keeps baselineFactor
	// times that while Byzantine producers could be the cause of an overload.
	maxBaselineUsage = 0.5
	baselineFactor   = 1.5
	// Honest blocks confirm a true overload within confirmationTime. After that, an unconfirmed one is a load within the required
	// rate, which is limited only once the checkpoint is older than maxUnconfirmedLag. Attacks on large transfers cause less.
	confirmationTime  = 2 * time.Second
	maxUnconfirmedLag = 7 * time.Second
	// Large transfers can overload machines within the required rate. New checkpoints that are older than maxCommitLag for
	// minCommitLagTime confirm that. An attack or a stall delays a checkpoint, but the next one is then recent.
	maxCommitLag     = 5500 * time.Millisecond
	minCommitLagTime = time.Second
	// maxCorrectionFactor bounds estimateTotal, because the other members may not share the node's step.
	maxCorrectionFactor = 3

	admissionTimeConstant    = 500 * time.Millisecond
	serviceTimeConstant      = 3 * time.Second
	baselineTimeConstant     = 10 * time.Second
	baselineRiseTimeConstant = 2 * time.Second
	allowanceUpdateInterval  = 50 * time.Millisecond
)

// Allowance is what a member's node may admit.
type Allowance struct {
	// Until LimitedUntil, the network is overloaded, and the member's fair share is CostPerSecond.
	LimitedUntil  time.Time
	CostPerSecond float64
	// AdmittedPerSecond is the cost that the node has recently admitted.
	AdmittedPerSecond float64
	// Until OverQuotaUntil, the member has used up its byte quota.
	OverQuotaUntil time.Time
	// DrainTime is how long the node's own operations still wait for blocks, or zero unless that is a reason to refuse more.
	DrainTime time.Duration
	// WindowUsage is the part of the window that the backlog and the current load take. An overload begins above 1.
	WindowUsage float64
	// QueueDelay is the node's own, or that of more than a third of the producers if it is higher.
	QueueDelay time.Duration
	// DistanceDelay is the part of a checkpoint's age that unusually distant producers cause.
	DistanceDelay time.Duration
}

// admissionWindow is the state behind an Allowance.
type admissionWindow struct {
	// serviceRate is a moving average of the network's final cost per second, as of finalizedAt.
	serviceRate float64
	finalizedAt time.Time
	// admissionRate and baseline are moving averages of the node's cost per second. It has admitted addedCost since updatedAt.
	admissionRate, baseline, addedCost float64
	updatedAt                          time.Time
	// isConfirmed is set once honest producers' blocks have shown the current overload, which began at startedAt.
	isConfirmed bool
	startedAt   time.Time
	// Every commit from laggingSince to finalizedAt exceeded maxCommitLag. It is zero if the latest did not.
	laggingSince time.Time
}

// recordCommitLag takes the age of a new checkpoint, and reports whether the lag has lasted for minCommitLagTime.
func (w *admissionWindow) recordCommitLag(now time.Time, finalAge time.Duration) bool {
	if finalAge <= maxCommitLag {
		w.laggingSince = time.Time{}
	} else if w.laggingSince.IsZero() {
		w.laggingSince = now
	}
	return !w.laggingSince.IsZero() && now.Sub(w.laggingSince) >= minCommitLagTime
}

func (w *admissionWindow) updateAverages(now time.Time, finalizedCost float64, isBaseline bool) {
	elapsed, serviceTime := now.Sub(w.updatedAt), now.Sub(w.finalizedAt)
	w.admissionRate = updateAverage(w.admissionRate, w.addedCost/elapsed.Seconds(), elapsed, admissionTimeConstant)
	w.updatedAt, w.addedCost = now, 0
	if isBaseline {
		w.baseline = max(updateAverage(w.baseline, w.admissionRate, elapsed, baselineTimeConstant), updateAverage(w.baseline, w.admissionRate, elapsed, baselineRiseTimeConstant))
	}
	if finalizedCost > 0 { // A rate that fell between commits would amplify the backlog's oscillation.
		w.serviceRate = updateAverage(w.serviceRate, finalizedCost/serviceTime.Seconds(), serviceTime, serviceTimeConstant)
		w.finalizedAt = now
	}
}

// updateAllowance divides the free part of the window fairly among the members, if their load exceeds it.
func (r *Router) updateAllowance(now time.Time) {
	window, allowance := &r.window, &r.allowance
	elapsed := now.Sub(window.updatedAt)
	if elapsed < allowanceUpdateInterval {
		allowance.QueueDelay = max(allowance.QueueDelay, r.queueDelay)
		return
	}
	wasOverloaded := now.Before(allowance.LimitedUntil)
	finalizedCost, visibleBacklog := r.load.advanceFinality(r.final.Slot, r.config.Network.GetSlotAt(now.Add(-protocol.MaxFinalityLag)))
	r.updateOwnBacklog(now, window.addedCost, elapsed)
	window.updateAverages(now, finalizedCost, !wasOverloaded && allowance.WindowUsage < maxBaselineUsage)
	reportedDelay := r.getCredibleDelay()
	allowance.QueueDelay, allowance.AdmittedPerSecond = max(r.queueDelay, r.getReportedDelay()), window.admissionRate

	visibleLoad, baseLatency, oneWayDelay := r.sampleBlocks()
	allowance.DistanceDelay = computeDistanceDelay(oneWayDelay)
	visibleBacklog += visibleLoad * max(0, now.Sub(r.history.getStartTime(r.newestSlot))).Seconds()
	meanLoad := r.load.decayLoads(elapsed)
	ownShare := max(1, r.load.memberLoads[r.config.Self]) / max(1, meanLoad)
	load, backlog := estimateTotal(visibleLoad, window.admissionRate, ownShare), estimateTotal(visibleBacklog, r.getPendingCost(), ownShare)

	capacityRatio := float64(r.epoch.Parameters.GetCapacity()) / protocol.DefaultCapacityPerSecond
	minCapacity, capacity := cmp.Or(r.config.MinCapacity, defaultMinCapacity)*max(1, capacityRatio), window.serviceRate
	if load > minCapacity && r.getTrimmedLoad(protocol.MaxBatchSizeBytes) > minCapacity {
		r.uploadMargin.recordHighLoad(now)
	}
	if r.updateLinkState(now, reportedDelay); r.links.isSaturated {
		minCapacity /= saturatedCapacityDivisor
	}
	windowSeconds := (baseLatency + queueTime + pacingTime).Seconds()
	if !wasOverloaded {
		capacity = max(headroomFactor*capacity, max(1, peakLoadFactor*min(1, capacityRatio))*minCapacity)
	} else if r.links.isSaturated {
		windowSeconds += fullLinkLatency.Seconds()
	}
	windowCost := max(1, capacity*windowSeconds)
	if !wasOverloaded && capacityRatio > 1 {
		windowCost += peakLoadFactor * minCapacity * (1 - 1/capacityRatio) * growthTime.Seconds()
	}
	getUsage := func(backlog, load float64) float64 { return (backlog + load*pacingTime.Seconds()) / windowCost }
	allowance.WindowUsage = getUsage(backlog, load)
	// While finality keeps up, resent operations have only met a slow producer, and do not stand for other members'.
	finalAge := now.Sub(r.config.Network.GetSlotTime(r.final.Slot))
	hasLastingLag := finalizedCost > 0 && window.recordCommitLag(now, finalAge)
	if !wasOverloaded && allowance.WindowUsage > 1 && finalAge < baseLatency+queueTime/2 {
		allowance.WindowUsage = getUsage(estimateTotal(visibleBacklog, r.getPendingCost()-r.getResentCost(), ownShare), load)
	}
	switch {
	case !wasOverloaded && load > minCapacity && allowance.WindowUsage > 1:
		window.serviceRate, window.finalizedAt, window.isConfirmed = max(window.serviceRate, initialShare*capacity), now.Add(-baseLatency), false
		window.startedAt, allowance.LimitedUntil = now, now.Add(limitHoldTime)
	case !wasOverloaded:
		return
	case meanLoad > minCapacity && getUsage(visibleBacklog, meanLoad) > lastingUsage, r.hasLinkBacklog(now):
		allowance.LimitedUntil = now.Add(limitHoldTime)
	}

	limit := max(minCapacity, minGain*window.serviceRate, min(maxGain*window.serviceRate, (windowCost-backlog)/pacingTime.Seconds()))
	if reportedDelay.Milliseconds() >= SaturatedQueueDelayMs {
		limit = max(minCapacity, drainGain*window.serviceRate)
	}
	// The members' moving averages lag a step. A node that takes no part in it cannot assume that all others do.
	growth := max(1, min(load/max(1, meanLoad), window.admissionRate/max(1, baselineFactor*window.baseline)))
	allowance.CostPerSecond = growth * computeFairShare(r.load.memberLoads, limit/growth)
	if r.links.isSaturated {
		allowance.CostPerSecond = r.limitToOwnBacklog(now, allowance.CostPerSecond, windowSeconds)
	}
	const meanTransferBytes = 500 // The required rate alone confirms no overload, whatever the size of its transfers.
	const largeTransferFactor = 1.5
	cappedLoad := r.getTrimmedLoad(meanTransferBytes)
	window.isConfirmed = window.isConfirmed || r.links.isSaturated || cappedLoad > minCapacity ||
		(hasLastingLag && r.getTrimmedLoad(protocol.MaxBatchSizeBytes) > largeTransferFactor*cappedLoad)
	if !window.isConfirmed {
		allowance.CostPerSecond = max(allowance.CostPerSecond, baselineFactor*window.baseline)
		if now.Sub(window.startedAt) > confirmationTime && finalAge < maxUnconfirmedLag {
			allowance.CostPerSecond = max(allowance.CostPerSecond, baselineFactor*window.admissionRate)
		}
	}
}

// estimateTotal corrects a total that blocks show, which lags a step by their delay, with the node's own part of it.
func estimateTotal(visibleTotal, ownPart, ownShare float64) float64 {
	return min(max(visibleTotal, ownPart/ownShare), maxCorrectionFactor*visibleTotal)
}

// getPendingCost returns the cost of the node's operations that wait for the network.
func (r *Router) getPendingCost() float64 {
	if len(r.oldInclusions) > 0 { // Their resends have their own pace, and new operations pass them.
		return 0
	}
	pending := r.trackedUsage.addLimits(r.newUsage)
	for _, handle := range r.unsent { // Both sums have these.
		pending = pending.subtractLimits(handle.usage)
	}
	return pending.getCost()
}

// getResentCost returns the cost of the node's operations that a block has omitted, or whose block is overdue.
func (r *Router) getResentCost() (cost float64) {
	for _, awaited := range slices.Concat(r.dispatches, r.resends) {
		if awaited.roundCount > 0 {
			cost += awaited.usage.getCost()
		}
	}
	return cost
}

// computeFairShare returns the limit per member that lowers the sum of loads to totalLimit, at the expense of the
// highest ones. If the sum is lower, it lets the highest load grow in proportion.
func computeFairShare(loads []float64, totalLimit float64) float64 {
	remaining := totalLimit
	for index, load := range slices.Sorted(slices.Values(loads)) {
		if share := remaining / float64(len(loads)-index); share < load {
			return share
		}
		remaining -= load
	}
	if remaining == totalLimit {
		return totalLimit
	}
	return slices.Max(loads) * totalLimit / (totalLimit - remaining)
}
