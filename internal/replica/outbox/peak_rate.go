package outbox

import (
	"fmt"
	"time"
)

// The peak rate limits how fast a node spends its member's quotas, whose buckets hold minutes of the whole
// network's capacity. See journal/peak-rate.md.
const (
	// minPeakCostBytes is the least that an operation is charged, so one bucket limits both bytes and operations.
	minPeakCostBytes            = 512
	peakBytesPerSecondPerWeight = 1000 * minPeakCostBytes
	// peakBurstBytes holds two payroll files at any quota weight.
	peakBurstBytes = 40_000 * minPeakCostBytes
)

// peakBucket holds the admitted bytes that the peak rate has not covered yet. A request is admitted whole.
type peakBucket struct {
	usedBytes float64
	drainedAt time.Time
}

func (b *peakBucket) chargeOperations(operationCount, sizeBytes int) {
	b.usedBytes += float64(max(sizeBytes, operationCount*minPeakCostBytes))
}

// checkPeakRate returns an ErrOverloaded while the node has admitted more than peakBurstBytes beyond its member's peak rate.
func (m *Machine) checkPeakRate(now time.Time) error {
	configuration := m.final.Configuration
	if !configuration.IsVersion2() || int(m.config.Self) >= len(configuration.Members) { // A new member's node may precede its epoch.
		m.peak = peakBucket{}
		return nil
	}
	bytesPerSecond := configuration.Members[m.config.Self].GetQuotaWeight() * peakBytesPerSecondPerWeight
	elapsed := max(0, now.Sub(m.peak.drainedAt))
	m.peak = peakBucket{usedBytes: max(0, m.peak.usedBytes-elapsed.Seconds()*float64(bytesPerSecond)), drainedAt: now}
	if m.peak.usedBytes > peakBurstBytes {
		return fmt.Errorf("%w: its member exceeds its peak rate of %d operations or %d bytes per second; a higher quota_weight raises it",
			ErrOverloaded, bytesPerSecond/minPeakCostBytes, bytesPerSecond)
	}
	return nil
}
