package catchup

import (
	"math"
	"time"
)

// A response that waits on the node's own inbound link is not lost, and a repeated request only lengthens that
// queue. So requests and timeouts wait for linkDelayFactor times the link's excess delay (journal/decisions/network/slow-links.md).
const (
	linkDelayFactor = 2
	// regularLinkDelay is the most that the fastest block of an interval takes on a link without a queue.
	regularLinkDelay  = 500 * time.Millisecond
	linkDelayInterval = 500 * time.Millisecond
	// An estimate lapses after maxLinkSilence without a block.
	maxLinkSilence = 2 * time.Second
	// Requests for history are limited to minBulkWindowBytes plus what arrived in about the last bulkWindowTime.
	minBulkWindowBytes = 2 << 20
	bulkWindowTime     = 2 * time.Second
)

// linkMeter estimates the queue on the inbound link from the fastest block of each interval. Peers
// cannot raise that by sending late, as long as one honest block arrives.
type linkMeter struct {
	startedAt, sampledAt time.Time
	// minDelay is that of the current interval, and estimate is at most that of the last complete one.
	minDelay, estimate time.Duration
	// recentBytes is a sum of bulk deliveries that decays with bulkWindowTime, as of deliveredAt.
	recentBytes int
	deliveredAt time.Time
}

func (m *linkMeter) getRecentBytes(now time.Time) int {
	elapsed := min(now.Sub(m.deliveredAt), time.Hour)
	return int(time.Duration(m.recentBytes) * bulkWindowTime / (bulkWindowTime + elapsed))
}

func (m *linkMeter) recordBulkDelivery(now time.Time, sizeBytes int) {
	m.recentBytes, m.deliveredAt = min(m.getRecentBytes(now)+sizeBytes, maxBulkInFlightBytes), now
}

// getBulkWindowBytes adapts only for history. Otherwise blocks that nobody serves could fill a small window.
func (f *Fetcher) getBulkWindowBytes(now time.Time) int {
	if !f.isHistoryOnly {
		return maxBulkInFlightBytes
	}
	return min(minBulkWindowBytes+f.link.getRecentBytes(now), maxBulkInFlightBytes)
}

// recordDelay records a block that arrived at most delay after it was produced or requested.
func (m *linkMeter) recordDelay(now time.Time, delay time.Duration) {
	if now.Sub(m.sampledAt) > maxLinkSilence {
		m.startedAt, m.minDelay, m.estimate = now, math.MaxInt64, 0
	} else if now.Sub(m.startedAt) >= linkDelayInterval {
		m.startedAt, m.minDelay, m.estimate = now, math.MaxInt64, m.minDelay
	}
	m.sampledAt, m.minDelay, m.estimate = now, min(m.minDelay, delay), min(m.estimate, delay)
}

func (m *linkMeter) getExcessDelay(now time.Time) time.Duration {
	if now.Sub(m.sampledAt) > maxLinkSilence {
		return 0
	}
	return max(0, m.estimate-regularLinkDelay)
}

// getRequestDelay returns by how much every request and timeout is postponed.
func (f *Fetcher) getRequestDelay(now time.Time) time.Duration {
	return max(f.queueDelay, f.transitTime, linkDelayFactor*f.link.getExcessDelay(now))
}
