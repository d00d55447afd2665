package outbox

import (
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
)

// peakBurstBytes holds two payroll files at any quota weight. A request is admitted whole.
const peakBurstBytes = 40_000 * submission.MinPeakCostBytes

// checkPeakRate returns an ErrOverloaded while the node has admitted more than peakBurstBytes beyond its member's peak rate.
func (l *loadLimiter) checkPeakRate(now time.Time) error {
	configuration := l.final.Configuration
	if int(l.config.Self) >= len(configuration.Members) { // A new member's node may precede its epoch.
		l.peak = submission.PeakBucket{}
		return nil
	}
	quotaWeight := configuration.Members[l.config.Self].GetQuotaWeight()
	l.peak = l.peak.DrainUntil(now, quotaWeight)
	if l.peak.UsedBytes > peakBurstBytes {
		bytesPerSecond := quotaWeight * submission.PeakBytesPerSecondPerWeight
		return fmt.Errorf("%w: its member exceeds its peak rate of %d operations or %d bytes per second; a higher quota_weight raises it",
			ErrOverloaded, bytesPerSecond/submission.MinPeakCostBytes, bytesPerSecond)
	}
	return nil
}
