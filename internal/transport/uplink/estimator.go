package uplink

import (
	"math/bits"
	"time"
)

// journal/full-links.md has the reasons for these values.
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

	// A window is saturated if saturatedPercent of its bytes, for at least minQueuedPeerCount peers, met a queue of minQueueDelay.
	// The uplink is the only hop that so many paths share.
	minQueueDelay      = 25 * time.Millisecond
	saturatedPercent   = 85
	minQueuedPeerCount = 3
	// minBytesPerSecond is 8 Mbit/s. A queue at a lower rate has another cause than this node's traffic.
	minBytesPerSecond = 1e6
	// A window is busy if it reaches busyShare of the rate with which it is compared.
	busyShare = 0.75
	// A busy window without a queue raises the limit above its own rate by minGain, plus gainPerSecond since the last saturation.
	minGain       = 1.05
	gainPerSecond = 0.03
	// A peak counts for one to two peakLifetime. A limit ends limitLifetime after the last saturation.
	peakLifetime  = 6 * time.Second
	limitLifetime = 30 * time.Second
)

// Delivery describes the bytes that a peer has newly acknowledged.
type Delivery struct {
	Peer int
	// SizeBytes includes the packets' headers.
	SizeBytes int
	// RoundTrip is that of the newest packet, and MinRoundTrip that of the path without a queue. Neither includes AckDelay.
	RoundTrip, MinRoundTrip time.Duration
	// AckDelay is how long the peer held the acknowledgment.
	AckDelay time.Duration
	// Interval is the time over which the bytes were delivered, if the caller knows it.
	Interval time.Duration
}

// bin holds the bytes that left the uplink during one binDuration.
type bin struct {
	sizeBytes, queuedBytes int
	queuedPeers            uint64 // Has bit Delivery.Peer % 64.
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
	bins [binCount]bin
	// nextIndex is the first bin that may still get deliveries.
	nextIndex     int64
	feedbackDelay recentMax[time.Duration]
	peakRate      recentMax[float64]
	// limit is in bytes per second, and zero if the link has not been saturated for limitLifetime.
	limit       float64
	saturatedAt time.Duration
}

func (e *estimator) recordDelivery(now time.Duration, delivery Delivery) {
	e.feedbackDelay.addValue(now, delivery.MinRoundTrip)
	e.evaluateBins(now)
	departedAt := now - max(0, delivery.MinRoundTrip) - min(max(0, delivery.AckDelay), maxDeliveryInterval)
	spannedCount := int(max(1, min(delivery.Interval, maxDeliveryInterval).Round(binDuration)/binDuration))
	for offset := range int64(spannedCount) {
		if index := int64(departedAt/binDuration) - offset; index >= e.nextIndex {
			b := &e.bins[index%binCount]
			if b.sizeBytes += delivery.SizeBytes / spannedCount; delivery.RoundTrip-delivery.MinRoundTrip >= minQueueDelay {
				b.queuedBytes += delivery.SizeBytes / spannedCount
				b.queuedPeers |= 1 << (uint(delivery.Peer) % 64)
			}
		}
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
			window = bin{window.sizeBytes + b.sizeBytes, window.queuedBytes + b.queuedBytes, window.queuedPeers | b.queuedPeers}
		}
		e.evaluateWindow(time.Duration(e.nextIndex)*binDuration, window)
		e.bins[(e.nextIndex+binCount-windowBinCount+1)%binCount] = bin{}
	}
	if e.nextIndex = max(e.nextIndex, endIndex); now-e.saturatedAt > limitLifetime {
		e.limit = 0
	}
}

func (e *estimator) evaluateWindow(endTime time.Duration, window bin) {
	rate := float64(window.sizeBytes) / (windowBinCount * binDuration).Seconds()
	peakRate := e.peakRate.addValue(endTime, rate)
	isSaturated := 100*window.queuedBytes >= saturatedPercent*window.sizeBytes && bits.OnesCount64(window.queuedPeers) >= minQueuedPeerCount
	switch {
	case isSaturated && rate >= max(minBytesPerSecond, busyShare*peakRate):
		e.limit, e.saturatedAt = peakRate, endTime
	case !isSaturated && e.limit > 0 && rate >= busyShare*e.limit:
		e.limit = max(e.limit, rate*(minGain+gainPerSecond*(endTime-e.saturatedAt).Seconds()))
	}
}
