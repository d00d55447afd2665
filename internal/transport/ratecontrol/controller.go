// Package ratecontrol finds the rate at which a node can send, from the queueing delay and the loss of its packets. It has
// no clock, goroutine or randomness: the caller passes a monotonic time. journal/decisions/network/datagram-rate-control.md has the measurements.
package ratecontrol

import (
	"math"
	"time"
)

// BytesPerMegabit converts Mbit/s to the unit of all rates in this package, bytes per second.
const BytesPerMegabit = 125_000

const (
	// A sample whose packets all waited for queueThreshold met a full link.
	queueThreshold = 10 * time.Millisecond
	// The node's own TCP bursts cause brief queues, to which it must not yield. So a queue lowers the rate only if it exceeds
	// maxTransientQueueDelay, lasts for maxTransientQueueDuration, or has overflowed below that delay within shallowBufferMemory.
	maxTransientQueueDelay    = 50 * time.Millisecond
	maxTransientQueueDuration = time.Second
	shallowBufferMemory       = time.Minute
	// Loss counts as an overflow from overflowQueueThreshold on, which covers buffers shorter than queueThreshold.
	overflowQueueThreshold = 3 * time.Millisecond
	// A queue that keeps growing beyond maxQueueDelay counts as heavy loss does.
	maxQueueDelay = 250 * time.Millisecond

	// Beside traffic that fills the queue, a controller claims contendedShare of the measured capacity, and at
	// least the rate at which reservedQueueBytes of its own wait in that queue.
	contendedShare     = 0.5
	reservedQueueBytes = 128 << 10
	// After an overflow, a shorter queue counts as minReservedDelay, since its buffer may not hold reservedQueueBytes.
	minReservedDelay = 80 * time.Millisecond
	// Each round trip with overflow loss multiplies the claim by one of the factors. It doubles per claimDoublingTime without.
	mildLossClaimFactor  = 0.8
	heavyLossClaimFactor = 0.6
	claimDoublingTime    = 10 * time.Second
	minClaim             = 0.01

	decreaseFactor    = 0.85
	minDecreaseFactor = 0.4

	// In each round trip, the rate grows by up to recoveryFactor until it reaches recoveryShare of the capacity. Above that it grows
	// by minSearchFactor at first, and by maxSearchFactor after searchDuration without congestion.
	recoveryFactor   = 1.25
	recoveryShare    = 0.7
	minSearchFactor  = 1.02
	maxSearchFactor  = 1.5
	searchDuration   = 15 * time.Second
	congestionMemory = 10 * time.Second
	// Messages that are too short to be limited by a path's rate cannot raise it. So from restoreDelay after a
	// congestion on, it doubles in each restoreDoublingTime of such use, up to its initial value.
	restoreDelay        = 2 * time.Second
	restoreDoublingTime = 4 * time.Second
)

// parameters are what distinguishes the controller of a path from that of all paths together.
type parameters struct {
	initialRate, minRate, maxRate float64
	// Only heavy loss lowers the claim below minMildLossClaim.
	minMildLossClaim float64
	minSampleBytes   int
}

// A path starts fast, because a producer sends to each relay so rarely that a slow start would never end.
var pathParameters = parameters{
	initialRate: 200 * BytesPerMegabit, minRate: BytesPerMegabit / 2, maxRate: 400 * BytesPerMegabit,
	minMildLossClaim: 0.05, minSampleBytes: 19_000,
}

var aggregateParameters = parameters{
	initialRate: 250 * BytesPerMegabit, minRate: 4 * BytesPerMegabit, maxRate: 10_000 * BytesPerMegabit,
	minMildLossClaim: 0.5, minSampleBytes: 76_000,
}

