package uplink

import (
	"math"
	"time"
)

// journal/decisions/network/full-links.md has the reasons for these values.
const (
	binDuration = 10 * time.Millisecond
	// windowBinCount bins give one sample of the rate.
	windowBinCount = 8
	// A bin waits for the acknowledgments of the longest path, within these bounds. binCount covers the maximum and one window.
	minFeedbackDelay = 350 * time.Millisecond
	maxFeedbackDelay = 2 * time.Second
	binCount         = 256
	// maxDeliveryInterval bounds Delivery.Interval and Delivery.AckDelay.
	maxDeliveryInterval = 50 * time.Millisecond

	// A window is saturated if saturatedPercent of its bytes met a queue of minQueueDelay.
	// Half of that delay only keeps the limit from rising.
	minQueueDelay    = 30 * time.Millisecond
	saturatedPercent = 85
	// minBytesPerSecond is 8 Mbit/s. A queue at a lower rate has another cause than this node's traffic.
	minBytesPerSecond = 1e6
	// The capacity is a mean of at most maxSampleWeight saturated windows. A pause of episodeGap halves the weight of the earlier ones.
	maxSampleWeight = 100
	episodeGap      = 200 * time.Millisecond
	// A window without a queue that reaches busyShare of the limit raises that to minGain above its own rate.
	// The gain grows with the excess of that rate over the capacity.
	busyShare = 0.85
	minGain   = 0.08
	// A peak counts for one to two peakLifetime. A limit ends limitLifetime after the last saturated or busy window.
	peakLifetime  = 6 * time.Second
	limitLifetime = time.Minute
	// For burstRateLifetime, the limit is burstRateShare of the rate of Pacer.RecordCapacity. The peers' downlinks
	// lower the rate of the windows, so that replaces it only below maxReplacingShare.
	burstRateLifetime = 3 * time.Minute
	burstRateShare    = 0.97
	maxReplacingShare = 0.4
	// After minBusyDuration at that limit without a queue, the link may have become faster, so busy windows raise the limit
	// again. That ends with a queue below maxConfirmingShare of the rate.
	minBusyDuration    = time.Second
	maxConfirmingShare = 1.25
)

// Delivery describes the bytes that a peer has newly acknowledged.
type Delivery struct {
	Peer int
	// SizeBytes includes the packets' headers.
	SizeBytes int
	// RoundTrip is that of the newest packet, and MinRoundTrip that of the path without a queue. Neither includes AckDelay.
	// RoundTrip is zero if it is unknown.
	RoundTrip, MinRoundTrip time.Duration
	// AckDelay is how long the peer held the acknowledgment.
	AckDelay time.Duration
	// Interval is the time over which the bytes were delivered, if the caller knows it.
	Interval time.Duration
}

// bin describes one binDuration.
type bin struct {
	// sizeBytes left the uplink. measuredBytes entered it and had a Delivery.RoundTrip.
	// That showed half of minQueueDelay for delayedBytes, and all of it for queuedBytes.
	sizeBytes, measuredBytes, delayedBytes, queuedBytes int
}

func (b *bin) addBin(other bin) {
	b.sizeBytes += other.sizeBytes
	b.measuredBytes += other.measuredBytes
	b.delayedBytes += other.delayedBytes
	b.queuedBytes += other.queuedBytes
}

// recentMax is the maximum of the values of the last one to two peakLifetime.
type recentMax[Value float64 | time.Duration] struct {
	current, previous Value
	period            time.Duration
}

func (m *recentMax[Value]) addValue(now time.Duration, value Value) Value {
	if period := now / peakLifetime; period == m.period+1 {
		*m = recentMax[Value]{previous: m.current, period: period}
	} else if period > m.period {
		*m = recentMax[Value]{period: period}
	}
	m.current = max(m.current, value)
	return max(m.current, m.previous)
}

// estimator finds the rate of the uplink. Acknowledged bytes left it one minimum round trip earlier, so the deliveries of
// all peers, shifted by that time, add up to its output. While every path shows a queue, that output is its capacity.
type estimator struct {
	bins  [binCount]bin
	paths pathSamples
	// nextIndex is the first bin that may still get deliveries.
	nextIndex     int64
	feedbackDelay recentMax[time.Duration]
	peakRate      recentMax[float64]
	// limit is in bytes per second, and zero if the link has not been full for limitLifetime.
	limit                            float64
	capacity, sampleWeight           float64
	saturatedAt, busyAt, nextRaiseAt time.Duration
	burstRate                        float64
	burstRateUntil                   time.Duration
	// busyBinCount counts the latest windows without a queue that reached busyShare of the limit from burstRate.
	busyBinCount int64
	// exceedsBurstRate is set while limit applies above burstRate too.
	exceedsBurstRate bool
}

func (e *estimator) recordBurstRate(now time.Duration, rate float64) {
	e.burstRate, e.burstRateUntil, e.limit, e.sampleWeight = max(rate, minBytesPerSecond), now+burstRateLifetime, 0, 0
	if e.busyBinCount, e.exceedsBurstRate = 0, false; math.IsInf(rate, 1) {
		e.burstRateUntil = 0
	}
}

func (e *estimator) getLimit(now time.Duration) float64 {
	if e.evaluateBins(now); now >= e.burstRateUntil || (e.limit > 0 && e.limit < maxReplacingShare*e.burstRate) {
		return e.limit
	}
	if e.exceedsBurstRate {
		return max(e.limit, burstRateShare*e.burstRate)
	}
	return burstRateShare * e.burstRate
}

