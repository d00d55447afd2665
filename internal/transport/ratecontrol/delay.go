package ratecontrol

import "time"

const (
	// A minimum follows a longer route within two minimumLifetime. A queue that never drains for so long becomes part of it.
	minimumLifetime = time.Minute
	// A minimum rises by the elapsed time over driftDivisor, which covers the drift between two synchronized clocks.
	driftDivisor = 20_000
)

// DelayFilter tracks the recent minimum of a delay. The delay may include any constant, such as the offset between two clocks.
type DelayFilter struct {
	minimum, nextMinimum, expiresAt, recordedAt time.Duration
}

// RecordDelay returns by how much delay exceeds the minimum.
func (f *DelayFilter) RecordDelay(now, delay time.Duration) (queueDelay time.Duration) {
	drift := now/driftDivisor - f.recordedAt/driftDivisor
	f.minimum, f.nextMinimum, f.recordedAt = f.minimum+drift, f.nextMinimum+drift, now
	if f.expiresAt == 0 {
		f.nextMinimum = delay
	}
	if now >= f.expiresAt {
		f.minimum, f.nextMinimum, f.expiresAt = f.nextMinimum, delay, now+minimumLifetime
	}
	f.minimum, f.nextMinimum = min(f.minimum, delay), min(f.nextMinimum, delay)
	return delay - f.minimum
}

// GetMinimum returns zero before the first delay.
func (f *DelayFilter) GetMinimum() time.Duration { return f.minimum }
