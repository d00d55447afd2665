package ratecontrol

import "time"

const (
	// A sample that has parameters.minSampleBytes ends after sampleDuration, and any other after maxSampleDuration. In a
	// new burst the duration doubles from minSampleDuration, so that a short burst also shows how its queue grows.
	minSampleDuration = 4 * time.Millisecond
	sampleDuration    = 20 * time.Millisecond
	maxSampleDuration = 500 * time.Millisecond
	// An aggregate sample waits for its slowest peer for maxFeedbackDelay, or for half of that if another peer has seen no queue.
	maxFeedbackDelay = 2 * time.Second
)

// Sample describes the packets that were sent in one interval. Each of them needs one call of RecordOutcome or DiscardPacket.
type Sample struct {
	minDuration               time.Duration
	startedAt, lastSentAt     time.Duration
	rate                      float64
	isRateLimited             bool
	sentBytes, deliveredBytes int
	unresolvedCount           int
	resolvedCount, lostCount  int
	// queueDelay is the minimum over the packets. Neither jitter nor a peer's false report can raise it above an honest peer's.
	queueDelay    time.Duration
	hasQueueDelay bool
	maxQueueDelay time.Duration
}

// RecordQueueDelay reports how long one packet of s waited in queues.
func (s *Sample) RecordQueueDelay(delay time.Duration) {
	s.maxQueueDelay = max(s.maxQueueDelay, delay)
	if !s.hasQueueDelay || delay < s.queueDelay {
		s.queueDelay, s.hasQueueDelay = delay, true
	}
}

// RecordOutcome reports that one packet of s was acknowledged or lost.
func (s *Sample) RecordOutcome(sizeBytes int, isLost bool) {
	s.unresolvedCount--
	s.resolvedCount++
	if isLost {
		s.lostCount++
	} else {
		s.deliveredBytes += sizeBytes
	}
}

// DiscardPacket reports that the outcome of one packet of s will remain unknown.
func (s *Sample) DiscardPacket() { s.unresolvedCount-- }

func (s *Sample) getLossRatio() float64 {
	return float64(s.lostCount) / float64(max(1, s.resolvedCount))
}

// mayHaveOverflowed reports whether a queue can have dropped packets of sample. A large sample can fill an empty queue by itself.
func (c *Controller) mayHaveOverflowed(sample *Sample) bool {
	return sample.queueDelay >= overflowQueueThreshold ||
		(sample.sentBytes >= c.minSampleBytes && sample.maxQueueDelay >= overflowQueueThreshold)
}

func (c *Controller) isSampleResolved(sample *Sample, now time.Duration) bool {
	timeout := maxFeedbackDelay
	if sample.hasQueueDelay && sample.queueDelay < overflowQueueThreshold {
		timeout /= 2
	}
	return sample.unresolvedCount == 0 || (c.isAggregate() && now-sample.lastSentAt >= timeout)
}

func (c *Controller) isSampleComplete(sample *Sample, now time.Duration) bool {
	duration := now - sample.startedAt
	return duration >= maxSampleDuration || (duration >= sample.minDuration && sample.sentBytes >= c.minSampleBytes)
}

// RecordPacket charges a packet to the pacer, and returns its sample. isDecisive is true for the one packet
// of a sample with which that becomes large enough to change the rate.
func (c *Controller) RecordPacket(now time.Duration, sizeBytes int) (sample *Sample, isDecisive bool) {
	c.pacer.balanceBytes -= float64(sizeBytes)
	if len(c.samples) == 0 || c.isSampleComplete(c.samples[len(c.samples)-1], now) {
		minDuration := min(max(now-c.pacer.idleAt, minSampleDuration), sampleDuration)
		c.samples = append(c.samples, &Sample{startedAt: now, minDuration: minDuration, rate: c.rate})
	}
	sample = c.samples[len(c.samples)-1]
	isDecisive = sample.sentBytes < c.minSampleBytes && sample.sentBytes+sizeBytes >= c.minSampleBytes
	sample.lastSentAt, sample.sentBytes = now, sample.sentBytes+sizeBytes
	sample.AddPacket()
	return sample, isDecisive
}

// AddPacket adds a packet to s that only measures the delay, and that no pacer charges.
func (s *Sample) AddPacket() { s.unresolvedCount++ }