// reviseBurstRate takes the rate of a window without a queue. A train needs an idle link, so none can correct a limit that is too low.
func (e *estimator) reviseBurstRate(endTime time.Duration, rate float64) {
	if endTime >= e.burstRateUntil || e.exceedsBurstRate || rate < busyShare*burstRateShare*e.burstRate {
		e.busyBinCount = max(0, e.busyBinCount-1) // Acknowledgments come in bursts, so one window may fall short.
		return
	}
	if e.busyBinCount++; e.busyBinCount >= int64(minBusyDuration/binDuration) {
		e.limit, e.capacity, e.sampleWeight = burstRateShare*e.burstRate, e.burstRate, 0
		e.busyAt, e.busyBinCount, e.exceedsBurstRate = endTime, 0, true
	}
}

func (e *estimator) recordDelivery(now time.Duration, delivery Delivery) {
	e.feedbackDelay.addValue(now, delivery.MinRoundTrip)
	e.evaluateBins(now)
	acknowledgedAt := now - min(max(0, delivery.AckDelay), maxDeliveryInterval)
	spannedCount := max(1, min(delivery.Interval, maxDeliveryInterval).Round(binDuration)/binDuration)
	departed := bin{sizeBytes: delivery.SizeBytes / int(spannedCount)}
	entered := bin{measuredBytes: departed.sizeBytes}
	if delivery.RoundTrip-delivery.MinRoundTrip >= minQueueDelay/2 {
		entered.delayedBytes = departed.sizeBytes
	}
	if delivery.RoundTrip-delivery.MinRoundTrip >= minQueueDelay {
		entered.queuedBytes = departed.sizeBytes
	}
	if delivery.RoundTrip > 0 {
		e.paths.recordSample(acknowledgedAt-delivery.RoundTrip, delivery.Peer, entered.delayedBytes > 0)
	}
	for offset := range spannedCount {
		e.addToBin(acknowledgedAt-offset*binDuration-max(0, delivery.MinRoundTrip), departed)
		if delivery.RoundTrip > 0 {
			e.addToBin(acknowledgedAt-offset*binDuration-delivery.RoundTrip, entered)
		}
	}
}

func (e *estimator) addToBin(instant time.Duration, addition bin) {
	if index := int64(instant / binDuration); index >= e.nextIndex {
		e.bins[index%binCount].addBin(addition)
	}
}

// evaluateBins evaluates the windows for which every path's acknowledgments have arrived.
func (e *estimator) evaluateBins(now time.Duration) {
	feedbackDelay := min(max(e.feedbackDelay.addValue(now, 0)+maxDeliveryInterval, minFeedbackDelay), maxFeedbackDelay)
	endIndex := int64((now - feedbackDelay) / binDuration)
	// After binCount steps every bin is empty.
	for lastIndex := min(endIndex, e.nextIndex+binCount); e.nextIndex < lastIndex; e.nextIndex++ {
		var window bin
		for offset := range int64(windowBinCount) {
			b := e.bins[(e.nextIndex+binCount-offset)%binCount]
			window.addBin(b)
		}
		e.evaluateWindow(time.Duration(e.nextIndex)*binDuration, window, feedbackDelay)
		e.bins[(e.nextIndex+binCount-windowBinCount+1)%binCount] = bin{}
	}
	if e.nextIndex = max(e.nextIndex, endIndex); now-max(e.saturatedAt, e.busyAt) > limitLifetime {
		e.limit, e.sampleWeight, e.exceedsBurstRate = 0, 0, false
	}
}

func (e *estimator) evaluateWindow(endTime time.Duration, window bin, feedbackDelay time.Duration) {
	rate := float64(window.sizeBytes) / (windowBinCount * binDuration).Seconds()
	peakRate := e.peakRate.addValue(endTime, rate)
	isSaturated := 100*window.queuedBytes >= saturatedPercent*window.measuredBytes && 3*window.measuredBytes >= window.sizeBytes
	isDelayed := 100*window.delayedBytes > saturatedPercent*window.measuredBytes
	if isDelayed {
		e.busyBinCount = 0
	} else {
		e.reviseBurstRate(endTime, rate)
	}
	switch {
	case isSaturated && rate >= max(minBytesPerSecond, peakRate/2) && e.paths.sharesQueue(endTime):
		if endTime-e.saturatedAt > episodeGap {
			e.sampleWeight /= 2
		}
		e.sampleWeight = min(e.sampleWeight+1, maxSampleWeight)
		e.capacity += (rate - e.capacity) / e.sampleWeight
		e.limit, e.saturatedAt, e.nextRaiseAt = e.capacity, endTime, endTime+episodeGap
		e.exceedsBurstRate = e.exceedsBurstRate && e.capacity > maxConfirmingShare*e.burstRate
	case isDelayed: // The windows in which this queue drains must not raise the limit.
		e.nextRaiseAt = max(e.nextRaiseAt, endTime+episodeGap)
	case e.limit > 0 && rate >= busyShare*e.limit && endTime >= e.nextRaiseAt:
		gain := min(max(rate/e.capacity-1, minGain), 1)
		e.limit, e.sampleWeight = max(e.limit, min(rate, e.limit)*(1+gain)), e.sampleWeight/2
		e.busyAt, e.nextRaiseAt = endTime, endTime+feedbackDelay
	}
}
