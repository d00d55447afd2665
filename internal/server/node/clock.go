package node

import "time"

const (
	// maxClockCorrection bounds how far peers can move this node's slot timing. A larger error is the
	// operator's to fix, and the status reports it.
	maxClockCorrection = 250 * time.Millisecond
	// maxClockSlew is the largest change of the correction per status interval.
	maxClockSlew = 5 * time.Millisecond
)

// slotClock is the local clock, corrected toward the median of the peers' clocks. Routers aim at that
// median, and an offset of 50 ms already makes batches miss their slot and blocks miss their parents.
// It never runs backward by itself. Only the core's goroutine uses it.
type slotClock struct {
	correction time.Duration
	latest     time.Time
}

func (c *slotClock) getTime(localTime time.Time) time.Time {
	corrected := localTime.Add(c.correction)
	if step := corrected.Sub(c.latest); step >= 0 || step < -maxClockSlew {
		c.latest = corrected
	}
	return c.latest
}

// adjustCorrection moves the correction one step toward offset.
func (c *slotClock) adjustCorrection(offset time.Duration) {
	target := max(-maxClockCorrection, min(offset, maxClockCorrection))
	c.correction += max(-maxClockSlew, min(target-c.correction, maxClockSlew))
}