// Controller sets and enforces the rate of one path, or of all paths together. It is not safe for concurrent use.
type Controller struct {
	parameters
	// isLossShared is nil for a path.
	isLossShared func(now time.Duration) bool

	rate float64
	// capacity is the highest rate of delivery.
	capacity float64
	// claim scales the contended rate, as of claimLoweredAt.
	claim          float64
	claimLoweredAt time.Duration
	pacer          pacer

	samples  []*Sample // Oldest first. Only the last can be open.
	previous Sample    // The latest that was evaluated.

	loss        lossEstimate
	congestedAt time.Duration
	// Samples that started before overloadedAt raise no rate.
	overloadedAt time.Duration
	// overloadQueueDelay is the delay at the latest decrease for maxQueueDelay, until the queue has drained.
	overloadQueueDelay time.Duration
	// queueHistory has a bit for each of the latest samples, which is set if that met a queue.
	queueHistory uint8
	// drainedAt is the end of the latest sample without a queue.
	drainedAt          time.Duration
	shallowBufferUntil time.Duration
	// isPoliced means that the latest sample had heavy loss and no queue.
	isPoliced bool
}

func newController(limits parameters, isLossShared func(now time.Duration) bool) *Controller {
	return &Controller{
		parameters: limits, isLossShared: isLossShared,
		rate: limits.initialRate, claim: 1, congestedAt: -searchDuration, loss: newLossEstimate(),
	}
}

// NewPathController returns the controller for the packets to one peer.
func NewPathController() *Controller { return newController(pathParameters, nil) }

// NewAggregateController returns the controller for the packets to all peers, without which the node would compete as one
// flow per peer. Any peer can report false losses, so loss counts only if isLossShared reports that most paths have it.
func NewAggregateController(isLossShared func(now time.Duration) bool) *Controller {
	return newController(aggregateParameters, isLossShared)
}

func (c *Controller) isAggregate() bool { return c.isLossShared != nil }

// GetRate returns the pacing rate.
func (c *Controller) GetRate() float64 { return c.rate }

// RaiseRate sets the pacing rate to at least rate.
func (c *Controller) RaiseRate(rate float64) { c.rate = min(max(c.rate, rate), c.maxRate) }

// IsThrottled reports whether loss without a queue, as behind a policer, has lowered the rate as far as it can.
func (c *Controller) IsThrottled() bool { return c.rate <= c.minRate && c.isPoliced }

// IsCongested reports whether packets met a full link within congestionMemory.
func (c *Controller) IsCongested(now time.Duration) bool { return now < c.congestedAt+congestionMemory }

// UpdateRate evaluates the samples whose packets are all acknowledged or lost.
func (c *Controller) UpdateRate(now time.Duration) {
	for len(c.samples) > 0 && c.isSampleResolved(c.samples[0], now) && (len(c.samples) > 1 || c.isSampleComplete(c.samples[0], now)) {
		sample := c.samples[0]
		c.samples[0], c.samples = nil, c.samples[1:]
		if !sample.hasQueueDelay {
			continue // An outage dropped every packet or every acknowledgment, which says nothing about the rate.
		}
		if sample.queueDelay < queueThreshold {
			c.drainedAt = sample.lastSentAt
		}
		if !c.isAggregate() && !c.isPoliced && !sample.isRateLimited && sample.maxQueueDelay < queueThreshold && now > c.congestedAt+restoreDelay {
			factor := math.Exp2(float64(sample.startedAt-c.previous.startedAt) / float64(restoreDoublingTime))
			c.RaiseRate(min(c.rate*factor, c.initialRate))
		}
		if sample.sentBytes >= c.minSampleBytes {
			c.evaluateSample(sample, now)
		}
		c.loss.updateRandomLoss(sample, c.mayHaveOverflowed(sample) || c.mayHaveOverflowed(&c.previous), now)
		c.previous = *sample
	}
}

