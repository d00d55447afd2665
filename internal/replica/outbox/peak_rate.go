package outbox

import (
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
)

// peakBurstBytes holds two payroll files at any quota weight. A request is admitted whole.
const peakBurstBytes = 40_000 * submission.MinPeakCostBytes

// checkPeakRate returns an ErrOverloaded while the node has admitted more than peakBurstBytes beyond its member's peak rate.
func (m *Machine) checkPeakRate(now time.Time) error {
	configuration := m.final.Configuration
	if int(m.config.Self) >= len(configuration.Members) { // A new member's node may precede its epoch.
		m.peak = submission.PeakBucket{}
		return nil
	}
	quotaWeight := configuration.Members[m.config.Self].GetQuotaWeight()
	m.peak = m.peak.DrainUntil(now, quotaWeight)
	if m.peak.UsedBytes > peakBurstBytes {
		bytesPerSecond := quotaWeight * submission.PeakBytesPerSecondPerWeight
		return fmt.Errorf("%w: its member exceeds its peak rate of %d operations or %d bytes per second; a higher quota_weight raises it",
			ErrOverloaded, bytesPerSecond/submission.MinPeakCostBytes, bytesPerSecond)
	}
	return nil
}
