package ratecontrol

import "time"

const (
	// MaxRandomLossRatio is the highest loss of a supported path. The estimate starts there, and never exceeds it.
	MaxRandomLossRatio = 0.05
	// The estimate of the random loss covers the latest averagedPacketCount packets, and its initial value counts as priorPacketCount.
	averagedPacketCount = 2000
	priorPacketCount    = 50
	// noiseFactor covers the error of an average.
	noiseFactor = 1.5
	// Loss is mild if, over about recentLossPacketCount packets that met a queue, it exceeds
	// noiseFactor times the random loss by mildLossMargin.
	recentLossPacketCount = 400
	mildLossMargin        = 0.01
	// A sample is lossy if it exceeds noiseFactor times the random loss by heavyLossMargin, with at least minLostCount packets.
	heavyLossMargin = 0.08
	minLostCount    = 3
	// Loss is heavy once the moving average of lossy samples exceeds heavyLossShare. That takes three in a row with
	// a queue, or five without, as behind a policer. An outage makes at most two samples lossy: its first and its last.
	heavyLossShare       = 0.45
	queuedSampleWeight   = 1.0 / 4
	unqueuedSampleWeight = 1.0 / 8
	overflowMemory       = 5 * time.Second
)

type lossLevel int

const (
	noLoss lossLevel = iota
	mildLoss
	heavyLoss
)

// lossAverage is the loss ratio of about the latest averagedPacketCount packets.
type lossAverage struct {
	ratio       float64
	packetCount int
}

func (a *lossAverage) addSample(sample *Sample) {
	a.packetCount = min(a.packetCount+sample.resolvedCount, max(averagedPacketCount, sample.resolvedCount))
	a.ratio += (sample.getLossRatio() - a.ratio) * float64(sample.resolvedCount) / float64(a.packetCount)
}

// lossEstimate separates the loss that a path has at any rate from the loss that congestion causes.
type lossEstimate struct {
	random, total  lossAverage
	recentRatio    float64
	lossyShare     float64
	overflowsUntil time.Duration
}

func newLossEstimate() lossEstimate {
	prior := lossAverage{ratio: MaxRandomLossRatio, packetCount: priorPacketCount}
	return lossEstimate{random: prior, total: prior}
}

func (e *lossEstimate) getToleratedRatio() float64 {
	return noiseFactor * min(e.random.ratio, MaxRandomLossRatio)
}

// updateRandomLoss lets any sample lower the estimate, but only one without a sign of congestion raise it.
func (e *lossEstimate) updateRandomLoss(sample *Sample, hasQueue bool, now time.Duration) {
	if e.total.addSample(sample); !hasQueue && now >= e.overflowsUntil && e.lossyShare < queuedSampleWeight {
		e.random.addSample(sample)
	}
	e.random.ratio = min(e.random.ratio, noiseFactor*e.total.ratio)
}

func (e *lossEstimate) classifySample(sample *Sample, now time.Duration) lossLevel {
	hasQueue, lossRatio := sample.queueDelay >= overflowQueueThreshold, sample.getLossRatio()
	isLossy := sample.lostCount >= minLostCount && lossRatio > e.getToleratedRatio()+heavyLossMargin
	weight, queuedLossRatio := unqueuedSampleWeight, 0.0
	if hasQueue {
		weight, queuedLossRatio = queuedSampleWeight, lossRatio
	}
	if e.lossyShare *= 1 - weight; isLossy {
		e.lossyShare += weight
	}
	e.recentRatio += (queuedLossRatio - e.recentRatio) * min(1, float64(sample.resolvedCount)/recentLossPacketCount)
	hasMildLoss := hasQueue && e.recentRatio > e.getToleratedRatio()+mildLossMargin
	hasHeavyLoss := isLossy && e.lossyShare > heavyLossShare
	if hasMildLoss || hasHeavyLoss || (hasQueue && isLossy) {
		e.overflowsUntil = now + overflowMemory
	}
	switch {
	case hasHeavyLoss:
		return heavyLoss
	case hasMildLoss:
		return mildLoss
	}
	return noLoss
}

// forgetRecentLoss follows a response to loss, so that one overflow causes no second response.
func (e *lossEstimate) forgetRecentLoss() { e.recentRatio = min(e.recentRatio, e.random.ratio) }

// GetRandomLossRatio returns the share of the packets that are lost while the path has no queue.
func (c *Controller) GetRandomLossRatio() float64 {
	return min(c.loss.random.ratio, MaxRandomLossRatio)
}

// HasOverflowLoss reports whether a full queue has dropped packets within overflowMemory.
func (c *Controller) HasOverflowLoss(now time.Duration) bool { return now < c.loss.overflowsUntil }
