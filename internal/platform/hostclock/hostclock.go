// Package hostclock reads the operating system's clocks.
package hostclock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// Host implements clock.Host.
type Host struct{}

// GetWallTime implements clock.Host.
func (Host) GetWallTime() time.Time { return time.Now() }

// GetElapsedTime implements clock.Host. Go's monotonic clock does not count a suspend.
func (Host) GetElapsedTime() time.Duration {
	var elapsed unix.Timespec
	if err := unix.ClockGettime(elapsedClockID, &elapsed); err != nil {
		panic(fmt.Errorf("read clock %d: %w", elapsedClockID, err))
	}
	return time.Duration(elapsed.Nano())
}
