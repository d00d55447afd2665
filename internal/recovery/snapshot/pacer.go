package snapshot

import (
	"context"
	"time"
)

// Background work runs for workSlice and then sleeps sleepRatio times as long, so it takes a fifth of
// one core and of the disk at most, and delays a vote by one slice.
const (
	workSlice  = 2 * time.Millisecond
	sleepRatio = 4
	// maxSleepDuration keeps a pause of the process or of its disk from being multiplied.
	maxSleepDuration = 200 * time.Millisecond
)

// newPacer returns the function that background work calls between small steps. It fails once ctx ends.
func newPacer(ctx context.Context) func() error {
	resumedAt := time.Now()
	return func() error {
		if elapsed := time.Since(resumedAt); elapsed >= workSlice {
			sleepFor(ctx, min(sleepRatio*elapsed, maxSleepDuration))
			resumedAt = time.Now()
		}
		return ctx.Err()
	}
}

func sleepFor(ctx context.Context, duration time.Duration) {
	if duration <= 0 { // Concurrent timers that are already due can crash the race detector under synctest (https://go.dev/issue/78156).
		return
	}
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
