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
	operationsPerSecond := configuration.GetPeakRate(l.config.Self)
	l.peak = l.peak.DrainUntil(now, operationsPerSecond)
	if l.peak.UsedBytes > float64(configuration.Parameters.ScaleLimit(peakBurstBytes)) {
		return fmt.Errorf("%w: its member exceeds its peak rate of %d operations or %d bytes per second; a higher quota_weight raises it",
			ErrOverloaded, operationsPerSecond, operationsPerSecond*submission.MinPeakCostBytes)
	}
	return nil
}