// evaluateSample derives the new rate from the rate at which sample was sent. The samples of one round trip thus do not compound.
func (c *Controller) evaluateSample(sample *Sample, now time.Duration) {
	// overloadRatio is the rate at which the bottleneck received bytes, over the rate at which it sent them.
	overloadRatio := 1.0
	if interval := sample.startedAt - c.previous.startedAt; c.previous.sentBytes >= c.minSampleBytes {
		overloadRatio = max(decreaseFactor, 1+float64(sample.queueDelay-c.previous.queueDelay)/float64(interval))
		if interval >= sampleDuration/2 {
			c.capacity = max(c.capacity, float64(c.previous.deliveredBytes)/interval.Seconds()/max(1, overloadRatio))
		}
	}
	level := c.loss.classifySample(sample, now)
	if level != noLoss && c.isAggregate() && (sample.queueDelay < overflowQueueThreshold || !c.isLossShared(now)) {
		level = noLoss
	}
	if c.queueHistory <<= 1; sample.queueDelay >= overflowQueueThreshold {
		c.queueHistory |= 1
	}
	if c.isAggregate() && c.queueHistory == 1 {
		return // By chance, all peers of one sample can be slow or Byzantine.
	}
	if level != noLoss && sample.lostCount > 0 && sample.maxQueueDelay < maxTransientQueueDelay {
		c.shallowBufferUntil = now + shallowBufferMemory
	}
	c.isPoliced = level == heavyLoss && sample.queueDelay < overflowQueueThreshold
	canIncrease := sample.minDuration >= sampleDuration/2 && sample.isRateLimited && c.previous.isRateLimited &&
		sample.startedAt >= c.overloadedAt && sample.startedAt-c.previous.lastSentAt < sampleDuration+c.getTransmissionTime(maxPacketSizeBytes)

	switch {
	case level == heavyLoss || sample.queueDelay > max(maxQueueDelay, c.overloadQueueDelay*9/8):
		c.lowerClaim(sample, now, heavyLossClaimFactor, minClaim)
		deliveredRate := sample.rate * (1 - sample.getLossRatio()) / max(1, overloadRatio)
		c.rate = min(c.rate, max(c.getContendedRate(sample, now), decreaseFactor*deliveredRate))
		c.overloadedAt, c.overloadQueueDelay, c.congestedAt = now, sample.queueDelay, now
	case level == noLoss && c.hasTransientQueue(sample, now):
		c.congestedAt = now
	case level == mildLoss || sample.queueDelay >= queueThreshold:
		if level == mildLoss {
			c.lowerClaim(sample, now, mildLossClaimFactor, c.minMildLossClaim)
		}
		contendedRate := c.getContendedRate(sample, now)
		c.rate = min(c.rate, max(contendedRate, sample.rate*max(minDecreaseFactor, decreaseFactor/overloadRatio)))
		if canIncrease && level == noLoss {
			c.rate = max(c.rate, min(contendedRate, sample.rate*recoveryFactor))
		}
		c.congestedAt = now
	default:
		if c.overloadQueueDelay = 0; canIncrease {
			c.rate = max(c.rate, sample.rate*c.getIncreaseFactor(sample, now)/max(1, overloadRatio))
		}
	}
	c.rate = min(max(c.rate, c.minRate), c.maxRate)
}

func (c *Controller) hasTransientQueue(sample *Sample, now time.Duration) bool {
	return sample.queueDelay >= queueThreshold && sample.queueDelay < maxTransientQueueDelay &&
		sample.startedAt-c.drainedAt < maxTransientQueueDuration && now >= c.shallowBufferUntil
}

func (c *Controller) getClaim(now time.Duration) float64 {
	return min(1, c.claim*math.Exp2(float64(now-c.claimLoweredAt)/float64(claimDoublingTime)))
}

// lowerClaim has an effect at most once per round trip.
func (c *Controller) lowerClaim(sample *Sample, now time.Duration, factor, lowestClaim float64) {
	if claim := c.getClaim(now); sample.startedAt >= c.claimLoweredAt {
		c.claim, c.claimLoweredAt = min(claim, max(claim*factor, lowestClaim)), now
	}
	c.loss.forgetRecentLoss()
}

// getContendedRate returns the rate below which a queue causes no decrease. Loss-based TCP keeps a queue full, so
// a sender that always yielded to queues would get nothing beside it, and one that never did would leave it nothing.
func (c *Controller) getContendedRate(sample *Sample, now time.Duration) float64 {
	claim, queueDelay := c.getClaim(now), max(sample.queueDelay, queueThreshold)
	if claim < 1 {
		queueDelay = max(queueDelay, minReservedDelay)
	}
	return claim * max(contendedShare*c.capacity, reservedQueueBytes/queueDelay.Seconds())
}

func (c *Controller) getIncreaseFactor(sample *Sample, now time.Duration) float64 {
	progress := min(1, float64(now-c.congestedAt)/float64(searchDuration))
	return max(min(recoveryShare*c.capacity/sample.rate, recoveryFactor), minSearchFactor+(maxSearchFactor-minSearchFactor)*progress*progress)
}
