// Package hostclock reads the operating system's clocks.
package hostclock

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxSampleAge bounds how long a suspend can go uncounted. The wall clock counts a suspend, so a longer one
// normally counts at once.
const maxSampleAge = 20 * time.Millisecond

// Host implements clock.Host.
type Host struct{}

// GetWallTime implements clock.Host.
func (Host) GetWallTime() time.Time { return time.Now() }

// GetElapsedTime implements clock.Host.
func (Host) GetElapsedTime() time.Duration { return hostClock.getElapsedTime() }

var (
	processStartTime = time.Now()
	hostClock        = elapsedClock{readRuntimeClocks: readRuntimeClocks, readKernelClock: readKernelClock}
)

// elapsedClock adds the duration of suspends to Go's monotonic clock, which does not count them. The kernel's clock
// does, but each read of it is a system call, and a transfer needs about ten readings.
type elapsedClock struct {
	readRuntimeClocks func() (wallTime time.Time, monotonicTime time.Duration)
	readKernelClock   func() time.Duration

	sample atomic.Pointer[offsetSample]
}

type offsetSample struct {
	wallTime      time.Time
	monotonicTime time.Duration
	offset        time.Duration // A lower bound of the kernel's clock minus the monotonic one. It never decreases.
}

func (c *elapsedClock) getElapsedTime() time.Duration {
	sample := c.sample.Load()
	wallTime, monotonicTime := c.readRuntimeClocks()
	if sample != nil && max(wallTime.Sub(sample.wallTime).Abs(), monotonicTime-sample.monotonicTime) < maxSampleAge {
		return monotonicTime + sample.offset
	}
	return c.updateSample(wallTime)
}

// updateSample returns the elapsed time. wallTime precedes the kernel's reading, so a suspend during the call
// leaves an expired sample. It takes no lock: a caller that had waited would store an expired sample, and so prolong the queue.
func (c *elapsedClock) updateSample(wallTime time.Time) time.Duration {
	kernelTime := c.readKernelClock()
	_, monotonicTime := c.readRuntimeClocks()
	next := &offsetSample{wallTime, monotonicTime, kernelTime - monotonicTime}
	for {
		previous := c.sample.Load()
		if previous != nil {
			next.offset = max(next.offset, previous.offset)
		}
		if c.sample.CompareAndSwap(previous, next) {
			return monotonicTime + next.offset
		}
	}
}

func readRuntimeClocks() (wallTime time.Time, monotonicTime time.Duration) {
	now := time.Now()
	return now.Round(0), now.Sub(processStartTime)
}

func readKernelClock() time.Duration {
	var elapsed unix.Timespec
	if err := unix.ClockGettime(elapsedClockID, &elapsed); err != nil {
		panic(fmt.Errorf("read clock %d: %w", elapsedClockID, err))
	}
	return time.Duration(elapsed.Nano())
}
