package finality

import "time"

// minClockStep distinguishes a clock that was set back from events with slightly unordered times.
const minClockStep = time.Second

// monotonicClock measures the time since the start, so that a clock that is set back delays no timer.
// All deadlines in this package are values of elapsed.
type monotonicClock struct {
	now     time.Time
	elapsed time.Duration
}

func (c *monotonicClock) advanceTo(now time.Time) {
	if step := now.Sub(c.now); step >= 0 || step < -minClockStep {
		c.now, c.elapsed = now, c.elapsed+max(step, 0)
	}
}

// convertToTime returns the caller's time at deadline, but no past time.
func (c *monotonicClock) convertToTime(deadline time.Duration) time.Time {
	return c.now.Add(max(0, deadline-c.elapsed))
}
